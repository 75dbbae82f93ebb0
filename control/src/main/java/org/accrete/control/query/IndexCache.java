package org.accrete.control.query;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Table;

/**
 * Evicts kept indexes and views, the least recently used first.
 *
 * <p>An unfinished query pins those that it has built or read, or it might build two in turn for
 * ever. When disks are very short it loses those that it has read and is not reading now, but each
 * only once.
 */
final class IndexCache {
  private final WorkingState workingState;
  private final Catalogue state;

  /** By name. A new leader knows only the order in which they were built. */
  private final Map<String, Long> usedAtMillis = new HashMap<>();

  /** What one query has done with the cache, by name. */
  static final class Pins {
    private final Set<String> built = new HashSet<>();
    private final Set<String> read = new HashSet<>();
    private final Set<String> evicted = new HashSet<>();

    /** A new leader does not know which of them it has yet to read. */
    void inherit(SealedWork work) {
      read.addAll(work.cached().keySet());
    }

    void clear() {
      built.clear();
      read.clear();
    }

    private boolean hold(String name, boolean evenIfRead) {
      return read.contains(name) ? evenIfRead || evicted.contains(name) : built.contains(name);
    }
  }

  IndexCache(WorkingState workingState) {
    this.workingState = workingState;
    this.state = workingState.state();
  }

  void markUsed(Set<Long> tables) {
    state.all(CachedIndex.class).stream()
        .filter(index -> tables.contains(index.table()))
        .forEach(index -> usedAtMillis.put(index.name(), workingState.millis()));
  }

  /** The query is starting this stage. */
  void use(ActiveQuery run, StagePlan plan) {
    Set<Long> inputs = Set.copyOf(Table.segmentsOf(plan.inputs()));
    List<CachedIndex> cached = state.all(CachedIndex.class);
    if (usedAtMillis.size() > 2 * cached.size()) {
      usedAtMillis.keySet().removeIf(name -> state.find(CachedIndex.class, name).isEmpty());
    }
    for (CachedIndex index : cached) {
      if (inputs.contains(index.table())) {
        run.space.pins.read.add(index.name());
        usedAtMillis.put(index.name(), workingState.millis());
      }
    }
    for (String name : StageLifecycle.keptNames(plan)) {
      run.space.pins.built.add(name);
      usedAtMillis.put(name, workingState.millis());
    }
  }

  /**
   * Evicts until so many bytes are freed or nothing more can go, and says how many are. Tables that
   * have left the cache, and that queries still hold, go too.
   *
   * @param urgent whether running queries lose what they have read before
   */
  long evict(long wantedBytes, boolean urgent, Collection<ActiveQuery> runs) {
    List<CachedIndex> candidates = new ArrayList<>(state.all(CachedIndex.class));
    runs.stream()
        .flatMap(run -> state.get(SealedWork.class, run.id()).cached().entrySet().stream())
        .filter(held -> !isCached(state, held.getKey(), held.getValue()))
        .map(held -> new CachedIndex(held.getKey(), held.getValue(), List.of(), false))
        .distinct()
        .forEach(candidates::add);
    return evict(
        candidates,
        wantedBytes,
        table -> state.bytesOnDisks(List.of(table)),
        "on the disks",
        urgent,
        runs);
  }

  /** Each has a sample on the coordinators' heaps, however little it takes on the disks. */
  void evictForCatalogue(Collection<ActiveQuery> runs) {
    long heldBytes =
        state.all(CachedIndex.class).stream()
            .mapToLong(index -> state.tableBytes(index.table()))
            .sum();
    long excessBytes = heldBytes - state.view().catalogueBytes() / 4;
    if (excessBytes > 0) {
      evict(
          state.all(CachedIndex.class),
          excessBytes,
          state::tableBytes,
          "in the catalogue",
          false,
          runs);
    }
  }

  private long evict(
      List<CachedIndex> tables,
      long wantedBytes,
      LongUnaryOperator bytesOfTable,
      String where,
      boolean urgent,
      Collection<ActiveQuery> runs) {
    Set<Long> inUse = new HashSet<>();
    state.all(RunningStage.class).forEach(stage -> inUse.addAll(stage.inputs()));
    List<CachedIndex> candidates = new ArrayList<>(tables);
    candidates.sort(
        Comparator.comparing((CachedIndex index) -> usedAtMillis.getOrDefault(index.name(), 0L))
            .thenComparingLong(CachedIndex::table));
    long freed = 0;
    for (CachedIndex index : candidates) {
      if (freed < wantedBytes && !inUse.contains(index.table()) && !isPinned(index, urgent, runs)) {
        long bytes = bytesOfTable.applyAsLong(index.table());
        freed += bytes;
        runs.stream()
            .filter(run -> run.space.pins.read.contains(index.name()))
            .forEach(run -> run.space.pins.evicted.add(index.name()));
        remove(index);
        workingState.logAfterCommit(
            "evicted %s (%d MiB) to make room %s".formatted(index.name(), bytes >> 20, where));
      }
    }
    return freed;
  }

  private void remove(CachedIndex index) {
    if (isCached(state, index.name(), index.table())) {
      workingState.remove(index);
    }
    for (SealedWork work : state.all(SealedWork.class)) {
      if (work.cached().containsValue(index.table())) {
        workingState.put(work.without((_, table) -> table == index.table()));
      }
    }
  }

  /** The query's own tables, and those that it still holds though they have left the cache. */
  static List<Long> tablesOutside(Catalogue state, ActiveQuery run) {
    SealedWork work = state.get(SealedWork.class, run.id());
    return work.without((name, table) -> isCached(state, name, table)).heldTables();
  }

  private static boolean isCached(Catalogue state, String name, long table) {
    return state.find(CachedIndex.class, name).filter(index -> index.table() == table).isPresent();
  }

  /** Between its stages, a query may be about to read any of them. */
  private boolean isPinned(CachedIndex index, boolean urgent, Collection<ActiveQuery> runs) {
    return runs.stream()
        .anyMatch(run ->
            run.space.pins.hold(
                index.name(), !urgent || state.find(RunningStage.class, run.id()).isEmpty()));
  }
}
