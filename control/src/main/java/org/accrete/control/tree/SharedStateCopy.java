package org.accrete.control.tree;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.state.Catalogue;

/**
 * A node's copy of the shared state. It only ever holds a committed version, and only moves to
 * later ones, whichever leader or relay they come from.
 */
public final class SharedStateCopy {
  private static final int UPDATES_KEPT = 64;

  private final NavigableMap<Long, ControlMessage.Update> early = new TreeMap<>();
  private final Deque<ControlMessage.Update> recent = new ArrayDeque<>();
  private Catalogue state = new Catalogue();
  private long version;

  public Catalogue state() {
    return state;
  }

  public long version() {
    return version;
  }

  /** Applies the update, or keeps it until those before it come. Returns those that it applied. */
  List<ControlMessage.Update> accept(ControlMessage.Update update) {
    List<ControlMessage.Update> applied = new ArrayList<>();
    if (update.to() <= version) {
      return applied;
    }
    if (update.from() == ControlMessage.Update.ANY) {
      state = new Catalogue();
      recent.clear();
      apply(update, applied);
    } else {
      early.put(update.from(), update);
    }
    for (var next = early.remove(version); next != null; next = early.remove(version)) {
      apply(next, applied);
      recent.addLast(next);
    }
    early.headMap(version).clear();
    while (early.size() > UPDATES_KEPT) {
      early.pollLastEntry();
    }
    while (recent.size() > UPDATES_KEPT) {
      recent.removeFirst();
    }
    return applied;
  }

  /** What brings a copy of an earlier version up to this one. */
  List<ControlMessage.Update> since(long earlier) {
    List<ControlMessage.Update> missed =
        recent.stream().dropWhile(u -> u.from() != earlier).toList();
    return missed.isEmpty()
        ? List.of(new ControlMessage.Update(ControlMessage.Update.ANY, version, state.everything()))
        : missed;
  }

  private void apply(ControlMessage.Update update, List<ControlMessage.Update> applied) {
    state.apply(update.edits());
    version = update.to();
    applied.add(update);
  }
}
