package org.accrete.server;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.port.NodeTuning;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.env.NodeId;
import org.accrete.server.identity.AddressBook;

/**
 * Everything that an operator chooses about one node.
 *
 * @param listen {@code HOST:PORT}
 * @param advertise the {@code HOST:PORT} by which others reach this node
 * @param coordinators where to look for the cluster: at most five of its members
 * @param hostId nodes with the same one may be lost together
 * @param rack hosts with the same one may be lost together; empty for none
 * @param memoryBytes the bound on the whole process; see {@link MemoryPlan}
 * @param diskBytes the most that its folder may take; 0 for no limit
 * @param expectedNodes how many nodes the cluster waits for before it forms
 * @param partitions fixed when the cluster forms; 0 to have it follow the nodes and their threads
 * @param copies on how many hosts loaded and saved data is to be
 * @param credentials the folder that {@code accrete init} made
 * @param addresses the latest book in that folder
 * @param allowedFolders where loads may read files on this node
 * @param backupFolder where this node may write and read backups
 * @param failureTimeout its floor, if the operator has set one
 */
public record ServerSettings(
    Path data,
    String listen,
    String advertise,
    List<String> coordinators,
    String hostId,
    String rack,
    int threads,
    long memoryBytes,
    long diskBytes,
    int expectedNodes,
    int partitions,
    int copies,
    Path credentials,
    AddressBook addresses,
    Encryption encryption,
    List<Path> allowedFolders,
    Optional<Path> backupFolder,
    Optional<Duration> failureTimeout) {
  public static final int DEFAULT_COPIES = 3;

  NodeId self() {
    return addresses.nodeAt(advertise);
  }

  NodeTuning tuning() {
    long usualNanos =
        HeartbeatSettings.DEFAULT.silenceNanos() * ClusterSize.timeoutMultiplier(expectedNodes);
    return NodeTuning.DEFAULT.forCluster(
        expectedNodes, failureTimeout.map(Duration::toNanos).orElse(usualNanos));
  }

  /** How many times their usual patience the sockets have. */
  int timeoutMultiplier() {
    return (int)
        Math.ceilDiv(tuning().timings().silenceNanos(), HeartbeatSettings.DEFAULT.silenceNanos());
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
        "",
        threads,
        memoryBytes,
        0,
        1,
        threads,
        DEFAULT_COPIES,
        data,
        AddressBook.UNMOVED,
        Encryption.OFF_LOOPBACK,
        List.of(),
        Optional.empty(),
        Optional.empty());
  }

  /** In the same order on every node, however the operator listed them. */
  List<NodeId> coordinatorIds() {
    return coordinators.stream().map(addresses::nodeAt).sorted().toList();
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
