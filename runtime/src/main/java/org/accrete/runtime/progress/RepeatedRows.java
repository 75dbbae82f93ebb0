package org.accrete.runtime.progress;

import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.plan.Store;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.progress.WaveReport.Workload;
import org.accrete.runtime.recovery.StandingTotal;

/**
 * Keeps a stage's quota from counting a row again when a rewind has it sent again. A store that
 * only collects its rows, or has spilled them, holds both copies until it is sealed.
 *
 * <p>So the rows that came to such stores after a rewind's point are left out, and their repeats
 * count in their place. Every node follows the leader's count by the waves, so a new leader has it
 * too. Amounts are the most bytes that the rows could take.
 */
final class RepeatedRows {
  /** Beside its columns, for a row's stamp and its place in a hash table. */
  private static final int EXTRA_WORDS = 2;

  private final StandingTotal counted = new StandingTotal();
  private int rewindsUndergone = 1;
  private long found;
  private long leftOut;

  /** Every partition has said what it holds before the epoch's rewind. */
  void recovering(List<Store> stores, Workload workload) {
    found = held(stores, workload);
    leftOut = Math.max(0, found - counted.standing());
  }

  /** Every partition has answered a wave of this generation. */
  void running(int generation, List<Store> stores, Workload workload) {
    counted.add(generation, Math.max(0, held(stores, workload) - leftOut - counted.standing()));
  }

  /** What the next wave tells the nodes. */
  long counted() {
    return counted.standing();
  }

  /** Takes the leader's count, once this node knows of the rewind that began the wave's epoch. */
  void follow(WaveMessage.Wave wave, List<Rewind> rewinds) {
    if (wave.phase() == StageProgress.Phase.RUNNING
        && rewinds.getLast().epoch() == wave.id().epoch()) {
      rewind(rewinds);
      counted.add(wave.generation(), Math.max(0, wave.collectedBytes() - counted.standing()));
    }
  }

  void undergo(List<Rewind> rewinds) {
    rewind(rewinds);
    leftOut = Math.max(0, found - counted.standing());
  }

  private void rewind(List<Rewind> rewinds) {
    for (; rewindsUndergone < rewinds.size(); rewindsUndergone++) {
      counted.rewind(rewinds.get(rewindsUndergone).point());
    }
  }

  /** The stage's bytes that count towards its quota. */
  long chargedBytes(List<Store> stores, Workload workload) {
    double share = (double) leftOut / (double) Math.max(1, held(stores, workload));
    return workload.memoryBytes()
        - Math.min(leftOut, (long) (share * (double) workload.memoryBytes()));
  }

  private static long held(List<Store> stores, Workload workload) {
    List<Long> rows = workload.rowsByStore();
    return IntStream.range(0, rows.size())
        .filter(at -> workload.hasSpilled() || stores.get(at).merge() == Store.Merge.COLLECT)
        .mapToLong(at -> rows.get(at) * (stores.get(at).types().size() + EXTRA_WORDS) * Long.BYTES)
        .sum();
  }
}
