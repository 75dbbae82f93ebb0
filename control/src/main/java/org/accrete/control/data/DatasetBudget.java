package org.accrete.control.data;

import java.util.HashMap;
import java.util.Map;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LoadedBlock;
import org.accrete.core.query.FairShare;
import org.accrete.core.table.Statistics;

/**
 * Bounds what data sets and open loads put into the catalogue, and shares that between analysts. So
 * it bounds the number of relations, of appends and of blocks alike. Samples shrink long before
 * anything is refused.
 */
final class DatasetBudget {
  /** Every node is sent the names of all parts, in one frame. */
  private static final long MOST_BYTES = 128 << 20;

  private static final long LEAST_SAMPLE_BYTES = 4 << 10;
  private static final long RECOUNT_MILLIS = 1_000;

  private final WorkingState workingState;
  private final Catalogue state;
  private final Map<String, Long> bytesByAnalyst = new HashMap<>();
  private long recountAtMillis;

  DatasetBudget(WorkingState workingState) {
    this.workingState = workingState;
    this.state = workingState.state();
  }

  /** Refuses unless the analyst may add more. */
  void checkRoom(String analyst) {
    if (workingState.millis() >= recountAtMillis) {
      recount();
    }
    if (!FairShare.allows(held(analyst), total(), capacityBytes())) {
      throw Refusal.failed(
          ("your data sets and open loads take %d MiB of the catalogue, which is your share; drop"
                  + " some, load in fewer and larger blocks, or give the nodes more --memory")
              .formatted(held(analyst) >> 20));
    }
  }

  void charge(String analyst, long bytes) {
    bytesByAnalyst.merge(analyst, bytes, Long::sum);
  }

  /** Something has been dropped. */
  void recountSoon() {
    recountAtMillis = 0;
  }

  /**
   * What the sample of a table that is added to a relation may take. The relation's sample draws on
   * each table in proportion to its rows, so the 900th append needs very few.
   */
  long sampleBytes(String analyst, long tableRows, long relationRows) {
    double proportional = 2.0 * Statistics.SAMPLE_BYTES * tableRows / Math.max(1, relationRows);
    return Math.min(sampleBytes(analyst), Math.max(LEAST_SAMPLE_BYTES, (long) proportional));
  }

  /**
   * What the analyst's next sample may take, so that all of them stay within a quarter of the
   * capacity.
   */
  long sampleBytes(String analyst) {
    return Math.max(LEAST_SAMPLE_BYTES, (capacityBytes() / 4 - held(analyst)) / 8);
  }

  private void recount() {
    recountAtMillis = workingState.millis() + RECOUNT_MILLIS;
    bytesByAnalyst.clear();
    for (DatasetEntry dataset : state.all(DatasetEntry.class)) {
      charge(dataset.owner(), dataset.tables().stream().mapToLong(state::tableBytes).sum());
    }
    for (LoadEntry load : state.all(LoadEntry.class)) {
      charge(
          load.caller().analyst(),
          load.tables().stream().mapToLong(table -> bytesOf(load, table)).sum());
    }
  }

  private long bytesOf(LoadEntry load, long table) {
    return switch (load.phase()) {
      case OPEN ->
          state.all(LoadedBlock.class, table).stream().mapToLong(LoadedBlock::heapBytes).sum();
      case CLOSING -> state.tableBytes(table);
      case COMMITTED -> 0;
    };
  }

  private long capacityBytes() {
    return Math.min(MOST_BYTES, state.view().catalogueBytes() / 2);
  }

  private long held(String analyst) {
    return bytesByAnalyst.getOrDefault(analyst, 0L);
  }

  private long total() {
    return bytesByAnalyst.values().stream().mapToLong(Long::longValue).sum();
  }
}
