package org.accrete.cli.local;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.control.placement.CoordinatorSpread;
import org.jspecify.annotations.Nullable;

/** A local cluster's nodes and settings: all that is needed to start it again. */
public record LocalClusterConfig(Settings settings, List<Node> nodes) {

  /**
   * What all nodes share.
   *
   * @param diskBytes 0 for no limit
   * @param partitions 0 to leave it to the cluster
   * @param failureTimeoutMillis 0 for the usual one
   * @param allowedFolders where the nodes themselves may read input
   * @param backupFolder where they may write backups
   * @param hostsPerRack 0 for no racks
   * @param copies of loaded and saved data; 0 for the usual number
   */
  public record Settings(
      int threads,
      long memoryBytes,
      long diskBytes,
      int nodesPerHost,
      int partitions,
      boolean tls,
      List<String> allowedFolders,
      @Nullable String backupFolder,
      long failureTimeoutMillis,
      int hostsPerRack,
      int copies) {

    /** These settings, with a lone node's defaults where the threads or the memory are 0. */
    public Settings sizedForThisMachine() {
      return new Settings(
          threads > 0 ? threads : MachineResources.threadsEach(1),
          memoryBytes > 0 ? memoryBytes : MachineResources.bytesEach(1),
          diskBytes,
          nodesPerHost,
          partitions,
          tls,
          allowedFolders,
          backupFolder,
          failureTimeoutMillis,
          hostsPerRack,
          copies);
    }

    /** This machine's cores and half its memory, shared among so many nodes. */
    public static Settings defaultsFor(int nodes) {
      return new Settings(
          MachineResources.threadsEach(nodes),
          MachineResources.bytesEach(nodes),
          0,
          1,
          0,
          false,
          List.of(),
          null,
          0,
          0,
          0);
    }
  }

  /**
   * One process. Its host is only a label, which says what may be lost together.
   *
   * @param coordinator whether {@code init} and {@code recover} make it one
   */
  public record Node(String name, int port, String host, boolean coordinator) {
    public String address() {
      return "127.0.0.1:" + port;
    }
  }

  /** A node for each port. */
  static LocalClusterConfig of(Settings settings, List<Integer> ports) {
    return new LocalClusterConfig(settings, List.of()).plus(ports);
  }

  /** This configuration with one more node for each of the ports. */
  LocalClusterConfig plus(List<Integer> ports) {
    if (ports.isEmpty()) {
      return this;
    }
    List<Integer> all = Stream.concat(nodes.stream().map(Node::port), ports.stream()).toList();
    List<Integer> coordinators = chooseCoordinators(all.size());
    return new LocalClusterConfig(
        settings,
        IntStream.range(0, all.size())
            .mapToObj(index ->
                new Node(
                    "node" + index,
                    all.get(index),
                    "host" + index / settings.nodesPerHost(),
                    coordinators.contains(index)))
            .toList());
  }

  boolean leavesItsHostWith(int moreNodes) {
    int room = settings.nodesPerHost() - nodes.size();
    return room >= 0 && moreNodes > room;
  }

  /**
   * Those that the leader would choose, on as many racks and hosts as there are. But two hosts get
   * equally many, so that no commit can be on one of them alone.
   */
  private List<Integer> chooseCoordinators(int count) {
    int perHost = settings.nodesPerHost();
    int perRack = Math.max(1, settings.hostsPerRack());
    int hosts = Math.ceilDiv(count, perHost);
    int wanted =
        switch (hosts) {
          case 1 -> count < CoordinatorSpread.FEW ? 1 : CoordinatorSpread.FEW;
          case 2 -> 2 * Math.min(2, count - perHost);
          default ->
              CoordinatorSpread.wanted(
                  IntStream.iterate(hosts, left -> left > 0, left -> left - perRack)
                      .mapToObj(left -> Math.min(left, perRack))
                      .toList());
        };
    return IntStream.range(0, count)
        .boxed()
        .sorted(
            Comparator.comparingInt((Integer node) -> node % perHost)
                .thenComparingInt(node -> node / perHost % perRack))
        .limit(wanted)
        .toList();
  }

  /** Like a host, a rack is only a label. */
  Optional<String> rack(Node node) {
    int nodesPerRack = settings.nodesPerHost() * settings.hostsPerRack();
    return nodesPerRack == 0
        ? Optional.empty()
        : Optional.of("rack" + nodes.indexOf(node) / nodesPerRack);
  }

  public List<String> addresses() {
    return nodes.stream().map(Node::address).toList();
  }

  List<String> coordinators() {
    return nodes.stream().filter(Node::coordinator).map(Node::address).toList();
  }
}
