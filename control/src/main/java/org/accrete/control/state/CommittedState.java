package org.accrete.control.state;

import java.util.Optional;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.HistoryPosition;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.wire.StoredCodec;

/**
 * A coordinator's copy of the replicated state.
 *
 * <p>A change applies only to the very version that it was decided on. So a repeated entry, or one
 * from a leader that was deposed without knowing, changes nothing, and every decision that takes
 * effect was made knowing all those before it.
 */
public final class CommittedState implements Consensus.StateMachine {
  private final Scheduler clock;
  private Catalogue catalogue = new Catalogue();
  private long version;
  private long author;
  private ClusterTime time = ClusterTime.ORIGIN;
  private long changedAt;

  public CommittedState(Scheduler clock) {
    this.clock = clock;
    this.changedAt = clock.nanos();
  }

  @Override
  public void apply(byte[] entry) {
    LogEntry logEntry = StoredCodec.decode(LogEntry.class, entry);
    synchronized (this) {
      if (logEntry.version() == version + 1) {
        accept(logEntry);
      }
    }
  }

  @Override
  public byte[] snapshot() {
    return StoredCodec.encode(LogEntry.class, asLogEntry());
  }

  @Override
  public void restore(byte[] snapshot) {
    LogEntry whole = StoredCodec.decode(LogEntry.class, snapshot);
    synchronized (this) {
      catalogue = new Catalogue();
      accept(whole);
    }
  }

  /** The change that makes the present state out of nothing. */
  public synchronized LogEntry asLogEntry() {
    return new LogEntry(version, author, time, catalogue.everything());
  }

  /** Why a node whose folder is at this position may not lead from this state, if that is so. */
  public synchronized Optional<String> reasonNotToLead(NodeId node, HistoryPosition position) {
    ClusterHistory history = catalogue.history();
    ClusterHistory.Term next = new ClusterHistory.Term(0, version + 1);
    return (version == 0 ? history : history.with(next, "")).reasonNotToLead(node, position);
  }

  /** Whether this change is the last that took effect. */
  public synchronized boolean isAt(long version, long author) {
    return this.version == version && this.author == author;
  }

  public synchronized long heapBytes() {
    return catalogue.heapBytes();
  }

  /** How long ago the last change was applied here. */
  public synchronized long idleNanos() {
    return clock.nanos() - changedAt;
  }

  private void accept(LogEntry logEntry) {
    catalogue.apply(logEntry.edits());
    version = logEntry.version();
    author = logEntry.author();
    time = logEntry.time();
    changedAt = clock.nanos();
  }
}
