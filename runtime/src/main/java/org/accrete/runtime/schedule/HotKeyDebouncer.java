package org.accrete.runtime.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.accrete.runtime.operator.HubDetector;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.state.FiringQueue;

/**
 * Keeps a hub from firing until its value has been stable for a while. Priority cannot do that: an
 * owner with nothing else pending would fire each passing value, and set the whole cluster joining.
 *
 * <p>The wait is a fraction of what the firing will cost, and longer for a hub that has fired in
 * vain before. A waiting fact is unstamped and counts as pending, so neither termination nor
 * recovery can overlook it.
 */
final class HotKeyDebouncer {
  /** About an eighth of what joining a row and merging its consequence takes. */
  private static final long WAIT_NANOS_PER_ROW = 8;

  private static final int MOST_DOUBLINGS = 4;

  /** Well short of the time after which a stage without work is taken to be stuck. */
  private static final long LONGEST_WAIT_NANOS = 2_000_000_000L;

  /** Any further facts about hubs fire at once. */
  private static final int MOST_TRACKED = 4096;

  private record FactId(int partition, int fact) {}

  private static final class DeferredFact {
    final FiringQueue firingQueue;
    final int fact;
    long value;
    long dueNanos;
    int doublings;
    boolean waits;
    boolean waitedOut;

    DeferredFact(FiringQueue firingQueue, int fact) {
      this.firingQueue = firingQueue;
      this.fact = fact;
    }
  }

  private final HubDetector detector;
  private final int partitions;
  private final LongSupplier clock;
  private final Map<FactId, DeferredFact> deferredFacts = new HashMap<>();
  private final List<DeferredFact> waiting = new ArrayList<>();

  /** The worker has this many {@code partitions}, and so as many slices of each hub. */
  HotKeyDebouncer(HubDetector detector, int partitions, LongSupplier clock) {
    this.detector = detector;
    this.partitions = partitions;
    this.clock = clock;
  }

  int waiting() {
    return waiting.size();
  }

  /** Removes the hubs that must wait from the facts just taken, and says how many facts remain. */
  int deferHotKeys(Partition partition, FiringQueue firingQueue, long[][] facts, int count) {
    detector.consider(facts, count);
    int left = count;
    for (int at = count - 1; at >= 0; at--) {
      if (detector.isHub(at) && mustWait(partition, firingQueue, facts, at)) {
        firingQueue.defer(at, facts);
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
    for (DeferredFact deferred : waiting) {
      if (nowNanos - deferred.dueNanos >= 0) {
        deferred.waits = false;
        deferred.waitedOut = true;
        deferred.firingQueue.resume(deferred.fact);
      }
    }
    waiting.removeIf(deferred -> !deferred.waits);
  }

  private boolean mustWait(Partition partition, FiringQueue firingQueue, long[][] facts, int at) {
    FactId factId = new FactId(partition.number(), firingQueue.taken(at));
    if (deferredFacts.size() >= MOST_TRACKED && !deferredFacts.containsKey(factId)) {
      return false;
    }
    DeferredFact deferred =
        deferredFacts.computeIfAbsent(factId, _ -> new DeferredFact(firingQueue, factId.fact()));
    long value = facts[facts.length - 1][at];
    boolean isStable = deferred.waitedOut && deferred.value == value;
    deferred.waitedOut = false;
    if (isStable) {
      deferred.doublings = Math.min(deferred.doublings + 2, MOST_DOUBLINGS);
      return false;
    }
    long rows = (long) detector.sliceRows(partition, facts, at) * partitions;
    long waitNanos =
        Math.min((rows * WAIT_NANOS_PER_ROW) << deferred.doublings, LONGEST_WAIT_NANOS);
    deferred.value = value;
    deferred.dueNanos = clock.getAsLong() + waitNanos;
    if (!deferred.waits) {
      deferred.waits = true;
      waiting.add(deferred);
    }
    return true;
  }
}
