package org.accrete.verification.simulator.promises;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.accrete.control.api.QueryReport;
import org.accrete.verification.programs.Example;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.simulator.promises.Observation.FaultSeverity;

/**
 * A survivable fault costs time and nothing else. A request fails only if a rule has an evaluation
 * error on final values, it never ends, a client cancelled it, it met a full disk or memory, or too
 * much was destroyed. Nothing excuses an internal exception.
 *
 * <p>A shortage excuses only a failure that names one, and that came while it lasted or just after.
 */
final class FailsOnlyWithCause extends QueryPromise {
  private static final Pattern SHORTAGE =
      Pattern.compile("No space left|disks are too small|simulated memory is full");

  private static final Pattern INTERNAL = Pattern.compile("internal error|\\w(Exception|Error)\\b");

  /** How long the news of a refused write may take to reach the leader, and end the work. */
  private static final long AFTERMATH = 15 * SECOND;

  private final Set<String> excuses = new TreeSet<>();
  private final Set<Long> cancelled = new HashSet<>();
  private final Map<Long, Long> submittedAt = new HashMap<>();
  private final Map<Long, Long> failedAt = new HashMap<>();
  private final FaultLog faults = new FaultLog();
  private final LongSupplier clock;
  private boolean disksLimited;

  FailsOnlyWithCause(LongSupplier clock) {
    this.clock = clock;
  }

  @Override
  void judge(Observation observation) {
    long now = clock.getAsLong();
    faults.note(observation, now);
    switch (observation) {
      case Observation.Submitted(long query, _) -> submittedAt.put(query, now);
      case Observation.Cancelling(long query) -> cancelled.add(query);
      case Observation.DisksLimited() -> disksLimited = true;
      case Observation.Refused(String request, String reason) ->
          require(isExcused(request, reason, now), () -> request + " was refused: " + reason);
      case Observation.Reported(QueryReport status) ->
          require(
              isJustified(status),
              () -> "query %d is %s: %s".formatted(status.id(), status.state(), status.reason()));
      default -> {}
    }
  }

  private boolean isJustified(QueryReport status) {
    return switch (status.state()) {
      case FAILED ->
          blamesFailingRule(status)
              || (exampleOf(status.id()).expected() instanceof Outcome.Endless
                  && status.reason().contains("time limit"))
              || isExcused("query " + status.id(), status.reason(), failureTime(status));
      case CANCELLED -> cancelled.contains(status.id());
      case STALLED -> !status.reason().isBlank();
      default -> true;
    };
  }

  /** A client that was cut off may hear of it much later. */
  private long failureTime(QueryReport status) {
    long now = clock.getAsLong();
    long reported = submittedAt.getOrDefault(status.id(), now) + (long) (status.seconds() * SECOND);
    return failedAt.computeIfAbsent(status.id(), _ -> Math.min(now, reported));
  }

  private boolean blamesFailingRule(QueryReport status) {
    return exampleOf(status.id()).expected() instanceof Outcome.EvaluationFails(Set<Integer> lines)
        && lines.stream()
            .anyMatch(line -> status.reason().contains(Example.FILE + ":" + line + ":"));
  }

  @Override
  public Set<String> excuses() {
    return excuses;
  }

  private boolean isExcused(String subject, String reason, long time) {
    boolean wasShort = disksLimited || wasInForce(FaultSeverity.SHORTAGE, time);
    boolean explained =
        (wasInForce(FaultSeverity.DISASTER, time) && !reason.isBlank())
            || (wasShort && SHORTAGE.matcher(reason).find());
    if (!explained || INTERNAL.matcher(reason).find()) {
      return false;
    }
    excuses.add(subject + " failed: " + reason);
    return true;
  }

  private boolean wasInForce(FaultSeverity severity, long time) {
    return faults.since(time - AFTERMATH).stream().anyMatch(fault -> fault.severity() == severity);
  }
}
