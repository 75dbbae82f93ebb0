package org.accrete.verification.faults.promises;

import java.util.stream.Stream;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.promises.RecoveryTimes.Cost;

/** Promise 4, by each of the {@link RecoveryTimes}. Other faults excuse only what they explain. */
final class CrashesCostUnderAMinute implements Promise {
  private static final double MOST_SECONDS = 60;

  @Override
  public Stream<String> breaches(History history) {
    return overAMinute(history).filter(cost -> !isExplained(cost)).map(this::describe);
  }

  @Override
  public Stream<String> excuses(History history) {
    return overAMinute(history).filter(this::isExplained).map(this::describe);
  }

  private static Stream<Cost> overAMinute(History history) {
    return Stream.of(
            RecoveryTimes.compared(history),
            RecoveryTimes.felt(history),
            RecoveryTimes.watched(history),
            RecoveryTimes.queued(history),
            RecoveryTimes.reported(history))
        .flatMap(costs -> costs)
        .filter(cost -> cost.seconds() > MOST_SECONDS);
  }

  private boolean isExplained(Cost cost) {
    return cost.seconds() - cost.explainedSeconds() <= MOST_SECONDS;
  }

  private String describe(Cost cost) {
    return "%.1f seconds lost, of which other faults explain %.1f: %s"
        .formatted(cost.seconds(), cost.explainedSeconds(), cost.what());
  }
}
