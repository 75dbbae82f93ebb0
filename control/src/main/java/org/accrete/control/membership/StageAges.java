package org.accrete.control.membership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.control.state.RunningStage;
import org.accrete.runtime.port.Rewind;

/**
 * How much work each running stage would lose if it began again. One that every partition has had
 * to begin again is young from then on. A new leader knows only when it first began. It also times
 * the stages' seals.
 */
final class StageAges {
  private record Restart(long epoch, long atMillis) {}

  private final Map<Long, Restart> restarts = new HashMap<>();
  private final Map<Long, Long> sealingSinceMillis = new HashMap<>();

  void observeSeals(List<Long> sealingStages, long nowMillis) {
    sealingSinceMillis.keySet().retainAll(sealingStages);
    sealingStages.forEach(id -> sealingSinceMillis.putIfAbsent(id, nowMillis));
  }

  long sealingMillis(RunningStage stage, long nowMillis) {
    return nowMillis - sealingSinceMillis.getOrDefault(stage.id(), nowMillis);
  }

  void observe(List<RunningStage> stages, long epoch, long nowMillis) {
    restarts.keySet().removeIf(id -> stages.stream().noneMatch(stage -> stage.id() == id));
    for (RunningStage stage : stages) {
      Rewind last = stage.rewinds().getLast();
      if (stage.rewinds().size() > 1 && last.epoch() == epoch && last.ahead() == Rewind.NOTHING) {
        restarts.merge(
            stage.id(),
            new Restart(epoch, nowMillis),
            (known, seen) -> known.epoch() == epoch ? known : seen);
      }
    }
  }

  long millis(RunningStage stage, long nowMillis) {
    Restart restart = restarts.get(stage.id());
    return nowMillis - (restart == null ? stage.startedAtMillis() : restart.atMillis());
  }
}
