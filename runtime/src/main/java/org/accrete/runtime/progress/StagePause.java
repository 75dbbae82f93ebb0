package org.accrete.runtime.progress;

import java.util.Map;
import java.util.Optional;
import org.accrete.runtime.port.PlannedMoves.Pause;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.progress.WaveMessage.Wave;

/**
 * One stage's pause before a planned move. It begins with the wave that announces a generation, so
 * no fact is stamped with that one. Once every partition covers the one before, and so do the
 * checkpoints of those that move, the next epoch's rewind undoes nothing.
 */
final class StagePause {
  private final long stage;
  private final long epoch;
  private Optional<Pause> wanted = Optional.empty();
  private int lastFired = Rewind.NOTHING;

  StagePause(long stage, long epoch) {
    this.stage = stage;
    this.epoch = epoch;
  }

  void follow(Optional<Pause> latest) {
    wanted = latest.filter(pause -> pause.epoch() == epoch && pause.stages().contains(stage));
    lastFired = wanted.isPresent() ? lastFired : Rewind.NOTHING;
  }

  boolean isWanted() {
    return wanted.isPresent();
  }

  boolean hasBegun() {
    return lastFired != Rewind.NOTHING;
  }

  /** Takes a complete wave's answer, and the generation that the next wave will announce. */
  void observe(Wave wave, Map<Integer, Integer> saved, int nextGeneration) {
    wanted.ifPresent(pause -> {
      if (!hasBegun()) {
        lastFired = nextGeneration > wave.generation() ? wave.generation() : Rewind.NOTHING;
      } else if (wave.drained() >= lastFired
          && pause.partitions().stream()
              .allMatch(partition -> saved.getOrDefault(partition, lastFired) >= lastFired)) {
        pause.onDrained().accept(stage);
      }
    });
  }
}
