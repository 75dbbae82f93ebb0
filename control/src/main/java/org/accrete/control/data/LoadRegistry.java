package org.accrete.control.data;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.RequestReceipt;

/** Finds the load that a request names, or says why it is gone, and knows which lie idle. */
final class LoadRegistry {
  private static final long ABANDONED_AFTER_MILLIS = 15 * 60_000;

  private final WorkingState workingState;
  private final Catalogue state;
  private final Map<Long, Long> touchedAtMillis = new TreeMap<>();

  LoadRegistry(WorkingState workingState) {
    this.workingState = workingState;
    this.state = workingState.state();
    state
        .all(LoadEntry.class)
        .forEach(load -> touchedAtMillis.put(load.id(), workingState.millis()));
  }

  void add(LoadEntry load) {
    workingState.put(load);
    touchedAtMillis.put(load.id(), workingState.millis());
    workingState.attempts().onUndo(() -> touchedAtMillis.remove(load.id()));
  }

  void remove(LoadEntry load) {
    Long touched = touchedAtMillis.remove(load.id());
    workingState.attempts().onUndo(() -> touchedAtMillis.compute(load.id(), (_, _) -> touched));
    workingState.remove(load);
  }

  /** The load's later requests are refused for this reason. */
  void recordFailure(LoadEntry load, Refusal why) {
    workingState.put(
        RequestReceipt.refused(failureOf(load.caller(), load.id()), why, workingState.millis()));
  }

  /** A committed load stands for its commit's receipt, and is kept for as long as one. */
  List<LoadEntry> expired() {
    return touchedAtMillis.keySet().stream()
        .filter(id -> idleMillis(id) > ABANDONED_AFTER_MILLIS)
        .map(id -> state.get(LoadEntry.class, id))
        .filter(load ->
            load.phase() != LoadEntry.Phase.COMMITTED
                || idleMillis(load.id()) > RequestReceipt.KEPT_MILLIS)
        .toList();
  }

  LoadEntry owned(Caller caller, long id) {
    caller.mustOwn(watched(caller, id).caller().analyst(), "load " + id);
    return find(id);
  }

  /** Anyone's load, which stays as idle as it was. */
  LoadEntry watched(Caller caller, long id) {
    Optional<RequestReceipt.Reason> failure =
        state.find(RequestReceipt.class, failureOf(caller, id)).flatMap(RequestReceipt::refusal);
    if (failure.isPresent()) {
      throw failure.get().toRefusal();
    }
    return stored(id);
  }

  LoadEntry find(long id) {
    LoadEntry load = stored(id);
    touchedAtMillis.put(id, workingState.millis());
    return load;
  }

  private LoadEntry stored(long id) {
    return state
        .find(LoadEntry.class, id)
        .orElseThrow(() ->
            Refusal.notFound(
                "load "
                    + id
                    + " has failed, was aborted or left idle, or was committed over 30 minutes"
                    + " ago; start it again unless the data set has its rows"));
  }

  boolean isForgotten(Caller caller, long id) {
    return id < state.counters().nextTable()
        && state.find(LoadEntry.class, id).isEmpty()
        && state.find(RequestReceipt.class, failureOf(caller, id)).isEmpty();
  }

  /** Names the receipt that says why a load failed, for a client that did not hear it at once. */
  private static String failureOf(Caller owner, long load) {
    return RequestReceipt.name("failed-load", owner, Long.toString(load));
  }

  long idleMillis(long load) {
    return workingState.millis() - touchedAtMillis.getOrDefault(load, workingState.millis());
  }
}
