package org.accrete.verification.faults.promises;

import java.util.stream.Stream;
import org.accrete.verification.faults.history.History;

/** Promise 4: by the cluster's own account, and by the clients' clock. */
final class CrashesCostUnderAMinute implements Promise {
  private static final double MOST_SECONDS = 60;

  @Override
  public Stream<String> breaches(History history) {
    return Stream.of(
            RecoveryTimes.reported(history),
            RecoveryTimes.felt(history),
            RecoveryTimes.watched(history))
        .flatMap(costs -> costs)
        .filter(cost -> cost.seconds() > MOST_SECONDS)
        .map(cost -> "%.1f seconds were lost to %s".formatted(cost.seconds(), cost.what()));
  }
}
