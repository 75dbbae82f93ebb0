package org.accrete.control.membership;

import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.LoadHistory;
import org.accrete.control.state.PassEntry;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.core.env.NodeId;

/**
 * What it would cost the running stages if a node's backups took over, and it later had its
 * partitions back. Most trouble ends by itself, and nobody knows when. Waiting for as long as the
 * takeover would cost is then at most twice as dear as the better choice, as in ski rental.
 */
final class TakeoverEstimate {

  /** This comes out of the 30 seconds that the {@code CheckpointPolicy} leaves of a crash's 60. */
  private static final long MOST_MILLIS = 10_000;

  private static final int EPOCHS_THERE_AND_BACK = 2;

  private final long settledAtMillis;
  private final WorkingState workingState;
  private final Catalogue state;
  private final Rebalancer rebalancer;

  TakeoverEstimate(LeaderContext context, WorkingState workingState, Rebalancer rebalancer) {
    settledAtMillis = workingState.millis() + context.timings().silenceNanos() / 1_000_000;
    this.workingState = workingState;
    this.state = workingState.state();
    this.rebalancer = rebalancer;
  }

  /**
   * For trouble that began so long ago. It is no more than the oldest query or sorting load had
   * taken by then, and is 0 if the node owns nothing. It is also 0 for trouble that came with this
   * leader's election, which has cost an epoch already.
   */
  long nanos(NodeId node, long agoNanos) {
    long beganMillis = workingState.millis() - agoNanos / 1_000_000;
    if (beganMillis < settledAtMillis
        || state.view().placement().stream().noneMatch(each -> each.owner().equals(node))) {
      return 0;
    }
    long workMillis =
        state.all(RunningStage.class).stream()
            .filter(stage -> !stage.suspended())
            .mapToLong(stage -> earlierMillis(stage) + beganMillis - stage.startedAtMillis())
            .max()
            .orElse(0);
    workMillis = Math.max(workMillis, loadMillis(beganMillis));
    long epochsMillis = EPOCHS_THERE_AND_BACK * rebalancer.epochCostMillis();
    return Math.clamp(Math.min(workMillis, epochsMillis), 0, MOST_MILLIS) * 1_000_000;
  }

  /**
   * A load's tasks go round a silent node, but its eviction has every holder copy and move parts.
   */
  private long loadMillis(long untilMillis) {
    return state.all(PassEntry.class).stream()
        .filter(pass -> pass.isRunning() && !pass.isOfStage())
        .flatMap(pass -> state.find(LoadHistory.class, pass.load()).stream())
        .mapToLong(load -> untilMillis - load.beganMillis())
        .max()
        .orElse(0);
  }

  private long earlierMillis(RunningStage stage) {
    return state.find(QueryHistoryEntry.class, stage.query()).stream()
        .flatMap(history -> history.stages().stream())
        .mapToLong(earlier -> (long) (1_000 * earlier.seconds()))
        .sum();
  }
}
