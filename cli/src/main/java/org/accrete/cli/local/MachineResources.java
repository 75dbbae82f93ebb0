package org.accrete.cli.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** What a node takes of this machine unless it is told otherwise. */
public final class MachineResources {
  /** Less than this leaves nothing once the JVM has had its share. */
  public static final long LEAST_NODE_BYTES = 256L << 20;

  private MachineResources() {}

  public static int threadsEach(int nodes) {
    return Math.max(1, Runtime.getRuntime().availableProcessors() / nodes);
  }

  /** Half is left for the system's cache of mapped files, and for everyone else. */
  public static long bytesEach(int nodes) {
    long total =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.max(2 * LEAST_NODE_BYTES, total / 2 / nodes);
  }
}
