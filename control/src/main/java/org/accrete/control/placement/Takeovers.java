package org.accrete.control.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.TakeoverCost;

/** Works out how evenly the backups would share the partitions of a host that is lost. */
public final class Takeovers {
  private record Takeover(String lostHost, NodeId backup) {}

  private Takeovers() {}

  /** For the host whose loss would be shared worst. */
  public static TakeoverCost costOf(List<ReplicaSet> placement, List<Member> live) {
    Map<NodeId, Member> members = new HashMap<>();
    live.forEach(member -> members.put(member.id(), member));
    Map<NodeId, Integer> workersOfOwners = new HashMap<>();
    Map<Takeover, Integer> taken = new HashMap<>();
    int mostForAWorker = 0;
    for (ReplicaSet replicas : placement) {
      Member owner = members.get(replicas.owner());
      Member backup =
          replicas.backups().isEmpty() ? null : members.get(replicas.backups().getFirst());
      if (owner == null || backup == null || backup.host().equals(owner.host())) {
        return TakeoverCost.UNSHARED;
      }
      workersOfOwners.put(owner.id(), owner.identity().workers());
      int partitions = taken.merge(new Takeover(owner.host(), backup.id()), 1, Integer::sum);
      mostForAWorker =
          Math.max(mostForAWorker, Math.ceilDiv(partitions, backup.identity().workers()));
    }

    int workers = workersOfOwners.values().stream().mapToInt(Integer::intValue).sum();
    return mostForAWorker * workers >= placement.size()
        ? TakeoverCost.UNSHARED
        : new TakeoverCost(workers, (double) mostForAWorker * workers / placement.size(), 0);
  }
}
