package org.accrete.verification.simulator.promises;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.accrete.control.api.QueryReport;
import org.accrete.verification.programs.Example;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.simulator.promises.FaultLog.Fault;

/**
 * Promise 4, by the client's clock: a query that meets a crash or a sick node takes at most a
 * minute longer than it does on a cluster without faults. If each further fault were granted a
 * minute too, frequent faults would excuse any delay. So it excuses the time for which it lasted,
 * and the recovery that the cluster owned up to. A lone sick node excuses only the time to notice
 * it.
 *
 * <p>The cluster's own {@code lost_seconds} can break the promise too, but never shows it kept.
 */
final class CrashesCostUnderAMinute extends QueryPromise {
  private static final long MINUTE = 60 * SECOND;

  /** Or a cluster could excuse itself by reporting that every recovery was dear. */
  private static final long MOST_ADMITTED = 30 * SECOND;

  /** Crashes come in long runs, so their excuses add up. No drill needs over a third of this. */
  private static final long MOST_ADMITTED_FOR_A_CRASH = 15 * SECOND;

  /** A shorter disturbance evicts nobody. */
  private static final long NOTICEABLE = SECOND;

  /** The longest that the cluster may take to notice a fault. */
  private static final long NOTICE = 15 * SECOND;

  /** A recovery that a query has listed, by the client's clock. */
  private record Recovery(long begun, long lostNanos) {
    boolean mayFollow(Fault fault) {
      return fault.begun() - NOTICEABLE <= begun && begun <= fault.ended() + NOTICE;
    }
  }

  private final LongSupplier clock;
  private final ToLongFunction<Example> faultFreeNanos;
  private final FaultLog faults = new FaultLog();
  private final Map<Long, Long> submittedAt = new TreeMap<>();
  private final Map<Long, Long> endedAt = new HashMap<>();
  private final Map<Long, List<Recovery>> recoveries = new HashMap<>();
  private final Map<String, String> excuses = new TreeMap<>();

  CrashesCostUnderAMinute(LongSupplier clock, ToLongFunction<Example> faultFreeNanos) {
    this.clock = clock;
    this.faultFreeNanos = faultFreeNanos;
  }

  @Override
  void judge(Observation observation) {
    long now = clock.getAsLong();
    faults.note(observation, now);
    switch (observation) {
      case Observation.Submitted(long query, _) -> submittedAt.put(query, now);
      case Observation.Reported(QueryReport status) -> judgeStatus(status, now);
      default -> {}
    }
  }

  @Override
  public List<String> excuses() {
    return List.copyOf(excuses.values());
  }

  private void judgeStatus(QueryReport status, long now) {
    long query = status.id();
    long since = submittedAt.getOrDefault(query, now);
    List<Recovery> listed =
        status.recoveries().stream()
            .map(each -> new Recovery(since + nanos(each.atSeconds()), nanos(each.lostSeconds())))
            .toList();
    recoveries.put(query, listed);
    listed.forEach(recovery -> judgeReport(query, since, now, recovery));
    if (status.state().ended() && endedAt.putIfAbsent(query, now) == null) {
      judgeWait(query, since, now);
    }
  }

  private void judgeWait(long query, long since, long now) {
    List<Fault> crashes = faults.since(since).stream().filter(Fault::isCrash).toList();
    boolean metSickness =
        faults.since(since).stream()
            .anyMatch(fault -> fault.severity() == Observation.FaultSeverity.SICKNESS);
    if (now - since > MINUTE && (metSickness || !crashes.isEmpty())) {
      judgeDelay(
          "query " + query + ", compared with a fault-free run,",
          now - since - honestWorkNanos(since),
          explainedByFurtherCrashes(crashes, since) + explainedByOtherKinds(since, since));
    }
  }

  /**
   * A later crash excuses nothing here, since it is reported as a recovery of its own. A restarted
   * leader guesses how long it was away by a wall clock, and those are all wrong here. Such guesses
   * add up, so after several faults a report counts for no more than the query's true age.
   */
  private void judgeReport(long query, long since, long now, Recovery recovery) {
    judgeDelay(
        "query %d, by its own report of the recovery at %.1f s,"
            .formatted(query, (recovery.begun() - since) / 1e9),
        faults.size() > 1 ? Math.min(now - since, recovery.lostNanos()) : recovery.lostNanos(),
        explainedByOtherKinds(recovery.begun() - NOTICEABLE, since));
  }

  private void judgeDelay(String subject, long lostNanos, long explainedNanos) {
    if (lostNanos > MINUTE) {
      String account =
          "%s lost %.1f s, of which other faults explain %.1f"
              .formatted(subject, lostNanos / 1e9, explainedNanos / 1e9);
      require(lostNanos <= MINUTE + explainedNanos, () -> account);
      excuses.put(subject, account);
    }
  }

  /** Queries that run together share the workers, so each may wait for all the others' work. */
  private long honestWorkNanos(long since) {
    return submittedAt.keySet().stream()
        .filter(query -> endedAt.getOrDefault(query, Long.MAX_VALUE) > since)
        .map(this::exampleOf)
        .filter(example -> !(example.expected() instanceof Outcome.Endless))
        .mapToLong(faultFreeNanos)
        .sum();
  }

  /**
   * The dearest crash excuses nothing, since its cost is what is being judged. Crashes that overlap
   * are an outage, which excuses a minute.
   */
  private long explainedByFurtherCrashes(List<Fault> crashes, long workBegun) {
    LongSummaryStatistics costs =
        crashes.stream().mapToLong(crash -> explainedBy(crash, workBegun)).summaryStatistics();
    return Math.max(
        costs.getSum() - Math.max(0, costs.getMax()), FaultLog.overlap(crashes, 0) ? MINUTE : 0);
  }

  private long explainedByOtherKinds(long from, long workBegun) {
    return faults.since(from).stream()
        .filter(fault -> !fault.isCrash())
        .mapToLong(fault -> explainedBy(fault, workBegun))
        .sum();
  }

  /** How much the fault may delay work that began at that time. */
  private long explainedBy(Fault fault, long workBegun) {
    long inForce = fault.ended() - Math.max(fault.begun(), workBegun);
    boolean noticeable = fault.ended() - fault.begun() >= NOTICEABLE;
    return switch (fault.severity()) {
      case CRASH -> Math.min(MINUTE, inForce + admitted(fault));
      case DESTRUCTION -> Math.min(MINUTE, clock.getAsLong() - fault.begun() + admitted(fault));
      case OUTAGE -> inForce + MINUTE;
      case LOST_CHECKPOINTS -> inForce + MINUTE + Math.max(0, fault.begun() - workBegun);
      case PARTITION, DISTURBANCE, SHORTAGE -> inForce + (noticeable ? admitted(fault) : 0);
      case SICKNESS ->
          (faults.isAlone(fault) ? Math.min(NOTICE, inForce) : inForce) + admitted(fault);
      case DISASTER -> Duration.ofDays(1).toNanos();
    };
  }

  /** The most that any query says that it lost in a recovery from this fault, within bounds. */
  private long admitted(Fault fault) {
    long most = fault.isCrash() ? MOST_ADMITTED_FOR_A_CRASH : MOST_ADMITTED;
    return recoveries.values().stream()
        .flatMap(List::stream)
        .filter(recovery -> recovery.mayFollow(fault))
        .mapToLong(recovery -> Math.min(most, recovery.lostNanos()))
        .max()
        .orElse(0);
  }

  private static long nanos(double seconds) {
    return (long) (seconds * SECOND);
  }
}
