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
        .mapToObj(n ->
            new NodeIdentity(
                id(n), "host" + n / nodesPerHost, workers, 1 << 30, n, n, "data", "", 3, ""))
        .map(identity -> Member.admitted(identity).withCoordinator(identity.pid() < 3))
        .toList();
  }

  public static List<NodeId> ids(int... nodes) {
    return IntStream.of(nodes).mapToObj(Members::id).toList();
  }

  public static ClusterView view(List<Member> members) {
    return new ClusterView(new Epoch(1, members.getFirst().id(), 1, true), members, List.of());
  }
}
