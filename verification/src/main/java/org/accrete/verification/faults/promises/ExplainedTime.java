package org.accrete.verification.faults.promises;

import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.accrete.verification.faults.history.Fault;
import org.accrete.verification.faults.history.History;

/**
 * How much of a delay the faults of that time can explain, in milliseconds. If each were granted a
 * minute, faults that come every few seconds would explain any delay at all. So a recovery is
 * granted only what the cluster itself owned up to.
 */
final class ExplainedTime {
  /** What one recovery may cost. */
  static final long MINUTE = 60_000;

  /** Or a cluster could excuse itself by reporting that every recovery was dear. */
  private static final long MOST_ADMITTED = 30_000;

  private ExplainedTime() {}

  /** By all the crashes but the dearest, whose cost is what is being judged. */
  static long byFurtherCrashes(History history, List<Fault> crashes) {
    LongSummaryStatistics costs =
        crashes.stream()
            .mapToLong(crash -> crash.ended() - crash.begun() + admitted(history, crash))
            .map(millis -> Math.min(MINUTE, millis))
            .summaryStatistics();
    return costs.getSum() - costs.getMax();
  }

  /**
   * By the faults other than crashes: the time for which any was in force, and a recovery from each
   * that the cluster could notice. An outage is granted a whole minute. It leaves the checkpoints
   * on their disks, so it does not excuse starting again.
   */
  static long byOtherKinds(History history, long from, long to) {
    List<Fault> faults =
        history.faultsDuring(from, to).stream()
            .filter(fault -> fault.kind() != Fault.Kind.CRASH && fault.kind() != Fault.Kind.CLOCK)
            .sorted(Comparator.comparingLong(Fault::begun))
            .toList();
    long explained = 0;
    long countedUntil = from;
    long outageUntil = Long.MIN_VALUE;
    for (Fault fault : faults) {
      long until = Math.max(countedUntil, Math.min(to, fault.ended()));
      explained += until - Math.max(countedUntil, fault.begun());
      countedUntil = until;
      if (fault.kind() == Fault.Kind.OUTAGE) {
        // Each machine may have written its own line for the same outage.
        if (fault.begun() > outageUntil) {
          explained += MINUTE;
        }
        outageUntil = Math.max(outageUntil, fault.ended());
      } else if (fault.kind() != Fault.Kind.NUISANCE && fault.isNoticeable()) {
        explained += admitted(history, fault);
      }
    }
    return explained;
  }

  /** The most that any query says that it lost in a recovery from this fault, within bounds. */
  private static long admitted(History history, Fault fault) {
    return history.recoveries().stream()
        .filter(recovery -> recovery.mayFollow(fault))
        .mapToLong(recovery -> Math.min(MOST_ADMITTED, recovery.lostMillis()))
        .max()
        .orElse(0);
  }
}
