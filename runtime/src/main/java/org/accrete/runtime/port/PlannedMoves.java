package org.accrete.runtime.port;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * What the leader's engine does for those who plan moves. Only time depends on any of it. Safe for
 * any thread.
 */
public interface PlannedMoves {
  /** Knows no loads, and has nothing to drain. */
  PlannedMoves NONE =
      new PlannedMoves() {
        @Override
        public List<WorkerLoad> loads() {
          return List.of();
        }

        @Override
        public void setPause(Optional<Pause> pause) {
          pause.ifPresent(each -> each.stages().forEach(each.onDrained()::accept));
        }
      };

  /**
   * These stages are to fire nothing more in this epoch.
   *
   * @param partitions those that are about to move to their successors
   * @param onDrained is told of a stage, perhaps repeatedly, once all that it fired has arrived,
   *     and those partitions' checkpoints cover that
   */
  record Pause(long epoch, Set<Long> stages, Set<Integer> partitions, LongConsumer onDrained) {}

  /** Of all workers that have partitions, as of the last wave that asked. */
  List<WorkerLoad> loads();

  /** Replaces the last pause. With none, firing goes on. */
  void setPause(Optional<Pause> pause);
}
