package org.accrete.cli.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Units;
import org.accrete.storage.local.ControlGroup;

/** What a node takes of this machine unless it is told otherwise. */
public final class MachineResources {
  /** Less than this leaves nothing once the JVM has had its share. */
  public static final long LEAST_NODE_BYTES = 256L << 20;

  /** A node may take this much even if it is given less. */
  private static final long NEEDED_NODE_BYTES = 448L << 20;

  private static final String RAISE_THE_LIMIT =
      "raise the limit of the container or the job, as with Slurm's --mem.";

  private MachineResources() {}

  public static int threadsEach(int nodes) {
    return Math.max(1, Runtime.getRuntime().availableProcessors() / nodes);
  }

  /** Half is left for the system's cache of mapped files, and for everyone else. */
  public static long bytesEach(int nodes) {
    long limit = limitBytes();
    long total =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long least = Math.clamp(limit / nodes, LEAST_NODE_BYTES, 2 * LEAST_NODE_BYTES);
    return Math.max(least, Math.min(total, limit) / 2 / nodes);
  }

  /** The kernel would kill such a node, whenever a query first took that much. */
  public static void requireWithinLimit(long nodeBytes) {
    long limit = limitBytes();
    if (nodeBytes > limit) {
      throw CommandFailure.badInput(
          "the node's --memory is %s, but its control group allows only %s.\n  %s"
              .formatted(
                  Units.bytes(nodeBytes),
                  Units.bytes(limit),
                  limit < NEEDED_NODE_BYTES
                      ? "A node needs " + Units.bytes(NEEDED_NODE_BYTES) + ", so " + RAISE_THE_LIMIT
                      : "Give --memory %dM, which leaves room for the page cache, or %s"
                          .formatted(
                              Math.max(NEEDED_NODE_BYTES, limit / 2) >> 20, RAISE_THE_LIMIT)));
    }
  }

  /** Nodes of one machine seldom all take their most, so that is allowed. */
  static Optional<String> overcommitment(int nodes, long nodeBytes) {
    long total = nodes * Math.max(nodeBytes, NEEDED_NODE_BYTES);
    long limit = limitBytes();
    return total <= limit
        ? Optional.empty()
        : Optional.of(
            "%s may take %s, but the control group allows only %s, so the kernel may kill one. Give less --memory, or fewer nodes."
                .formatted(Units.plural(nodes, "node"), Units.bytes(total), Units.bytes(limit)));
  }

  /** The JVM's own figure misses the limits of the groups above this process's. */
  private static long limitBytes() {
    return ControlGroup.OWN.limitBytes().orElse(Long.MAX_VALUE);
  }
}
