package org.accrete.runtime.recovery;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.CheckpointStorage.Stream;
import org.accrete.core.table.Part;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.recovery.CheckpointMessage.Chunk;
import org.accrete.runtime.state.Checkpointed;
import org.jspecify.annotations.Nullable;

/**
 * Streams one partition's changes to its backups: a checkpoint whenever the partition covers more.
 *
 * <p>Nothing depends on this for safety. It bounds how much a crash makes the cluster do again, so
 * when it falls behind, or a backup keeps refusing, it asks for firing to pause. A stream survives
 * a change of epoch.
 *
 * <pre>
 * NO_STREAM -> WRITING_ALL -> AWAITING_CONFIRMATION -> CONFIRMED -> WRITING_CHANGES
 *                   ^                  ^                   |               |
 *                   |                  +-------------------|---------------+
 *                   +--------------------------------------+
 *                    replaying the stream would take much longer than reading the state once
 * </pre>
 *
 * A new main backup or a refusal leads from any state back to {@code NO_STREAM}. A further backup
 * only prepares a handover. It needs a new stream too, but waits for {@code CONFIRMED}, so that the
 * main backup is never left with half of a checkpoint for its sake. A new stream costs the whole
 * partition's time to write, so one that is not awaited joins only a stream that begins anyway. For
 * {@link ColdCheckpoints} a stream is begun only while that is known to be cheap. {@link
 * FurtherBackups} that hold a checkpoint up are left behind.
 */
public final class CheckpointSender {
  private static final long RETRY_NANOS = 2_000_000_000L;
  private static final long MAX_LAG_NANOS = 10_000_000_000L;

  /** By then the leader would have made room on a disk that it knew to be full. */
  private static final long MAX_REFUSAL_NANOS = 180_000_000_000L;

  /** A full checkpoint that took no longer than this is recent enough for a handover. */
  private static final long QUICK_FULL_CHECKPOINT_NANOS = 2_000_000_000L;

  /** A checkpoint that cuts a run short comes no sooner after the last. */
  private static final long FLUSH_GAP_NANOS = 4_000_000_000L;

  /** A partition that was quick to save so recently cannot have grown by much. */
  private static final long STILL_QUICK_NANOS = 90_000_000_000L;

  private static final int MAX_STREAM_TO_STATE = 6;

  private enum State {
    /** The backups have nothing that could be added to. */
    NO_STREAM,
    /** A stream's first checkpoint, which holds the whole partition, is being written. */
    WRITING_ALL,
    /** A later one is being written, which holds what has changed. */
    WRITING_CHANGES,
    /** The checkpoint's last chunk has been sent. */
    AWAITING_CONFIRMATION,
    /** Every backup has the whole checkpoint. */
    CONFIRMED
  }

  private final Partition partition;
  private final int chunkBytes;
  private final ChunkWindow window;
  private final CheckpointGate gate;
  private final RunCopier copier;
  private final BiConsumer<NodeId, CheckpointMessage> post;
  private final ObsoleteRuns obsoleteRuns = new ObsoleteRuns();
  private final ColdCheckpoints cold = new ColdCheckpoints();

  private final FurtherBackups further;
  private State state = State.NO_STREAM;
  private long epoch;

  /** The main one first. Those that are not in the window wait for the next stream. */
  private List<NodeId> backups = List.of();

  private boolean furtherBackupsAreAwaited = true;
  private long quickToSaveUntilNanos;

  /** The present stream, or in {@code NO_STREAM} the last. */
  private Stream stream;

  private long streamBytes;
  private boolean streamIsForNewBackup;

  /** Present exactly while one is being written. */
  private @Nullable IncrementalCheckpoint checkpoint;

  private int checkpointCovers;
  private long checkpointStartNanos;
  private boolean checkpointIsRecent;
  private int confirmedCovers = Rewind.NOTHING;

  /** A fault took every backup, and their replacements have had only full checkpoints since. */
  private boolean replacesBackup;

  /** The first refusal since the last checkpoint that was confirmed. */
  private OptionalLong refusedNanos = OptionalLong.empty();

  /** The same, within this epoch. */
  private OptionalLong refusedInEpochNanos = OptionalLong.empty();

  private long lastRefusedNanos;

  public CheckpointSender(
      long stage,
      Partition partition,
      int chunkBytes,
      long nowNanos,
      BiConsumer<NodeId, CheckpointMessage> post,
      RunCopier copier) {
    this.copier = copier;
    quickToSaveUntilNanos = nowNanos;
    this.post = post;
    this.partition = partition;
    this.chunkBytes = chunkBytes;
    window = new ChunkWindow(post);
    gate = new CheckpointGate(nowNanos);
    further = new FurtherBackups(partition.number());
    stream = new Stream(stage, partition.number(), 0);
  }

  /** To be followed by {@link #setBackups}. */
  public void setColdReplicas(List<NodeId> placed, boolean afterFault, long nowNanos) {
    cold.follow(placed, afterFault, nowNanos);
  }

  public void setBackups(long currentEpoch, List<NodeId> placed, boolean afterFault) {
    if (!placed.containsAll(backups)) {
      forgetRefusals();
    } else if (currentEpoch != epoch) {
      refusedInEpochNanos = OptionalLong.empty();
    }
    epoch = currentEpoch;
    backups = placed;
    further.follow(placed);
    dropFormerReceivers();
    replacesBackup |= afterFault && Collections.disjoint(window.backups(), backups);
    if (state == State.NO_STREAM
        || backups.isEmpty()
        || !window.backups().contains(backups.getFirst())) {
      abandonStream();
    }
    noteConfirmation();
  }

  public void setFurtherBackupsAwaited(boolean awaited) {
    furtherBackupsAreAwaited = awaited;
  }

  public void receive(NodeId from, CheckpointMessage message, long nowNanos) {
    if (state == State.NO_STREAM
        || !message.stream().equals(stream)
        || !window.backups().contains(from)) {
      return;
    }
    if (!window.receive(from, message, nowNanos)) {
      if (further.contains(from)) {
        leaveBehind(from, nowNanos);
      } else if (backups.contains(from)) {
        refused(nowNanos);
      } else {
        giveUpColdReplica(nowNanos);
      }
    }
    noteConfirmation();
    if (state == State.CONFIRMED) {
      discardObsoleteRuns(nowNanos);
    }
  }

  private List<NodeId> receivers() {
    List<NodeId> all = new ArrayList<>(backups);
    all.removeAll(further.leftBehind());
    cold.receiver().ifPresent(all::add);
    return all;
  }

  private void dropFormerReceivers() {
    window.retainBackups(receivers());
    if (checkpoint != null) {
      checkpoint.runs().retainBackups(window.backups());
    }
  }

  private void leaveBehind(NodeId node, long nowNanos) {
    Optional<RunCopies> copies =
        checkpoint == null ? Optional.empty() : checkpoint.runs().release(node);
    further.leaveBehind(node, copies, nowNanos);
    dropFormerReceivers();
  }

  /** Firing would soon wait for copies that it can do without. */
  private void goOnWithoutLaggards(long nowNanos) {
    List<NodeId> awaited =
        checkpoint == null || window.isFull() ? window.awaited() : checkpoint.runs().awaited();
    long patienceNanos = Math.max(MAX_LAG_NANOS, nowNanos - checkpointStartNanos) / 2;
    further.laggards(awaited, patienceNanos, nowNanos).forEach(node -> leaveBehind(node, nowNanos));
    if (nowNanos - checkpointStartNanos > MAX_LAG_NANOS / 2) {
      giveUpColdReplica(nowNanos);
    }
    noteConfirmation();
  }

  private void giveUpColdReplica(long nowNanos) {
    cold.giveUp(nowNanos);
    dropFormerReceivers();
  }

  private void refused(long nowNanos) {
    giveUpColdReplica(nowNanos);
    abandonStream();
    postpone(nowNanos, RETRY_NANOS);
    lastRefusedNanos = nowNanos;
    refusedNanos = OptionalLong.of(refusedNanos.orElse(nowNanos));
    refusedInEpochNanos = OptionalLong.of(refusedInEpochNanos.orElse(nowNanos));
  }

  /** Begins no checkpoint for a while. */
  public void postpone(long nowNanos, long forNanos) {
    gate.postponeUntil(nowNanos + forNanos);
  }

  /** From now on it only adds to a checkpoint that the backups have already. */
  public void skipFullCheckpoints() {
    gate.allowOnlyChanges();
    if (state == State.WRITING_ALL) {
      abandonStream();
    }
  }

  /** Undoes {@link #skipFullCheckpoints}. */
  public void allowFullCheckpoints() {
    gate.allowFull();
  }

  /** Undoes {@link #postpone} and {@link #skipFullCheckpoints}. */
  public void resume(long nowNanos) {
    gate.resume(nowNanos);
  }

  /** Sends nothing until {@link #enable}, for a partition that is cheaper to recompute. */
  public void disable() {
    gate.setDisabled(true);
  }

  public void enable() {
    gate.setDisabled(false);
  }

  public boolean isDisabled() {
    return gate.isDisabled();
  }

  /** What the last checkpoint that reached the backups covers. */
  public int confirmedCovers() {
    return confirmedCovers;
  }

  /**
   * Whether a checkpoint has been under way or refused for so long that firing should wait for it.
   * It does not wait for a lost backup to be replaced, or a crash would cost more the more there is
   * to copy.
   */
  public boolean lags(long nowNanos) {
    return (!replacesBackup && isUnderWay() && nowNanos - checkpointStartNanos > MAX_LAG_NANOS)
        || keepsBeingRefused(refusedNanos, MAX_LAG_NANOS);
  }

  /** Whether it has been refused for so long that the leader must make room, or end the query. */
  public boolean lacksRoom() {
    return keepsBeingRefused(refusedInEpochNanos, MAX_REFUSAL_NANOS);
  }

  /** A sender that will not try again has nothing to wait for. */
  private boolean keepsBeingRefused(OptionalLong sinceNanos, long forNanos) {
    return lastRefusedNanos - sinceNanos.orElse(lastRefusedNanos) > forNanos
        && partition.covers() > Rewind.NOTHING
        && gate.allowsFullLater();
  }

  private void forgetRefusals() {
    refusedNanos = OptionalLong.empty();
    refusedInEpochNanos = OptionalLong.empty();
  }

  /** Whether the next step would save the whole partition, for a backup that has none of it. */
  public boolean needsFullCheckpoint(long nowNanos) {
    return (state == State.NO_STREAM || hasNewBackup(nowNanos)) && checkpointIsDue(true, nowNanos);
  }

  /** Whether a fault has taken its backups, so that another would now lose its progress. */
  public boolean isUnprotected() {
    return replacesBackup;
  }

  /** Whether a checkpoint has begun that has yet to read some of the stores. */
  public boolean isWritingSections() {
    return checkpoint != null && checkpoint.isWritingSections();
  }

  /** Whether some backup's checkpoint is older than it knows, so that no handover may begin. */
  public boolean hasStaleBackup() {
    return further.anyIsStale();
  }

  public boolean isWritingFullCheckpoint() {
    return state == State.WRITING_ALL;
  }

  /** The same, but not if that only shortens a stream. */
  public boolean isCopyingToNewBackup() {
    return isWritingFullCheckpoint() && streamIsForNewBackup;
  }

  /** Sends at most one new chunk, using {@code out} to build it, and says whether it did. */
  public boolean step(ByteSink out, long nowNanos) {
    cold.beginIfDue(nowNanos);
    if (needsFullCheckpoint(nowNanos) || (changesAreDue(nowNanos) && isStreamTooLong())) {
      streamIsForNewBackup = needsFullCheckpoint(nowNanos);
      beginStream();
      beginCheckpoint(State.WRITING_ALL, nowNanos);
    }
    return continueStream(out, nowNanos);
  }

  /** As {@link #step}, but begins no new stream. */
  public boolean continueStream(ByteSink out, long nowNanos) {
    window.checkSilence(nowNanos);
    further.readmitIfDue(nowNanos);
    if (isUnderWay()) {
      goOnWithoutLaggards(nowNanos);
    }
    if (changesAreDue(nowNanos)) {
      replacesBackup = false;
      beginCheckpoint(State.WRITING_CHANGES, nowNanos);
    }
    List<NodeId> refusers = checkpoint == null ? List.of() : checkpoint.runs().refusers();
    if (refusers.stream().allMatch(further::contains)) {
      refusers.forEach(node -> leaveBehind(node, nowNanos));
    } else {
      refused(nowNanos);
    }
    if (checkpoint == null || window.isFull() || !checkpoint.runs().awaited().isEmpty()) {
      return false;
    } else if (checkpoint.cutRuns()) {
      return true;
    }
    boolean closed = checkpoint.writeChunk(out, chunkBytes, List.copyOf(window.backups()), copier);
    if (out.size() == 0 && window.hasBegun()) {
      // A first chunk goes even if it is empty, so that a backup which drops runs has a stream to
      // refuse.
      return false;
    }
    if (closed) {
      obsoleteRuns.list(checkpoint.runs().parts());
    }
    Chunk.Effect effect = closed ? completeCheckpoint(nowNanos) : Chunk.Effect.NONE;
    streamBytes += out.size();
    window.add(stream, effect, out.take(), nowNanos);
    return true;
  }

  private boolean isUnderWay() {
    return state != State.NO_STREAM && state != State.CONFIRMED;
  }

  private boolean hasNewBackup(long nowNanos) {
    return state == State.CONFIRMED
        && ((furtherBackupsAreAwaited && !backups.stream().allMatch(this::isServedOrLeftBehind))
            || (nowNanos - quickToSaveUntilNanos < 0
                && !cold.receiver().stream().allMatch(window.backups()::contains)));
  }

  private boolean isServedOrLeftBehind(NodeId backup) {
    return window.backups().contains(backup) || further.leftBehind().contains(backup);
  }

  private boolean changesAreDue(long nowNanos) {
    return state == State.CONFIRMED
        && checkpointIsDue(false, nowNanos)
        && (nowNanos - checkpointStartNanos >= FLUSH_GAP_NANOS
            || partition.stores().stream().noneMatch(Checkpointed::needsFlushToSave));
  }

  private boolean checkpointIsDue(boolean isFull, long nowNanos) {
    int saved = isFull ? Rewind.NOTHING : checkpointCovers;
    return partition.covers() > saved && !backups.isEmpty() && gate.allows(isFull, nowNanos);
  }

  private boolean isStreamTooLong() {
    long allowance = MAX_STREAM_TO_STATE * partition.factBytes() + 64L * chunkBytes;
    return streamBytes > allowance || partition.hasOutlivedCheckpoint();
  }

  private void discardObsoleteRuns(long nowNanos) {
    obsoleteRuns.confirm(nowNanos);
    List<Part> runs = obsoleteRuns.take(nowNanos);
    if (!runs.isEmpty()) {
      CheckpointMessage obsolete = new CheckpointMessage.Obsolete(stream, runs);
      receivers().forEach(backup -> post.accept(backup, obsolete));
      further.leftBehind().forEach(backup -> post.accept(backup, obsolete));
    }
  }

  private void beginCheckpoint(State writing, long nowNanos) {
    state = writing;
    checkpoint = new IncrementalCheckpoint(partition);
    checkpointCovers = partition.covers();
    checkpointStartNanos = nowNanos;
    further.beginCheckpoint(nowNanos);
  }

  private void beginStream() {
    stream = stream.successorIn(epoch);
    streamBytes = 0;
    obsoleteRuns.beginStream();
    window.reset(receivers());
    partition.discardFiredRows();
    partition.checkpointed().forEach(Checkpointed::markAllDirty);
  }

  /** A full checkpoint may be long out of date when it closes. */
  private Chunk.Effect completeCheckpoint(long nowNanos) {
    long allowedNanos = state == State.WRITING_ALL ? QUICK_FULL_CHECKPOINT_NANOS : MAX_LAG_NANOS;
    checkpointIsRecent = nowNanos - checkpointStartNanos <= allowedNanos;
    if (state == State.WRITING_ALL) {
      quickToSaveUntilNanos = nowNanos + (checkpointIsRecent ? STILL_QUICK_NANOS : 0);
    }
    state = State.AWAITING_CONFIRMATION;
    checkpoint = null;
    return checkpointIsRecent ? Chunk.Effect.CATCHES_UP : Chunk.Effect.COMPLETES_CHECKPOINT;
  }

  private void noteConfirmation() {
    if (state == State.AWAITING_CONFIRMATION && window.isEmpty()) {
      state = State.CONFIRMED;
      confirmedCovers = checkpointCovers;
      further.caughtUp(checkpointIsRecent ? window.backups() : Set.of());
      forgetRefusals();
    }
  }

  private void abandonStream() {
    state = State.NO_STREAM;
    checkpoint = null;
    window.reset(receivers());
  }
}
