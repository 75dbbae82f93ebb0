package org.accrete.verification.simulator.promises;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.accrete.control.api.QueryReport;
import org.accrete.verification.programs.Example;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.simulator.promises.Observation.FaultSeverity;

/**
 * Promise 4, by the client's clock: a query that meets a crash takes at most a minute longer than
 * it does on a cluster without faults. Each further fault excuses only the time that it explains.
 *
 * <p>The cluster's own {@code lost_seconds} can break the promise too, but never shows it kept.
 */
final class CrashesCostUnderAMinute extends QueryPromise {
  private static final long MINUTE = 60 * SECOND;

  /** A shorter disturbance evicts nobody. */
  private static final long NOTICEABLE = SECOND;

  private record Fault(FaultSeverity severity, long at, long nanos) {
    boolean isCrash() {
      return severity == FaultSeverity.CRASH;
    }

    /** What a disaster destroys stays destroyed. */
    boolean matters(long since) {
      return severity == FaultSeverity.DISASTER || at + nanos >= since;
    }

    /** How much it may delay work that began at {@code since}. */
    long explains(long since) {
      long inForce = at + nanos - Math.max(at, since);
      return switch (severity) {
        case CRASH -> MINUTE;
        case OUTAGE -> inForce + MINUTE + Math.max(0, at - since);
        case DISTURBANCE, SHORTAGE -> inForce + (nanos >= NOTICEABLE ? MINUTE : 0);
        case DISASTER -> Duration.ofDays(1).toNanos();
      };
    }
  }

  private final LongSupplier clock;
  private final ToLongFunction<Example> faultFreeNanos;
  private final List<Fault> faults = new ArrayList<>();
  private final Map<Long, Long> submittedAt = new TreeMap<>();
  private final Map<Long, Long> endedAt = new HashMap<>();
  private final Map<String, String> excuses = new TreeMap<>();

  CrashesCostUnderAMinute(LongSupplier clock, ToLongFunction<Example> faultFreeNanos) {
    this.clock = clock;
    this.faultFreeNanos = faultFreeNanos;
  }

  @Override
  void judge(Observation observation) {
    long now = clock.getAsLong();
    switch (observation) {
      case Observation.FaultInjected(FaultSeverity severity, long nanos) ->
          faults.add(new Fault(severity, now, nanos));
      case Observation.Submitted(long query, _) -> submittedAt.put(query, now);
      case Observation.Reported(QueryReport status) -> {
        long since = submittedAt.getOrDefault(status.id(), now);
        status.recoveries().forEach(recovery -> judgeReport(status.id(), since, now, recovery));
        if (status.state().ended() && endedAt.putIfAbsent(status.id(), now) == null) {
          judgeWait(status.id(), since, now);
        }
      }
      default -> {}
    }
  }

  @Override
  public List<String> excuses() {
    return List.copyOf(excuses.values());
  }

  private void judgeWait(long query, long since, long now) {
    List<Fault> met = faultsSince(since);
    if (now - since > MINUTE && met.stream().anyMatch(Fault::isCrash)) {
      judgeDelay(
          "query " + query + ", compared with a fault-free run,",
          now - since - honestWorkNanos(since),
          explained(met.stream(), since) - MINUTE);
    }
  }

  /**
   * A later crash excuses nothing here, since it is reported as a recovery of its own. A restarted
   * leader guesses how long it was away by a wall clock, and those are all wrong here. Such guesses
   * add up, so after several faults a report counts for no more than the query's true age.
   */
  private void judgeReport(long query, long since, long now, QueryReport.Recovery recovery) {
    long begun = since + (long) (recovery.atSeconds() * SECOND);
    long reported = (long) (recovery.lostSeconds() * SECOND);
    judgeDelay(
        "query %d, by its own report of the recovery at %.1f s,"
            .formatted(query, recovery.atSeconds()),
        faults.size() > 1 ? Math.min(now - since, reported) : reported,
        explained(
            faultsSince(begun - NOTICEABLE).stream().filter(fault -> !fault.isCrash()), since));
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

  private List<Fault> faultsSince(long since) {
    return faults.stream().filter(fault -> fault.matters(since)).toList();
  }

  private static long explained(Stream<Fault> met, long since) {
    return met.mapToLong(fault -> fault.explains(since)).sum();
  }
}
