package org.accrete.engine.worker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.accrete.engine.partition.Partition;
import org.accrete.engine.pipeline.HubGauge;
import org.accrete.engine.store.Stamps;

/**
 * Keeps a hub from firing until its value has stood for a while. Priority cannot do that: an owner
 * with nothing else pending would fire each passing value, and set the whole cluster joining.
 *
 * <p>The wait is a fraction of what the firing will cost, and longer for a hub that has fired in
 * vain before. A waiting fact is unstamped and counts as pending, so neither termination nor
 * recovery can overlook it.
 */
final class Settling {
  /** About an eighth of what joining a row and merging its consequence takes. */
  private static final long WAIT_NANOS_PER_ROW = 8;

  private static final int MOST_DOUBLINGS = 4;

  /** Well short of the time after which a stage without work is taken to be stuck. */
  private static final long LONGEST_WAIT_NANOS = 2_000_000_000L;

  /** Any further facts about hubs fire at once. */
  private static final int MOST_WATCHED = 4096;

  private record Name(int partition, int fact) {}

  private static final class Watch {
    final Stamps stamps;
    final int fact;
    long value;
    long dueNanos;
    int doublings;
    boolean waits;
    boolean hasStood;

    Watch(Stamps stamps, int fact) {
      this.stamps = stamps;
      this.fact = fact;
    }
  }

  private final HubGauge gauge;
  private final int partitions;
  private final LongSupplier clock;
  private final Map<Name, Watch> watches = new HashMap<>();
  private final List<Watch> waiting = new ArrayList<>();

  /** The worker has this many {@code partitions}, and so as many slices of each hub. */
  Settling(HubGauge gauge, int partitions, LongSupplier clock) {
    this.gauge = gauge;
    this.partitions = partitions;
    this.clock = clock;
  }

  int waiting() {
    return waiting.size();
  }

  /** Removes the hubs that must wait from the facts just taken, and says how many facts remain. */
  int sift(Partition partition, Stamps stamps, long[][] facts, int count) {
    gauge.consider(facts, count);
    int left = count;
    for (int at = count - 1; at >= 0; at--) {
      if (gauge.isHub(at) && mustWait(partition, stamps, facts, at)) {
        stamps.setAside(at, facts);
        left--;
      }
    }
    return left;
  }

  /** Makes pending again the hubs whose wait is over. Only between firings. */
  void release() {
    if (waiting.isEmpty()) {
      return;
    }
    long nowNanos = clock.getAsLong();
    for (Watch watch : waiting) {
      if (nowNanos - watch.dueNanos >= 0) {
        watch.waits = false;
        watch.hasStood = true;
        watch.stamps.putBack(watch.fact);
      }
    }
    waiting.removeIf(watch -> !watch.waits);
  }

  private boolean mustWait(Partition partition, Stamps stamps, long[][] facts, int at) {
    Name name = new Name(partition.number(), stamps.taken(at));
    if (watches.size() >= MOST_WATCHED && !watches.containsKey(name)) {
      return false;
    }
    Watch watch = watches.computeIfAbsent(name, _ -> new Watch(stamps, name.fact()));
    long value = facts[facts.length - 1][at];
    boolean settled = watch.hasStood && watch.value == value;
    watch.hasStood = false;
    if (settled) {
      watch.doublings = Math.min(watch.doublings + 2, MOST_DOUBLINGS);
      return false;
    }
    long rows = (long) gauge.sliceRows(partition, facts, at) * partitions;
    long waitNanos = Math.min((rows * WAIT_NANOS_PER_ROW) << watch.doublings, LONGEST_WAIT_NANOS);
    watch.value = value;
    watch.dueNanos = clock.getAsLong() + waitNanos;
    if (!watch.waits) {
      watch.waits = true;
      waiting.add(watch);
    }
    return true;
  }
}
