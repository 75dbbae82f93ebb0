package org.accrete.verification.simulator;

import java.util.ArrayList;
import java.util.List;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CommittedState;

/** The state that a log leads to. Drills ask for it often, so each entry is decoded only once. */
final class LogReader {
  private final List<byte[]> applied = new ArrayList<>();
  private CommittedState state = new CommittedState(() -> 0);
  private Catalogue latest = new Catalogue();

  /** The result stays as it is when the log grows, or is replaced. */
  Catalogue read(List<byte[]> log) {
    if (log.equals(applied)) {
      return latest;
    }
    if (log.size() < applied.size() || !log.subList(0, applied.size()).equals(applied)) {
      applied.clear();
      state = new CommittedState(() -> 0);
    }
    for (byte[] entry : log.subList(applied.size(), log.size())) {
      state.apply(entry);
      applied.add(entry);
    }
    latest = new Catalogue();
    latest.apply(state.asLogEntry().edits());
    return latest;
  }
}
