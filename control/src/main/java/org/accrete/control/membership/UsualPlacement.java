package org.accrete.control.membership;

import java.util.List;
import org.accrete.control.placement.Placement;
import org.accrete.control.placement.UsualSpeeds;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;

/**
 * Remembers the even placement for the whole cluster, and aims at that very one when lost nodes are
 * back. They then have its files already, and each worker has the same work as before the fault.
 * Another even placement could put two heavy partitions together for the rest of a stage.
 */
final class UsualPlacement {
  /** All that an even placement depends on. */
  private record Share(
      NodeId node,
      String host,
      String rack,
      int copies,
      int workers,
      boolean draining,
      boolean coordinator) {
    static List<Share> of(List<Member> members) {
      return members.stream()
          .map(each ->
              new Share(
                  each.id(),
                  each.host(),
                  each.identity().rack(),
                  each.identity().copies(),
                  each.identity().workers(),
                  each.draining(),
                  each.coordinator()))
          .toList();
    }
  }

  private final Catalogue state;
  private final UsualSpeeds speeds;
  private List<Share> shares = List.of();
  private List<ReplicaSet> usual = List.of();

  UsualPlacement(Catalogue state, UsualSpeeds speeds) {
    this.speeds = speeds;
    this.state = state;
  }

  void remember(List<ReplicaSet> even, List<Member> eligible) {
    shares = Share.of(eligible);
    usual = even;
  }

  /** An even placement to aim at from this one. */
  List<ReplicaSet> evenFor(List<ReplicaSet> now, List<Member> eligible) {
    if (now.size() == usual.size() && shares.equals(Share.of(eligible))) {
      return now.stream()
          .map(each ->
              ReplicaSet.of(
                      each.partition(), usual.get(each.partition()).holders(), each.formerHolders())
                  .withCold(usual.get(each.partition()).cold()))
          .toList();
    }
    List<ReplicaSet> even = Placement.balanced(now, eligible, speeds);
    if (eligible.size() >= shares.size() || eligible.size() == state.count(Member.class)) {
      remember(even, eligible);
    }
    return even;
  }
}
