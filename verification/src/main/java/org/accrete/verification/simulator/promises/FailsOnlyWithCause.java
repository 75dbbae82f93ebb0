package org.accrete.verification.simulator.promises;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.accrete.control.api.QueryReport;
import org.accrete.verification.programs.Example;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.simulator.promises.Observation.FaultSeverity;

/**
 * A survivable fault costs time and nothing else. A request fails only if a rule has an evaluation
 * error on final values, it never ends, a client cancelled it, it met a full disk or memory, or too
 * much was destroyed. Nothing excuses an internal exception.
 */
final class FailsOnlyWithCause extends QueryPromise {
  private static final Pattern SHORTAGE =
      Pattern.compile("No space left|disks are too small|simulated memory is full");

  private static final Pattern INTERNAL = Pattern.compile("internal error|\\w(Exception|Error)\\b");

  private final Set<String> excuses = new TreeSet<>();
  private final Set<Long> cancelled = new HashSet<>();
  private final Set<FaultSeverity> severities = new HashSet<>();

  @Override
  void judge(Observation observation) {
    switch (observation) {
      case Observation.Cancelling(long query) -> cancelled.add(query);
      case Observation.FaultInjected(FaultSeverity severity, _) -> severities.add(severity);
      case Observation.Refused(String request, String reason) ->
          require(isExcused(request, reason), () -> request + " was refused: " + reason);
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
              || isExcused("query " + status.id(), status.reason());
      case CANCELLED -> cancelled.contains(status.id());
      case STALLED -> !status.reason().isBlank();
      default -> true;
    };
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

  private boolean isExcused(String subject, String reason) {
    boolean explained =
        (severities.contains(FaultSeverity.DISASTER) && !reason.isBlank())
            || (severities.contains(FaultSeverity.SHORTAGE) && SHORTAGE.matcher(reason).find());
    if (!explained || INTERNAL.matcher(reason).find()) {
      return false;
    }
    excuses.add(subject + " failed: " + reason);
    return true;
  }
}
