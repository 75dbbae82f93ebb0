package org.accrete.control.state;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.HistoryPosition;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.StoredCodec;

/**
 * A coordinator's copy of the replicated state.
 *
 * <p>A change applies only to the very version that it was decided on. So a repeated entry, or one
 * from a leader that was deposed without knowing, changes nothing, and every decision that takes
 * effect was made knowing all those before it.
 */
public final class CommittedState implements Consensus.StateMachine {
  private record Lineage(ClusterHistory history, long version) {}

  private final LongSupplier nanos;

  /** Those that have come of the next change. It takes effect with its last. */
  private final List<LogEntry.Piece> pieces = new ArrayList<>();

  private Catalogue catalogue = new Catalogue();
  private long version;
  private long author;
  private ClusterTime time = ClusterTime.ORIGIN;
  private long changedAt;
  private volatile Lineage lineage = new Lineage(ClusterHistory.NONE, 0);

  public CommittedState(LongSupplier nanos) {
    this.nanos = nanos;
    this.changedAt = nanos.getAsLong();
  }

  @Override
  public void apply(byte[] entry) {
    LogEntry logEntry = StoredCodec.decode(LogEntry.class, entry);
    synchronized (this) {
      if (logEntry.version() != version + 1) {
        return;
      } else if (logEntry.pieces().isEmpty()) {
        accept(logEntry);
      } else {
        logEntry.pieces().forEach(this::collect);
      }
    }
  }

  @Override
  public void snapshot(OutputStream out) throws IOException {
    StoredCodec.write(LogEntry.class, asLogEntry(), out);
  }

  @Override
  public void restore(InputStream snapshot) throws IOException {
    LogEntry whole = StoredCodec.read(LogEntry.class, snapshot);
    synchronized (this) {
      catalogue = new Catalogue();
      accept(whole);
      pieces.addAll(whole.pieces());
    }
  }

  @Override
  public synchronized void clear() {
    catalogue = new Catalogue();
    accept(new LogEntry(0, 0, ClusterTime.ORIGIN, catalogue.everything()));
  }

  @Override
  public HistoryPosition position() {
    Lineage own = lineage;
    return own.history().at(own.version());
  }

  @Override
  public boolean contradicts(HistoryPosition other) {
    Lineage own = lineage;
    return other.cluster() == own.history().cluster()
        && other.version() <= own.version()
        && own.history().terms().reversed().stream()
            .filter(term -> term.firstVersion() <= other.version())
            .limit(1)
            .anyMatch(term -> term.id() != other.term());
  }

  /** The change that makes the present state out of nothing. */
  public synchronized LogEntry asLogEntry() {
    return new LogEntry(version, author, time, catalogue.everything(), List.copyOf(pieces));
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
    return nanos.getAsLong() - changedAt;
  }

  private void collect(LogEntry.Piece piece) {
    boolean isSameChange = !pieces.isEmpty() && pieces.getFirst().author() == piece.author();
    if (!isSameChange && piece.index() == 0) {
      pieces.clear();
    } else if (!isSameChange || piece.index() != pieces.size()) {
      return;
    }
    pieces.add(piece);
    if (pieces.size() == piece.count()) {
      accept(LogEntry.join(pieces));
    }
  }

  private void accept(LogEntry logEntry) {
    pieces.clear();
    catalogue.apply(logEntry.edits());
    version = logEntry.version();
    author = logEntry.author();
    time = logEntry.time();
    changedAt = nanos.getAsLong();
    lineage = new Lineage(catalogue.history(), version);
  }
}
