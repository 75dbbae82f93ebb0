package org.accrete.control.data;

import java.util.HashMap;
import java.util.Map;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LoadedBlock;
import org.accrete.control.state.StagedRecipe;
import org.accrete.core.query.FairShare;
import org.accrete.core.table.Statistics;

/**
 * Bounds what data sets and open loads put into the catalogue, and shares that between analysts. So
 * it bounds the number of relations, of appends and of blocks alike. Samples shrink long before
 * anything is refused.
 */
final class DatasetBudget {
  /** Every node is sent the names of all parts. */
  private static final long MOST_BYTES = 128 << 20;

  private static final long LEAST_SAMPLE_BYTES = 4 << 10;
  private static final long RECOUNT_MILLIS = 1_000;

  private final WorkingState workingState;
  private final Catalogue state;
  private final Map<String, Long> bytesByAnalyst = new HashMap<>();

  /** The part of that which is in open loads, and will mostly be freed when they end. */
  private final Map<String, Long> openByAnalyst = new HashMap<>();

  private long recountAtMillis;

  DatasetBudget(WorkingState workingState) {
    this.workingState = workingState;
    this.state = workingState.state();
  }

  /** Refuses for good if the analyst has used their share. Others' open loads are left out. */
  void checkShare(String analyst) {
    if (workingState.millis() >= recountAtMillis) {
      recount();
    }
    long othersOpen = sum(openByAnalyst) - openByAnalyst.getOrDefault(analyst, 0L);
    if (!FairShare.allows(held(analyst), total() - othersOpen, capacityBytes())) {
      throw Refusal.failed(
          ("your data sets and open loads take %d MiB of the catalogue, which is your share; drop"
                  + " some, load in fewer and larger blocks, or give the nodes more --memory")
              .formatted(held(analyst) >> 20));
    }
  }

  /** Also has a load wait while all open loads together overdraw the capacity by half. */
  void checkRoomToLoad(String analyst) {
    checkShare(analyst);
    if (!FairShare.allows(held(analyst), total(), capacityBytes() * 3 / 2)) {
      throw Refusal.unavailable("other analysts' open loads fill the catalogue; try again");
    }
  }

  void charge(String analyst, long bytes) {
    bytesByAnalyst.merge(analyst, bytes, Long::sum);
  }

  void chargeOpen(String analyst, long bytes) {
    charge(analyst, bytes);
    openByAnalyst.merge(analyst, bytes, Long::sum);
  }

  /** Something has been dropped. */
  void recountSoon() {
    recountAtMillis = 0;
  }

  /**
   * What the sample of a table that is added to a relation may take. The relation's sample draws on
   * each table in proportion to its rows, so the 900th append needs very few.
   */
  long tableSampleBytes(String analyst, long tableRows, long relationRows) {
    double proportional = 2.0 * Statistics.SAMPLE_BYTES * tableRows / Math.max(1, relationRows);
    return Math.max(LEAST_SAMPLE_BYTES, Math.min(affordableBytes(analyst), (long) proportional));
  }

  /** What the sample of one block of an open load may take. */
  long blockSampleBytes(String analyst) {
    return Math.max(LEAST_SAMPLE_BYTES / 4, affordableBytes(analyst));
  }

  /** Samples stay within a third of the capacity, and one analyst's within half of that. */
  private long affordableBytes(String analyst) {
    return (capacityBytes() / 3 - total() - held(analyst)) / 8;
  }

  private void recount() {
    recountAtMillis = workingState.millis() + RECOUNT_MILLIS;
    bytesByAnalyst.clear();
    openByAnalyst.clear();
    for (DatasetEntry dataset : state.all(DatasetEntry.class)) {
      charge(
          dataset.owner(),
          state.bytesOf(dataset)
              + dataset.tables().stream().mapToLong(state::tableBytes).sum()
              + dataset.recipes().stream().mapToLong(state::recipeBytes).sum());
    }
    for (LoadEntry load : state.all(LoadEntry.class)) {
      chargeOpen(
          load.caller().analyst(),
          (load.phase() == LoadEntry.Phase.COMMITTED ? 0 : state.bytesOf(load))
              + load.tables().stream().mapToLong(table -> bytesOf(load, table)).sum()
              + state.all(StagedRecipe.class, load.id()).stream().mapToLong(state::bytesOf).sum());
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
    return sum(bytesByAnalyst);
  }

  private static long sum(Map<String, Long> bytes) {
    return bytes.values().stream().mapToLong(Long::longValue).sum();
  }
}
