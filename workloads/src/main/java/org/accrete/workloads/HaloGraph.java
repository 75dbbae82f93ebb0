package org.accrete.workloads;

import java.util.List;
import org.accrete.core.rows.RowSource;

/**
 * The haloes of a {@link MergerHistory} as a deep, thin graph. Edges lead from each halo to its
 * progenitors, weighted by the snapshots between them, and to the satellites about to merge into
 * it. There is one component for each halo of the last snapshot.
 */
final class HaloGraph {
  static final double TRIAL_ROWS_PER_CELL = 0.5;

  private static final int SNAPSHOTS_AS_SATELLITE = 50;

  private final MergerHistory history;

  HaloGraph(GeneratorSpec spec) {
    // How long haloes live depends on how large they grow, so measure a first try.
    MergerHistory trial = new MergerHistory(spec, TRIAL_ROWS_PER_CELL);
    double edges = 0;
    for (int cell = 0; cell < trial.period(); cell++) {
      int life = trial.mergesAt(cell);
      edges += life + (life < trial.snapshots ? Math.min(life, SNAPSHOTS_AS_SATELLITE) : -1);
    }
    history = new MergerHistory(spec, 0.98 * edges / trial.period() / trial.snapshots);
  }

  List<RowSource> sources() {
    return List.of(
        history.bySnapshot(GraphRelations.EDGE, 2, this::edges),
        history.galaxies(GraphRelations.SOURCE));
  }

  private void edges(int snapshot, int fromCell, int toCell, GeneratedRelation.RowAppender rows) {
    if (snapshot == history.snapshots - 1) {
      return;
    }
    // A satellite's edge comes from the halo on its left.
    int left = Math.max(0, fromCell - 1);
    int[] now = history.haloes(snapshot, left, toCell);
    int[] next = history.haloes(snapshot + 1, left, toCell);
    int[] afterNext =
        snapshot + 2 < history.snapshots ? history.haloes(snapshot + 2, left, toCell) : next;
    for (int halo = fromCell; halo < toCell; halo++) {
      if (now[halo - left] != halo || history.lost(snapshot, halo)) {
        continue;
      }
      long id = history.id(snapshot, halo);
      if (history.lost(snapshot + 1, next[halo - left])) {
        rows.add(history.id(snapshot + 2, afterNext[halo - left]), id, 2);
      } else {
        rows.add(history.id(snapshot + 1, next[halo - left]), id, 1);
      }
      int merger = history.mergesAt(halo);
      if (merger < history.snapshots
          && merger - snapshot <= SNAPSHOTS_AS_SATELLITE
          && !history.lost(snapshot, now[halo - left - 1])) {
        rows.add(history.id(snapshot, now[halo - left - 1]), id, 1);
      }
    }
  }
}
