package org.accrete.control.data;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.control.api.LoadPhase;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.pass.StagedBlocks;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.HeldBlocks;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LoadHistory;

/**
 * Keeps each load's {@link LoadHistory}. A phase is noted in the commit that begins it, so a new
 * leader has the same times, and a load without faults needs no commit for its history.
 */
final class LoadHistories {
  private static final long MILLIS_BETWEEN_LOOKS_AT_BLOCKS = 100;

  private final WorkingState workingState;
  private final Catalogue state;
  private final LoadClustering clustering;
  private final StagedBlocks staged;
  private long lookAtMillis;

  LoadHistories(WorkingState workingState, LoadClustering clustering, StagedBlocks staged) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.clustering = clustering;
    this.staged = staged;
  }

  /** A load of format 9 or earlier has none, and seems to have just begun. */
  LoadHistory of(LoadEntry load) {
    return state
        .find(LoadHistory.class, load.id())
        .orElseGet(() -> LoadHistory.begun(load, workingState.millis()));
  }

  LoadPhase phaseOf(LoadEntry load) {
    return switch (load.phase()) {
      case OPEN -> LoadPhase.STORING;
      case CLOSING -> clustering.isRunning(load) ? LoadPhase.CLUSTERING : LoadPhase.COPYING;
      case COMMITTED -> LoadPhase.COMMITTED;
    };
  }

  void step() {
    long now = workingState.millis();
    boolean looksAtBlocks = now >= lookAtMillis;
    lookAtMillis = looksAtBlocks ? now + MILLIS_BETWEEN_LOOKS_AT_BLOCKS : lookAtMillis;
    for (LoadEntry load : running()) {
      LoadHistory history = of(load).in(phaseOf(load), now);
      save(looksAtBlocks ? withBlocks(history, load) : history);
    }
  }

  void recordRecovery(String cause, long atMillis) {
    running().forEach(load -> save(of(load).after(cause, atMillis)));
  }

  /** Must be called while the load still has its blocks. */
  void commit(LoadEntry load) {
    save(
        withBlocks(of(load), load)
            .withRows(state.rows(load.tables()))
            .in(LoadPhase.COMMITTED, workingState.millis()));
  }

  void forget(LoadEntry load) {
    state.find(LoadHistory.class, load.id()).ifPresent(workingState::remove);
  }

  private LoadHistory withBlocks(LoadHistory history, LoadEntry load) {
    List<HeldBlocks> held =
        load.stagedTables().stream()
            .flatMap(table -> state.all(HeldBlocks.class, table).stream())
            .toList();
    LoadHistory next =
        history.withRemade(held.stream().mapToLong(each -> each.remade().size()).sum());
    for (HeldBlocks each : held) {
      if (lags(each)) {
        String cause = "node " + each.node() + " lagged, so its blocks were asked for again";
        next = next.has(cause) ? next : next.after(cause, workingState.millis());
      }
    }
    return next;
  }

  private boolean lags(HeldBlocks held) {
    Set<Integer> slow = staged.wanted(held.table()).slow();
    return !slow.isEmpty()
        && state.view().isLive(held.node())
        && Stream.of(held.blocks(), held.remade())
            .anyMatch(blocks -> !Collections.disjoint(slow, blocks));
  }

  private List<LoadEntry> running() {
    return state.all(LoadEntry.class).stream()
        .filter(load -> load.phase() != LoadEntry.Phase.COMMITTED)
        .toList();
  }

  private void save(LoadHistory history) {
    if (!state.find(LoadHistory.class, history.load()).equals(Optional.of(history))) {
      workingState.put(history);
    }
  }
}
