package org.accrete.control.tree;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEntry;

/**
 * A node's copy of the shared state. It only ever holds a committed version, and only moves to
 * later ones, whichever leader or parent they come from. It ignores any state whose {@link
 * ClusterHistory} does not include the last one that this node acted on, also before it started.
 */
public final class SharedStateCopy {
  private static final int UPDATES_KEPT = 64;

  /** An update may hold the facts of a stage that has long ended. */
  private static final long KEPT_BYTES = 4 << 20;

  private final NavigableMap<Long, ControlMessage.Update> early = new TreeMap<>();
  private final Deque<ControlMessage.Update> recent = new ArrayDeque<>();
  private Catalogue state = new Catalogue();
  private long recentBytes;
  private long version;
  private long firstVersion;
  private HistoryPosition position;

  /** Starts empty, on a folder that is at this position. */
  public SharedStateCopy(HistoryPosition position) {
    this.position = position;
    firstVersion = position.version();
  }

  /** The version of the folder at the start, or if that was empty, the first that was applied. */
  public long firstVersion() {
    return firstVersion;
  }

  /** The latest version that this node has acted on, in this process or an earlier one. */
  public HistoryPosition position() {
    return position;
  }

  public Catalogue state() {
    return state;
  }

  public long version() {
    return version;
  }

  /** Applies the update, or keeps it until those before it come. Returns those that it applied. */
  List<ControlMessage.Update> accept(ControlMessage.Update update) {
    List<ControlMessage.Update> applied = new ArrayList<>();
    if (update.to() <= version || update.to() < position.version()) {
      return applied;
    }
    if (update.from() == ControlMessage.Update.ANY) {
      Catalogue offered = new Catalogue();
      offered.apply(update.edits());
      if (!offered.history().includes(position)) {
        return applied;
      }
      state = new Catalogue();
      recent.clear();
      recentBytes = 0;
      apply(update, applied);
    } else {
      early.put(update.from(), update);
    }
    // A term's first update replaces everything, so the others follow one of their own term.
    for (var next = early.remove(version);
        next != null && next.term() == position.term();
        next = early.remove(version)) {
      apply(next, applied);
      recent.addLast(next);
      recentBytes += heapBytes(next);
    }
    early.headMap(version).clear();
    while (early.size() > UPDATES_KEPT) {
      early.pollLastEntry();
    }
    while (recent.size() > UPDATES_KEPT || recentBytes > KEPT_BYTES) {
      recentBytes -= heapBytes(recent.removeFirst());
    }
    return applied;
  }

  /** What brings a copy of an earlier version up to this one. */
  List<ControlMessage.Update> since(long earlier) {
    List<ControlMessage.Update> missed =
        recent.stream().dropWhile(u -> u.from() != earlier).toList();
    return missed.isEmpty()
        ? List.of(
            new ControlMessage.Update(
                position.term(), ControlMessage.Update.ANY, version, state.everything()))
        : missed;
  }

  private static long heapBytes(ControlMessage.Update update) {
    return update.edits().puts().stream().mapToLong(CatalogueEntry::heapBytes).sum();
  }

  private void apply(ControlMessage.Update update, List<ControlMessage.Update> applied) {
    state.apply(update.edits());
    version = update.to();
    if (!position.hasCluster()) {
      firstVersion = version;
    }
    position = state.history().at(version);
    applied.add(update);
  }
}
