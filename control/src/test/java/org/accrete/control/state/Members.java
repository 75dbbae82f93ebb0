package org.accrete.control.state;

import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.env.NodeId;

/** Members for tests. The first leads, and the first three are coordinators. */
public final class Members {
  private Members() {}

  public static NodeId id(int node) {
    return new NodeId("n%04d:1".formatted(node));
  }

  public static List<Member> of(int nodes, int nodesPerHost, int workers) {
    return IntStream.range(0, nodes)
        .mapToObj(n -> identity(n, "host" + n / nodesPerHost, workers, "", 3))
        .map(identity -> Member.admitted(identity).withCoordinator(identity.pid() < 3))
        .toList();
  }

  /** The same members, so many to a rack, and asking for so many copies. */
  public static List<Member> inRacks(List<Member> members, int nodesPerRack, int copies) {
    return IntStream.range(0, members.size())
        .mapToObj(n -> {
          NodeIdentity was = members.get(n).identity();
          return Member.admitted(
                  identity(n, was.host(), was.workers(), "rack" + n / nodesPerRack, copies))
              .withCoordinator(members.get(n).coordinator());
        })
        .toList();
  }

  public static NodeIdentity identity(int n, String host, int workers, String rack, int copies) {
    return new NodeIdentity(id(n), host, workers, 1 << 30, n, n, "data", rack, copies, "");
  }

  public static List<NodeId> ids(int... nodes) {
    return IntStream.of(nodes).mapToObj(Members::id).toList();
  }

  public static ClusterView view(List<Member> members) {
    return new ClusterView(new Epoch(1, members.getFirst().id(), 1, true), members, List.of());
  }
}
