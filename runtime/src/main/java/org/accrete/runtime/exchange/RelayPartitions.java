package org.accrete.runtime.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.accrete.core.plan.Route;

/**
 * Where one worker's rows are merged on their way, in a cluster so large that they take two hops.
 *
 * <p>A worker that sends to every partition seldom meets the same key twice. A relay gets what a
 * whole row of the grid has for one column, so its {@link SenderCombiner} does. And it sends on one
 * large frame where it got many. Its rows are in transit like any others: they keep their
 * generation, and are counted at each hop.
 */
final class RelayPartitions {
  /**
   * A relay is avoided while it has this many times the other's backlog, and so many bytes more.
   */
  private static final int BACKLOG_RATIO = 2;

  private static final int BACKLOG_SLACK_BYTES = 16 << 10;

  private final int[] owners;
  private final int[] usual;
  private final int[] other;
  private final int[] byPartition;

  RelayPartitions(RoutingTable routes) {
    owners = routes.owners();
    usual = relaysBy(routes.nextHop(), routes);
    other = relaysBy(routes.otherHop(), routes);
    byPartition = usual.clone();
  }

  private static int[] relaysBy(IntUnaryOperator nextHop, RoutingTable routes) {
    int[] owners = routes.owners();
    Map<Integer, List<Integer>> owned = new HashMap<>();
    for (int partition = 0; partition < owners.length; partition++) {
      owned.computeIfAbsent(owners[partition], _ -> new ArrayList<>()).add(partition);
    }
    int[] relays = IntStream.range(0, owners.length).toArray();
    // One owner's rows all go to the same worker of a relay, and the owners are dealt out in turn.
    int[] served = new int[routes.members()];
    for (int owner = 0; owner < routes.members(); owner++) {
      int hop = nextHop.applyAsInt(owner);
      List<Integer> there = owned.get(hop);
      if (hop != owner && there != null) {
        int relay = there.get(served[hop]++ % there.size());
        owned.getOrDefault(owner, List.of()).forEach(partition -> relays[partition] = relay);
      }
    }
    return relays;
  }

  /** Turns rows away from relays that are behind, so that those have more time for their own. */
  void avoidBacklogs(IntToLongFunction backlogOfMember) {
    for (int partition = 0; partition < usual.length; partition++) {
      if (usual[partition] != other[partition]) {
        long first = backlogOfMember.applyAsLong(owners[usual[partition]]);
        long second = backlogOfMember.applyAsLong(owners[other[partition]]);
        boolean isBehind = first > BACKLOG_RATIO * second + BACKLOG_SLACK_BYTES;
        byPartition[partition] = isBehind ? other[partition] : usual[partition];
      }
    }
  }

  /** The partition through which rows for each partition go. */
  int[] byPartition() {
    return byPartition;
  }

  /** Whether the channel's rows can be unpacked half way. Others are passed on as bytes. */
  boolean carry(Channel channel) {
    return channel.level() == 0
        && channel.route() instanceof Route.Hashed
        && !Arrays.equals(byPartition, IntStream.range(0, byPartition.length).toArray());
  }

  /** Whether that is worth while however many they are. */
  boolean merge(Channel channel) {
    return channel.improves() && carry(channel);
  }
}
