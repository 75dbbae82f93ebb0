package org.accrete.runtime.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.core.columns.Hashing;
import org.accrete.core.plan.Hub;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Store;

/**
 * Notices the keys that crowd one store in one partition. It samples the rows that are merged and
 * joined there, and keeps the commonest keys of the sample as Misra and Gries do. What it has seen
 * is not checkpointed: a hub that matters soon shows itself again.
 */
public final class HeavyHitterSketch {
  private static final int MOST_KEYS = 128;

  /** Fewer sampled rows than this could be chance. */
  private static final int CERTAIN_HITS = 4;

  private static final class Hits {
    long merged;
    long joined;
    long lead;
  }

  private final Store store;
  private final Route.Sliced route;
  private final int stride;
  private final Map<Long, Hits> hitsByHash = new HashMap<>();
  private int skip;

  private HeavyHitterSketch(Store store, Route.Sliced route, int vectorRows) {
    this.store = store;
    this.route = route;
    stride = vectorRows / 4 + 1;
  }

  /** Present if one key of the route can have many rows in the store, which could be spread. */
  public static Optional<HeavyHitterSketch> of(Store store, boolean fires, int vectorRows) {
    Optional<Route.Sliced> route =
        switch (store.route()) {
          case Route.Hashed(var key) -> Optional.of(new Route.Sliced(key, List.of(), List.of()));
          case Route.Sliced sliced -> Optional.of(sliced);
          case Route.Everywhere _, Route.Anywhere _ -> Optional.empty();
        };
    int width = store.readTypes().size();
    int spreadable =
        switch (store.merge()) {
          case COUNT -> width;
          case SET -> fires ? width : 0;
          case MIN, MAX, TOTAL -> fires ? width - 1 : 0;
          case COLLECT, LINK, FIRST, COUNTDOWN -> 0;
        };
    return route
        .filter(each -> each.key().size() < spreadable)
        .map(each -> new HeavyHitterSketch(store, each, vectorRows));
  }

  /** These rows are about to be merged. */
  public void merging(long[][] columns, int count) {
    for (; skip < count; skip += stride) {
      long hash = Hashing.SEED;
      for (int column : route.key()) {
        hash = extend(hash, column, columns[column][skip]);
      }
      hit(hash).merged++;
    }
    skip -= count;
  }

  /** A probe has found these facts. */
  public void joining(StoreIndex index, int[] facts, int count) {
    for (; skip < count; skip += stride) {
      long hash = Hashing.SEED;
      for (int column : route.key()) {
        hash = extend(hash, column, index.facts().get(facts[skip], column));
      }
      hit(hash).joined++;
    }
    skip -= count;
  }

  /** The keys that are not sliced yet, and have at least this much work. */
  public List<Hub> hubs(long leastWork) {
    return hitsByHash.entrySet().stream()
        .filter(each -> each.getValue().lead >= CERTAIN_HITS)
        .map(each -> hub(each.getKey(), each.getValue()))
        .filter(hub -> hub.work() >= leastWork && !route.hubs().contains(hub.hash()))
        .toList();
  }

  private Hub hub(long hash, Hits hits) {
    return new Hub(store.name(), route.key(), hash, hits.merged * stride, hits.joined * stride);
  }

  private long extend(long hash, int column, long value) {
    return Hashing.extend(hash, value & store.types().get(column).portableBits());
  }

  private Hits hit(long hash) {
    if (hitsByHash.size() >= MOST_KEYS && !hitsByHash.containsKey(hash)) {
      hitsByHash.values().removeIf(hits -> --hits.lead == 0);
    }
    Hits hits = hitsByHash.computeIfAbsent(hash, _ -> new Hits());
    hits.lead++;
    return hits;
  }
}
