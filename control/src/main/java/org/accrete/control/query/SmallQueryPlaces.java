package org.accrete.control.query;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.control.state.NodeIdentity;
import org.accrete.core.env.NodeId;
import org.accrete.core.query.Ledger;

/**
 * Decides when a small query may be evaluated, and on which node. It is made anew for each step.
 */
final class SmallQueryPlaces {
  /** Each node that evaluates connects to every other, and has to warm up. */
  private static final int MOST_NODES = 8;

  /** Queries on one node share their round trips, but also one thread. */
  private static final int PLACES_PER_NODE = 8;

  private final Map<NodeIdentity, Integer> attemptsByNode = new LinkedHashMap<>();
  private final Ledger places = new Ledger();
  private final LateNodes late;

  SmallQueryPlaces(ClusterView view, Collection<SmallQuery> queries, LateNodes late) {
    this.late = late;
    boolean anyWell = view.sick().size() < view.live().size();
    view.live().stream()
        .filter(member -> member.sickness().isEmpty() || !anyWell)
        .sorted(
            Comparator.comparing(Member::draining)
                .thenComparing(member -> member.id().equals(view.epoch().leader()))
                .thenComparing(Member::coordinator))
        .limit(MOST_NODES)
        .forEach(member -> attemptsByNode.put(member.identity(), 0));
    for (SmallQuery query : queries) {
      query
          .attemptsUnderWay()
          .forEach(each -> attemptsByNode.computeIfPresent(each.node(), (_, count) -> count + 1));
      if (query.hasPlace()) {
        places.add(query.run.analyst(), 1);
      }
    }
  }

  /** Takes a place, if the analyst's share has one. */
  boolean tryTake(String analyst) {
    return places.tryTakeOne(analyst, (long) PLACES_PER_NODE * attemptsByNode.size());
  }

  /**
   * Whether another attempt should begin now, since those under way are on late nodes and another
   * node is not late. A query that is merely long makes its own node look late, so only silence
   * justifies a third.
   */
  boolean shouldGoRound(List<SmallQuery.Attempt> attempts) {
    return attempts.stream()
            .map(attempt -> attempt.node().id())
            .allMatch(attempts.size() == 1 ? late::isAvoided : late.silent()::contains)
        && attemptsByNode.keySet().stream().anyMatch(node -> !late.isAvoided(node.id()));
  }

  /**
   * The least busy node that is not late, and of equals always the same, whose code is then the
   * soonest compiled.
   */
  NodeIdentity chooseNode(Collection<NodeId> avoided) {
    NodeIdentity node =
        Collections.min(
                attemptsByNode.entrySet(),
                Comparator.comparing((Map.Entry<NodeIdentity, Integer> each) ->
                        avoided.contains(each.getKey().id()))
                    .thenComparing(each -> late.silent().contains(each.getKey().id()))
                    .thenComparing(each -> late.isAvoided(each.getKey().id()))
                    .thenComparing(Map.Entry.comparingByValue()))
            .getKey();
    attemptsByNode.merge(node, 1, Integer::sum);
    return node;
  }
}
