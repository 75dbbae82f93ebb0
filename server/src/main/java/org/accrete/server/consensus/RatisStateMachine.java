package org.accrete.server.consensus;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Ratis's state machine: hands committed entries on, and keeps checksummed snapshots. */
final class RatisStateMachine extends BaseStateMachine {
  private static final byte CHANGE = 0;
  private static final byte ADMISSION = 1;

  /** An entry that does nothing: it admits an opening that, as good as certainly, never was. */
  static final Message NO_CHANGE = admission(0);

  /** Ratis gives no sign when it has finished with a reload, a few statements after we have. */
  private static final long SETTLING_NANOS = 500_000_000;

  private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
  private final LogFolder folder;
  private final long snapshotIndex;
  private final AppliedState applied;
  private final RestartGuard restartGuard;
  private final ElectionGuard electionGuard;
  private volatile boolean paused;
  private volatile boolean dismissed;
  private volatile long settledNanos = System.nanoTime();
  private volatile @Nullable Throwable failure;
  private volatile @Nullable LogEntryProto configuration;

  /** Takes the index of the snapshot that the folder is known to hold, or -1. */
  RatisStateMachine(
      LogFolder folder,
      long snapshotIndex,
      AppliedState applied,
      RestartGuard restartGuard,
      ElectionGuard electionGuard) {
    this.folder = folder;
    this.snapshotIndex = snapshotIndex;
    this.applied = applied;
    this.restartGuard = restartGuard;
    this.electionGuard = electionGuard;
  }

  /** An entry for the node's state machine. */
  static Message change(byte[] entry) {
    return message(ByteBuffer.allocate(1 + entry.length).put(CHANGE).put(entry));
  }

  /** An entry that proves, to the coordinator whose opening id it names, that it has caught up. */
  static Message admission(long openingId) {
    return message(ByteBuffer.allocate(1 + Long.BYTES).put(ADMISSION).putLong(openingId));
  }

  /** Does nothing unless the entry is a {@link #change}. */
  static void applyChange(LogEntryProto entry, AppliedState applied) {
    ByteString data = entry.getStateMachineLogEntry().getLogData();
    if (!data.isEmpty() && data.byteAt(0) == CHANGE) {
      applied.apply(entry.getIndex(), data.substring(1).toByteArray());
    }
  }

  /** Why the log can no longer be written, if so. */
  Optional<Throwable> failure() {
    return Optional.ofNullable(failure);
  }

  boolean wasDismissed() {
    return dismissed;
  }

  /** Whether a leader's snapshot is still being loaded. */
  boolean isReloading() {
    return paused || System.nanoTime() - settledNanos < 0;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    snapshots.init(storage);
    reinitialize();
    SingleFileSnapshotInfo snapshot = snapshots.getLatestSnapshot();
    if (snapshot == null && snapshotIndex >= 0) {
      throw new IOException("cannot read the snapshot in " + folder.snapshots());
    }
  }

  /** A new leader calls this before it writes or sends anything, and only an exception stops it. */
  @Override
  public void notifyLeaderChanged(RaftGroupMemberId self, RaftPeerId leader) {
    if (leader.equals(self.getPeerId())) {
      try {
        electionGuard.beginTerm();
      } catch (IOException e) {
        failure = e;
        throw new UncheckedIOException(e);
      }
    }
  }

  /** A leader has chosen the entry's term by now. An exception makes it step down. */
  @Override
  public TransactionContext preAppendTransaction(TransactionContext transaction)
      throws IOException {
    electionGuard.requireElected();
    return transaction;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    ByteString data = entry.getStateMachineLogEntry().getLogData();

    if (data.byteAt(0) == ADMISSION) {
      restartGuard.admit(data.substring(1).asReadOnlyByteBuffer().getLong());
    }
    applyChange(entry, applied);
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public CompletableFuture<Message> query(Message request) {
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex last = getLastAppliedTermIndex();
    File file = snapshots.getSnapshotFile(last.getTerm(), last.getIndex());
    if (!applied.snapshot(last.getIndex(), file.toPath())) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    folder.keepDigestOf(Optional.of(file.toPath()));
    keepConfiguration();
    snapshots.loadLatestSnapshot();
    return last.getIndex();
  }

  /** Its entry may be deleted next. */
  private void keepConfiguration() throws IOException {
    LogEntryProto latest = configuration;
    if (latest != null) {
      folder.keepConfiguration(latest);
    }
    LogFiles.sync(folder.segments());
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
    configuration =
        LogEntryProto.newBuilder()
            .setTerm(term)
            .setIndex(index)
            .setConfigurationEntry(members)
            .build();
  }

  /** Ratis calls this whenever it syncs entries. It never syncs the names of their files. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      LogFiles.sync(folder.segments());
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Ratis calls this when it has received a leader's snapshot, which it never syncs. It then
   * deletes the old snapshot and the entries, and has the new one loaded.
   */
  @Override
  public void pause() {
    try {
      LogFiles.syncTree(folder.incoming());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    paused = true;
  }

  @Override
  public void reinitialize() throws IOException {
    SingleFileSnapshotInfo snapshot = snapshots.loadLatestSnapshot();
    if (snapshot != null) {
      applied.restore(snapshot.getIndex(), snapshot.getFile().getPath());
      setLastAppliedTermIndex(snapshot.getTermIndex());
    }
    if (paused) {
      settledNanos = System.nanoTime() + SETTLING_NANOS;
      paused = false;
    }
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    failure = cause;
  }

  /** Ratis closes a group alone only if its candidate finds that it is not a member. */
  @Override
  public void notifyServerShutdown(RoleInfoProto role, boolean wholeServer) {
    if (!wholeServer) {
      dismissed = true;
    }
  }

  private static Message message(ByteBuffer written) {
    return Message.valueOf(ByteString.copyFrom(written.array()));
  }
}
