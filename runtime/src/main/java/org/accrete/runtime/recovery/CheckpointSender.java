package org.accrete.runtime.recovery;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.CheckpointStorage.Stream;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.recovery.CheckpointMessage.Chunk;
import org.accrete.runtime.state.Checkpointed;
import org.jspecify.annotations.Nullable;

/**
 * Streams one partition's changes to its backups: a checkpoint whenever the partition covers more.
 *
 * <p>Nothing depends on this for safety. It bounds how much a crash makes the cluster do again, so
 * when it falls behind it asks for firing to pause; but when a backup refuses, work goes on without
 * it. A stream survives a change of epoch. It starts afresh, with the whole state, for a new
 * backup, or when replaying it would take much longer than reading the state once.
 *
 * <p>A chunk is sent again only when its backup says that it is missing. Silence more often means a
 * slow link or disk, which more copies would choke.
 */
public final class CheckpointSender {
  private static final int WINDOW_PIECES = 4;
  private static final long REMINDER_NANOS = 1_000_000_000L;
  private static final long RETRY_NANOS = 2_000_000_000L;
  private static final long MAX_LAG_NANOS = 10_000_000_000L;
  private static final long QUICK_FIRST_CUT_NANOS = 2_000_000_000L;
  private static final int MAX_STREAM_TO_STATE = 6;
  private static final int STREAMS_PER_EPOCH_BITS = 24;

  private final long stage;
  private final Partition partition;
  private final int chunkBytes;
  private final BiConsumer<NodeId, CheckpointMessage> post;
  private final Map<NodeId, Integer> storedByBackup = new LinkedHashMap<>();
  private final Map<NodeId, Long> repeatedNanos = new HashMap<>();
  private final Deque<Chunk> unconfirmed = new ArrayDeque<>();
  private long epoch;
  private @Nullable Stream stream;
  private long lastStreamId;
  private long streamBytes;
  private int chunks;
  private @Nullable IncrementalCheckpoint checkpoint;

  private int checkpointsCompleted;
  private boolean replacesBackup;
  private boolean enabled = true;
  private boolean skipsFullCheckpoints;
  private int checkpointCovers;
  private int confirmedCovers = Rewind.NOTHING;
  private int checkpointedEverywhere = Rewind.NOTHING;
  private long checkpointStartNanos;
  private long remindNanos;
  private long retryNanos;

  public CheckpointSender(
      long stage,
      Partition partition,
      int chunkBytes,
      long nowNanos,
      BiConsumer<NodeId, CheckpointMessage> post) {
    this.stage = stage;
    this.partition = partition;
    this.chunkBytes = chunkBytes;
    this.post = post;
    retryNanos = nowNanos;
  }

  public void setBackups(long currentEpoch, List<NodeId> backups, boolean afterFault) {
    epoch = currentEpoch;
    storedByBackup.keySet().retainAll(backups);
    repeatedNanos.keySet().retainAll(backups);
    replacesBackup |= afterFault && storedByBackup.isEmpty();
    if (storedByBackup.size() < backups.size() || backups.isEmpty()) {
      abandon();
      backups.forEach(backup -> storedByBackup.put(backup, 0));
    }
    forgetConfirmed();
  }

  public void receive(NodeId from, CheckpointMessage message, long nowNanos) {
    if (!message.stream().equals(stream) || !storedByBackup.containsKey(from)) {
      return;
    }
    if (message instanceof CheckpointMessage.Stored stored) {
      storedByBackup.merge(from, stored.chunks(), Math::max);
      remindNanos = nowNanos + REMINDER_NANOS;
      forgetConfirmed();
    } else if (message instanceof CheckpointMessage.Missing missing) {
      storedByBackup.merge(from, missing.stored(), Math::max);
      forgetConfirmed();
      resend(from, missing.request(), nowNanos);
    } else {
      abandon();
      postpone(nowNanos, RETRY_NANOS);
    }
  }

  /**
   * Begins no checkpoint for a while, since the stage may well be sealed before one would be of
   * use.
   */
  public void postpone(long nowNanos, long forNanos) {
    if (nowNanos + forNanos - retryNanos > 0) {
      retryNanos = nowNanos + forNanos;
    }
  }

  /** Undoes {@link #postpone} and {@link #skipFullCheckpoints}. */
  public void resume(long nowNanos) {
    skipsFullCheckpoints = false;
    retryNanos = nowNanos;
  }

  /** What the last checkpoint that reached the backups covers. */
  public int confirmedCovers() {
    return confirmedCovers;
  }

  /**
   * No single crash can now rewind past this generation, so a new stream leaves out its history.
   */
  public void allHaveCheckpointed(int generation) {
    checkpointedEverywhere = Math.max(checkpointedEverywhere, generation);
  }

  /** Sends nothing until {@link #enable}, for a partition that is cheaper to recompute. */
  public void disable() {
    enabled = false;
  }

  public void enable() {
    enabled = true;
  }

  /** From now on it only adds to a checkpoint that the backups have already. */
  public void skipFullCheckpoints() {
    skipsFullCheckpoints = true;
    if (checkpointsCompleted == 0) {
      abandon();
    }
  }

  /**
   * Whether a checkpoint has been under way for so long that firing should wait for it. It does not
   * wait for a lost backup to be replaced, or a crash would cost more the more there is to copy.
   */
  public boolean lags(long nowNanos) {
    return !replacesBackup
        && (checkpoint != null || !unconfirmed.isEmpty())
        && nowNanos - checkpointStartNanos > MAX_LAG_NANOS;
  }

  /** Whether the next step would save the whole partition, for a backup that has none of it. */
  public boolean needsFullCheckpoint(long nowNanos) {
    return stream == null && checkpointIsDue(nowNanos);
  }

  /** Whether a stream's first checkpoint is being written. */
  public boolean isWritingFullCheckpoint() {
    return checkpoint != null && checkpointsCompleted == 0;
  }

  /** Sends at most one new chunk, using {@code out} to build it, and says whether it did. */
  public boolean step(ByteSink out, long nowNanos) {
    if (!unconfirmed.isEmpty() && nowNanos - remindNanos > 0) {
      remindNanos = nowNanos + REMINDER_NANOS;
      requestStatus(unconfirmed.getLast().stream(), nowNanos);
    }
    if (checkpoint == null && unconfirmed.isEmpty() && checkpointIsDue(nowNanos)) {
      beginCheckpoint(nowNanos);
    }
    if (checkpoint == null || stream == null || unconfirmed.size() == WINDOW_PIECES) {
      return false;
    }
    boolean closed = checkpoint.writeChunk(out, chunkBytes);
    Chunk.Effect effect = closed ? completeCheckpoint(nowNanos) : Chunk.Effect.NONE;
    streamBytes += out.size();
    remindNanos = nowNanos + REMINDER_NANOS;
    unconfirmed.add(new Chunk(stream, chunks++, 0, effect, out.take()));
    storedByBackup.keySet().forEach(backup -> send(backup, unconfirmed.getLast()));
    return true;
  }

  /**
   * A stream's first checkpoint holds the whole state, which may be long out of date when it
   * closes.
   */
  private Chunk.Effect completeCheckpoint(long nowNanos) {
    checkpoint = null;
    long allowedNanos = checkpointsCompleted++ == 0 ? QUICK_FIRST_CUT_NANOS : MAX_LAG_NANOS;
    boolean current = nowNanos - checkpointStartNanos <= allowedNanos;
    return current ? Chunk.Effect.CATCHES_UP : Chunk.Effect.COMPLETES_CHECKPOINT;
  }

  private boolean checkpointIsDue(long nowNanos) {
    if (!enabled || (stream == null && skipsFullCheckpoints)) {
      return false;
    }
    int saved = stream == null ? Rewind.NOTHING : checkpointCovers;
    return partition.covers() > saved && !storedByBackup.isEmpty() && nowNanos - retryNanos >= 0;
  }

  private void beginCheckpoint(long nowNanos) {
    long allowance = MAX_STREAM_TO_STATE * partition.factBytes() + 64L * chunkBytes;
    if (stream == null || streamBytes > allowance || partition.hasOutlivedCheckpoint()) {
      lastStreamId = Math.max(lastStreamId + 1, epoch << STREAMS_PER_EPOCH_BITS);
      stream = new Stream(stage, partition.number(), lastStreamId);
      streamBytes = 0;
      chunks = 0;
      checkpointsCompleted = 0;
      storedByBackup.replaceAll((_, _) -> 0);
      partition.discardFiredRows(checkpointedEverywhere);
      partition.checkpointed().forEach(Checkpointed::markAllDirty);
    }
    replacesBackup &= checkpointsCompleted == 0;
    checkpoint = new IncrementalCheckpoint(partition);

    checkpointCovers = partition.covers();
    checkpointStartNanos = nowNanos;
  }

  private void requestStatus(Stream current, long nowNanos) {
    storedByBackup.forEach((backup, stored) -> {
      if (stored < chunks) {
        post.accept(backup, new CheckpointMessage.StatusRequest(current, chunks, nowNanos));
      }
    });
  }

  /** A reminder from before the last repeat knows nothing of that repeat. */
  private void resend(NodeId backup, CheckpointMessage.StatusRequest request, long nowNanos) {
    Long last = repeatedNanos.get(backup);
    if (last == null || request.atNanos() - last > 0) {
      repeatedNanos.put(backup, nowNanos);
      unconfirmed.stream()
          .filter(chunk -> chunk.number() < request.sent())
          .forEach(chunk -> send(backup, chunk));
    }
  }

  private void send(NodeId backup, Chunk chunk) {
    int stored = storedByBackup.getOrDefault(backup, 0);
    if (chunk.number() >= stored) {
      post.accept(
          backup, new Chunk(chunk.stream(), chunk.number(), stored, chunk.effect(), chunk.bytes()));
    }
  }

  private void forgetConfirmed() {
    int confirmed = storedByBackup.values().stream().min(Integer::compare).orElse(chunks);
    unconfirmed.removeIf(chunk -> chunk.number() < confirmed);
    if (checkpointsCompleted > 0 && checkpoint == null && unconfirmed.isEmpty()) {
      confirmedCovers = checkpointCovers;
    }
  }

  private void abandon() {
    stream = null;
    checkpoint = null;
    checkpointsCompleted = 0;
    unconfirmed.clear();
  }
}
