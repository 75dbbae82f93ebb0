package org.accrete.server;

import java.nio.file.Path;
import java.util.List;
import org.accrete.core.env.NodeId;

/**
 * Everything that an operator chooses about one node.
 *
 * @param listen {@code HOST:PORT}
 * @param advertise the {@code HOST:PORT} by which others reach this node, and so its name
 * @param coordinators the advertised addresses of the coordinators, at most five
 * @param hostId nodes with the same one may be lost together
 * @param memoryBytes the bound on the whole process; see {@link MemoryPlan}
 * @param diskBytes the most that its tables, checkpoints and spills may take; 0 for no limit
 * @param expectedNodes how many nodes the cluster waits for before it forms
 * @param partitions fixed when the cluster forms; 0 to have it follow the nodes and their threads
 * @param credentials the folder that {@code Credentials.create} made
 * @param allowedFolders where loads may read files on this node
 */
public record ServerSettings(
    Path data,
    String listen,
    String advertise,
    List<String> coordinators,
    String hostId,
    int threads,
    long memoryBytes,
    long diskBytes,
    int expectedNodes,
    int partitions,
    Path credentials,
    Encryption encryption,
    List<Path> allowedFolders) {

  private static final int NODES_PER_SLACK = 200;
  private static final int MOST_SLACK = 4;

  /**
   * How many times the usual silence is borne. The longest stall among many nodes is longer than
   * among few, and so is the recovery that a wrong guess would start.
   */
  int timeoutMultiplier() {
    return Math.clamp(Math.ceilDiv(expectedNodes, NODES_PER_SLACK), 1, MOST_SLACK);
  }

  /** The only node of a cluster that lives inside one process. */
  static ServerSettings alone(Path data, int threads, long memoryBytes) {
    String name = "local";
    return new ServerSettings(
        data,
        name,
        name,
        List.of(name),
        name,
        threads,
        memoryBytes,
        0,
        1,
        threads,
        data,
        Encryption.OFF_LOOPBACK,
        List.of());
  }

  /** In the same order on every node, however the operator listed them. */
  List<NodeId> coordinatorIds() {
    return coordinators.stream().map(NodeId::new).sorted().toList();
  }

  /** When connections use TLS. */
  public enum Encryption {
    /** Whenever the node listens off loopback. */
    OFF_LOOPBACK,
    ALWAYS,
    /** Tokens and data travel in the clear: only for a network that is wholly trusted. */
    INSECURE_PLAINTEXT
  }
}
