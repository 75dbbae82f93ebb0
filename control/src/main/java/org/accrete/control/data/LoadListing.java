package org.accrete.control.data;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadPhase;
import org.accrete.control.api.LoadStatus;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.message.Page;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LoadHistory;
import org.accrete.core.time.Activity;
import org.accrete.core.time.Phase;
import org.accrete.core.time.WorkPhases;

/**
 * Tells anyone how loads are doing. Watching a load is no sign of its client, so it does not keep
 * an abandoned one from expiring.
 */
public final class LoadListing {
  private static final int MOST_COMMITTED = 50;

  private final WorkingState workingState;
  private final Catalogue state;
  private final LoadRegistry registry;
  private final LoadHistories histories;
  private final LoadBlocks blocks;
  private final LoadClustering clustering;
  private final LoadUsage usage;

  /** Only its client knows how much of a load is stored. It tells a new leader within seconds. */
  private final Map<Long, Double> stored = new HashMap<>();

  LoadListing(
      WorkingState workingState,
      LoadRegistry registry,
      LoadHistories histories,
      LoadBlocks blocks,
      LoadClustering clustering,
      LoadUsage usage) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.registry = registry;
    this.histories = histories;
    this.blocks = blocks;
    this.clustering = clustering;
    this.usage = usage;
  }

  /** The running loads and the latest committed ones, oldest first. */
  public LeaderReply list(LeaderRequest.ListLoads request) {
    List<LoadEntry> loads =
        state.all(LoadEntry.class).stream()
            .filter(load -> request.dataset().map(load.request().dataset()::equals).orElse(true))
            .toList();
    Stream<LoadEntry> committed =
        loads.stream()
            .filter(LoadListing::isCommitted)
            .sorted(Comparator.comparingLong(this::committedAtMillis).reversed())
            .limit(MOST_COMMITTED);
    Page<LoadStatus> page =
        Page.of(
            Stream.concat(committed, loads.stream().filter(load -> !isCommitted(load)))
                .filter(load -> load.id() > request.after())
                .sorted(Comparator.comparingLong(LoadEntry::id))
                .map(this::status),
            request.mostBytes());
    return new LeaderReply.Loads(page.items(), page.nextBytes());
  }

  public LoadStatus status(Caller caller, long id) {
    if (id >= state.counters().nextTable()) {
      throw Refusal.notFound("there is no load " + id + "; see accrete loads");
    }
    return status(registry.watched(caller, id));
  }

  /** Reports may overtake each other, so the highest counts. */
  public void noteStored(LeaderRequest.NoteStored request) {
    if (!(request.done() >= 0 && request.done() <= 1)) {
      throw Refusal.badRequest("a load's progress must be a number from 0 to 1");
    }
    stored.merge(registry.owned(request.caller(), request.load()).id(), request.done(), Math::max);
  }

  void forget(LoadEntry load) {
    stored.remove(load.id());
  }

  LoadStatus status(LoadEntry load) {
    LoadHistory history = histories.of(load);
    LoadPhase phase = histories.phaseOf(load);
    return new LoadStatus(
        load.id(),
        load.request().dataset(),
        load.caller().analyst(),
        phase,
        switch (phase) {
          case STORING -> Optional.ofNullable(stored.get(load.id()));
          case CLUSTERING -> Optional.of(clustering.done(load));
          case COPYING, COMMITTED -> Optional.empty();
        },
        isCommitted(load) ? Optional.empty() : whyHeldUp(load),
        switch (phase) {
          case STORING -> blocks.rows(load);
          case CLUSTERING, COPYING -> state.rows(load.tables());
          case COMMITTED -> history.rows();
        },
        timesOf(history),
        history.recoveries(),
        history.remadeBlocks(),
        !load.isCounted(),
        usage.resources(load));
  }

  private Optional<String> whyHeldUp(LoadEntry load) {
    long idleMillis = registry.idleMillis(load.id());
    if (idleMillis > LoadManager.SILENCE_MILLIS) {
      return Optional.of(
          "its client has been silent for %d min, and after 15 the load is given up"
              .formatted(idleMillis / 60_000));
    } else if (clustering.awaitsRewrite(load)) {
      return Optional.of("a relation that has lost rows in a refresh must first be rewritten");
    }
    int lost = clustering.lostBlocks(load);
    return Optional.of("it waits for lost blocks to be made again: " + lost).filter(_ -> lost > 0);
  }

  private WorkPhases timesOf(LoadHistory history) {
    long ageMillis = history.ageAt(workingState.millis());
    List<Phase> phases = new ArrayList<>();
    LoadHistory.Turn last = new LoadHistory.Turn(LoadPhase.STORING, 0);
    for (LoadHistory.Turn next : history.turns()) {
      phaseFrom(last, next.atMillis()).ifPresent(phases::add);
      last = next;
    }
    phaseFrom(last, ageMillis).ifPresent(phases::add);
    return WorkPhases.of(ageMillis, phases);
  }

  private static Optional<Phase> phaseFrom(LoadHistory.Turn turn, long untilMillis) {
    long from = turn.atMillis();
    long to = Math.max(from, untilMillis);
    return switch (turn.phase()) {
      case STORING ->
          Optional.of(new Phase("storing blocks", from, to, Activity.WAITING_FOR_INPUT));
      case CLUSTERING -> Optional.of(new Phase("clustering", from, to));
      case COPYING -> Optional.of(new Phase("copying", from, to, Activity.WAITING_FOR_COPY));
      case COMMITTED -> Optional.empty();
    };
  }

  private long committedAtMillis(LoadEntry load) {
    return state
        .find(LoadHistory.class, load.id())
        .map(history -> history.beganMillis() + history.turns().getLast().atMillis())
        .orElse(0L);
  }

  private static boolean isCommitted(LoadEntry load) {
    return load.phase() == LoadEntry.Phase.COMMITTED;
  }
}
