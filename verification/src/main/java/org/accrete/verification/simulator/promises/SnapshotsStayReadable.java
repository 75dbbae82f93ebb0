package org.accrete.verification.simulator.promises;

import java.time.Duration;
import org.accrete.control.api.QueryResult;

/**
 * The newest 16 snapshots of a query are kept for two minutes. Whatever happens to their holders,
 * their rows are at worst unavailable until then.
 */
final class SnapshotsStayReadable implements Promise {
  private static final Duration LIFE = Duration.ofMinutes(2);
  private static final int KEPT = 16;

  @Override
  public void check(Observation observation) {
    if (observation
        instanceof Observation.SnapshotMissing(QueryResult snapshot, long age, long later)) {
      require(
          age >= LIFE.toNanos() || later >= KEPT,
          () ->
              "snapshot %d of query %d was gone after %.1f s"
                  .formatted(snapshot.sequence(), snapshot.query(), age / 1e9));
    }
  }
}
