package org.accrete.runtime.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Store;

/**
 * Where one worker's rows are merged on their way, in a cluster so large that they take two hops.
 *
 * <p>A worker that sends to every partition seldom meets the same key twice. A relay gets what a
 * whole row of the grid has for one column, so its {@link SenderCombiner} does. Its rows are in
 * transit like any others: they keep their generation, and are counted at each hop.
 */
final class RelayPartitions {
  private final int[] byPartition;

  RelayPartitions(RoutingTable routes) {
    int[] owners = routes.owners();
    Map<Integer, List<Integer>> owned = new HashMap<>();
    for (int partition = 0; partition < owners.length; partition++) {
      owned.computeIfAbsent(owners[partition], _ -> new ArrayList<>()).add(partition);
    }
    byPartition = IntStream.range(0, owners.length).toArray();
    // One owner's rows all go to the same worker of a relay, and the owners are dealt out in turn.
    int[] served = new int[routes.members()];
    for (int owner = 0; owner < routes.members(); owner++) {
      int hop = routes.nextHop().applyAsInt(owner);
      List<Integer> there = owned.get(hop);
      if (hop != owner && there != null) {
        int relay = there.get(served[hop]++ % there.size());
        owned.getOrDefault(owner, List.of()).forEach(partition -> byPartition[partition] = relay);
      }
    }
  }

  /** The partition through which rows for each partition go. */
  int[] byPartition() {
    return byPartition;
  }

  /** Whether the channel's rows are worth unpacking half way. Others are passed on as bytes. */
  boolean merge(Channel channel) {
    return channel.level() == 0
        && channel.route() instanceof Route.Hashed
        && (channel.merge() == Store.Merge.MIN || channel.merge() == Store.Merge.MAX)
        && !Arrays.equals(byPartition, IntStream.range(0, byPartition.length).toArray());
  }
}
