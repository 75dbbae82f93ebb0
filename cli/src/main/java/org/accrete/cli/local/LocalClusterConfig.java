package org.accrete.cli.local;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A local cluster's nodes and settings: all that is needed to start it again. */
public record LocalClusterConfig(Settings settings, List<Node> nodes) {
  private static final int COORDINATORS = 3;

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

  /** One process. Its host is only a label, which says what may be lost together. */
  public record Node(String name, int port, String host, boolean coordinator) {
    public String address() {
      return "127.0.0.1:" + port;
    }
  }

  /**
   * A node for each port. Three are coordinators, on as many hosts as there are to choose from. But
   * two hosts get equally many, so that no commit can be on one of them alone.
   */
  static LocalClusterConfig of(Settings settings, List<Integer> ports) {
    int hosts = Math.ceilDiv(ports.size(), settings.nodesPerHost());
    int wanted = ports.size() < COORDINATORS ? 1 : COORDINATORS;
    if (hosts == 2) {
      wanted = 2 * Math.min(2, ports.size() - settings.nodesPerHost());
    }
    Set<Integer> coordinators = new HashSet<>();
    for (int place = 0; place < settings.nodesPerHost(); place++) {
      for (int node = place;
          node < ports.size() && coordinators.size() < wanted;
          node += settings.nodesPerHost()) {
        coordinators.add(node);
      }
    }
    return new LocalClusterConfig(settings, List.of()).plus(ports, coordinators);
  }

  /** This configuration with a worker for each of the ports. */
  LocalClusterConfig plus(List<Integer> ports) {
    return plus(ports, Set.of());
  }

  private LocalClusterConfig plus(List<Integer> ports, Set<Integer> coordinators) {
    List<Node> all = new ArrayList<>(nodes);
    for (int port : ports) {
      int index = all.size();
      String host = "host" + index / settings.nodesPerHost();
      all.add(new Node("node" + index, port, host, coordinators.contains(index)));
    }
    return new LocalClusterConfig(settings, List.copyOf(all));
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
