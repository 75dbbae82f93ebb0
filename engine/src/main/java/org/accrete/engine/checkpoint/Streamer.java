package org.accrete.engine.checkpoint;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.accrete.base.columns.ByteSink;
import org.accrete.base.world.NodeId;
import org.accrete.engine.checkpoint.CheckpointMessage.Piece;
import org.accrete.engine.partition.Partition;
import org.accrete.engine.port.Checkpoints.Stream;
import org.accrete.engine.port.Rewind;
import org.accrete.engine.store.Checkpointed;
import org.jspecify.annotations.Nullable;

/**
 * Streams one partition's changes to its followers: a cut whenever the partition covers more.
 *
 * <p>Nothing depends on this for safety. It bounds how much a crash makes the cluster do again, so
 * when it falls behind it asks for firing to pause; but when a follower refuses, work goes on
 * without it. A stream survives a change of epoch. It starts afresh, with the whole state, for a
 * new follower, or when replaying it would take much longer than reading the state once.
 *
 * <p>A piece is sent again only when its follower says that it is missing. Silence more often means
 * a slow link or disk, which more copies would choke.
 */
public final class Streamer {
  private static final int WINDOW_PIECES = 4;
  private static final long REMINDER_NANOS = 1_000_000_000L;
  private static final long RETRY_NANOS = 2_000_000_000L;
  private static final long MAX_LAG_NANOS = 10_000_000_000L;
  private static final long QUICK_FIRST_CUT_NANOS = 2_000_000_000L;
  private static final int MAX_STREAM_TO_STATE = 6;
  private static final int STREAMS_PER_EPOCH_BITS = 24;

  private final long stage;
  private final Partition partition;
  private final int pieceBytes;
  private final BiConsumer<NodeId, CheckpointMessage> post;
  private final Map<NodeId, Integer> storedByFollower = new LinkedHashMap<>();
  private final Map<NodeId, Long> repeatedNanos = new HashMap<>();
  private final Deque<Piece> unconfirmed = new ArrayDeque<>();
  private long epoch;
  private @Nullable Stream stream;
  private long lastStreamId;
  private long streamBytes;
  private int pieces;
  private @Nullable Cut cut;

  private int cutsClosed;
  private boolean replacesBackup;
  private boolean forgoesWholeCopies;
  private int cutCovers;
  private long cutStartNanos;
  private long remindNanos;
  private long retryNanos;

  public Streamer(
      long stage,
      Partition partition,
      int pieceBytes,
      long nowNanos,
      BiConsumer<NodeId, CheckpointMessage> post) {
    this.stage = stage;
    this.partition = partition;
    this.pieceBytes = pieceBytes;
    this.post = post;
    retryNanos = nowNanos;
  }

  public void follow(long currentEpoch, List<NodeId> followers, boolean afterFault) {
    epoch = currentEpoch;
    storedByFollower.keySet().retainAll(followers);
    repeatedNanos.keySet().retainAll(followers);
    replacesBackup |= afterFault && storedByFollower.isEmpty();
    if (storedByFollower.size() < followers.size() || followers.isEmpty()) {
      abandon();
      followers.forEach(follower -> storedByFollower.put(follower, 0));
    }
    forgetConfirmed();
  }

  public void receive(NodeId from, CheckpointMessage message, long nowNanos) {
    if (!message.stream().equals(stream) || !storedByFollower.containsKey(from)) {
      return;
    }
    if (message instanceof CheckpointMessage.Stored stored) {
      storedByFollower.merge(from, stored.pieces(), Math::max);
      remindNanos = nowNanos + REMINDER_NANOS;
      forgetConfirmed();
    } else if (message instanceof CheckpointMessage.Missing missing) {
      storedByFollower.merge(from, missing.stored(), Math::max);
      forgetConfirmed();
      repeat(from, missing.reminder(), nowNanos);
    } else {
      abandon();
      holdOff(nowNanos, RETRY_NANOS);
    }
  }

  /** Begins no cut for a while, since the stage may well be sealed before one would be of use. */
  public void holdOff(long nowNanos, long forNanos) {
    if (nowNanos + forNanos - retryNanos > 0) {
      retryNanos = nowNanos + forNanos;
    }
  }

  /** From now on it only adds to a checkpoint that the followers have already. */
  public void forgoWholeCopies() {
    forgoesWholeCopies = true;
    if (cutsClosed == 0) {
      abandon();
    }
  }

  /**
   * Whether a cut has been under way for so long that firing should wait for it. It does not wait
   * for a lost backup to be replaced, or a crash would cost more the more there is to copy.
   */
  public boolean lags(long nowNanos) {
    return !replacesBackup
        && (cut != null || !unconfirmed.isEmpty())
        && nowNanos - cutStartNanos > MAX_LAG_NANOS;
  }

  /** Whether the next step would save the whole partition, for a follower that has none of it. */
  public boolean mustStartAfresh(long nowNanos) {
    return stream == null && cutIsDue(nowNanos);
  }

  /** Whether a stream's first cut is being written. */
  public boolean isSavingAll() {
    return cut != null && cutsClosed == 0;
  }

  /** Sends at most one new piece, using {@code out} to build it, and says whether it did. */
  public boolean step(ByteSink out, long nowNanos) {
    if (!unconfirmed.isEmpty() && nowNanos - remindNanos > 0) {
      remindNanos = nowNanos + REMINDER_NANOS;
      remind(unconfirmed.getLast().stream(), nowNanos);
    }
    if (cut == null && unconfirmed.isEmpty() && cutIsDue(nowNanos)) {
      beginCut(nowNanos);
    }
    if (cut == null || stream == null || unconfirmed.size() == WINDOW_PIECES) {
      return false;
    }
    boolean closed = cut.writePiece(out, pieceBytes);
    Piece.Effect effect = closed ? closeCut(nowNanos) : Piece.Effect.NONE;
    streamBytes += out.size();
    remindNanos = nowNanos + REMINDER_NANOS;
    unconfirmed.add(new Piece(stream, pieces++, 0, effect, out.take()));
    storedByFollower.keySet().forEach(follower -> send(follower, unconfirmed.getLast()));
    return true;
  }

  /** A stream's first cut holds the whole state, which may be long out of date when it closes. */
  private Piece.Effect closeCut(long nowNanos) {
    cut = null;
    long allowedNanos = cutsClosed++ == 0 ? QUICK_FIRST_CUT_NANOS : MAX_LAG_NANOS;
    boolean current = nowNanos - cutStartNanos <= allowedNanos;
    return current ? Piece.Effect.CATCHES_UP : Piece.Effect.CLOSES_CUT;
  }

  private boolean cutIsDue(long nowNanos) {
    if (stream == null && forgoesWholeCopies) {
      return false;
    }
    int saved = stream == null ? Rewind.NOTHING : cutCovers;
    return partition.covers() > saved && !storedByFollower.isEmpty() && nowNanos - retryNanos >= 0;
  }

  private void beginCut(long nowNanos) {
    long allowance = MAX_STREAM_TO_STATE * partition.factBytes() + 64L * pieceBytes;
    if (stream == null || streamBytes > allowance || partition.hasOutlivedCheckpoint()) {
      lastStreamId = Math.max(lastStreamId + 1, epoch << STREAMS_PER_EPOCH_BITS);
      stream = new Stream(stage, partition.number(), lastStreamId);
      streamBytes = 0;
      pieces = 0;
      cutsClosed = 0;
      storedByFollower.replaceAll((_, _) -> 0);
      partition.checkpointed().forEach(Checkpointed::forgetSaved);
    }
    replacesBackup &= cutsClosed == 0;
    cut = new Cut(partition);

    cutCovers = partition.covers();
    cutStartNanos = nowNanos;
  }

  private void remind(Stream current, long nowNanos) {
    storedByFollower.forEach((follower, stored) -> {
      if (stored < pieces) {
        post.accept(follower, new CheckpointMessage.Reminder(current, pieces, nowNanos));
      }
    });
  }

  /** A reminder from before the last repeat knows nothing of that repeat. */
  private void repeat(NodeId follower, CheckpointMessage.Reminder reminder, long nowNanos) {
    Long last = repeatedNanos.get(follower);
    if (last == null || reminder.atNanos() - last > 0) {
      repeatedNanos.put(follower, nowNanos);
      unconfirmed.stream()
          .filter(piece -> piece.number() < reminder.sent())
          .forEach(piece -> send(follower, piece));
    }
  }

  private void send(NodeId follower, Piece piece) {
    int stored = storedByFollower.getOrDefault(follower, 0);
    if (piece.number() >= stored) {
      post.accept(
          follower,
          new Piece(piece.stream(), piece.number(), stored, piece.effect(), piece.bytes()));
    }
  }

  private void forgetConfirmed() {
    int confirmed = storedByFollower.values().stream().min(Integer::compare).orElse(pieces);
    unconfirmed.removeIf(piece -> piece.number() < confirmed);
  }

  private void abandon() {
    stream = null;
    cut = null;
    cutsClosed = 0;
    unconfirmed.clear();
  }
}
