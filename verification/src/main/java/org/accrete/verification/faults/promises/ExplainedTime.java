package org.accrete.verification.faults.promises;

import java.util.Comparator;
import java.util.List;
import org.accrete.verification.faults.history.Fault;
import org.accrete.verification.faults.history.History;

/** How much of a delay the faults of that time can explain, in milliseconds. */
final class ExplainedTime {
  /** What one recovery may cost. */
  static final long MINUTE = 60_000;

  private ExplainedTime() {}

  /**
   * By the faults other than crashes: the time for which any was in force, and a recovery from each
   * that the cluster could notice. An outage may also lose the work since {@code workBegun}.
   */
  static long byOtherKinds(History history, long from, long to, long workBegun) {
    List<Fault> faults =
        history.faultsDuring(from, to).stream()
            .filter(fault -> fault.kind() != Fault.Kind.CRASH && fault.kind() != Fault.Kind.CLOCK)
            .sorted(Comparator.comparingLong(Fault::begun))
            .toList();
    long explained = 0;
    long countedUntil = from;
    for (Fault fault : faults) {
      long until = Math.max(countedUntil, Math.min(to, fault.ended()));
      explained += until - Math.max(countedUntil, fault.begun()) + aftermath(fault, workBegun);
      countedUntil = until;
    }
    return explained;
  }

  private static long aftermath(Fault fault, long workBegun) {
    return switch (fault.kind()) {
      case OUTAGE -> MINUTE + Math.max(0, fault.begun() - workBegun);
      case PARTITION, FULL_DISK -> fault.isNoticeable() ? MINUTE : 0;
      default -> 0;
    };
  }
}
