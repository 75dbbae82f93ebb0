package org.accrete.runtime.assignment;

import java.util.List;
import java.util.Optional;
import org.accrete.core.memory.Memory;
import org.accrete.core.storage.CheckpointStorage.Stream;
import org.accrete.runtime.memory.WorkingSet;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.recovery.CheckpointRestorer;
import org.accrete.runtime.state.ScratchBuffers;

/**
 * A warm standby: a partition that is about to move here, and is restored from one checkpoint
 * stream while its owner works on.
 *
 * <p>Invariant: it holds a prefix of that stream and nothing else. It is taken over only if a
 * restore would read the same stream, so the new owner has exactly the state that it would have had
 * without a standby.
 */
public final class Standby implements AutoCloseable {
  public final Stream stream;
  public final WorkingSet workingSet;
  private final WorkerContext context;
  private final OwnedPartition.Empty empty;
  private final Partition partition;
  private final CheckpointRestorer restorer;

  private Standby(
      WorkerContext context, Stream stream, OwnedPartition.Empty empty, WorkingSet workingSet) {
    this.context = context;
    this.stream = stream;
    this.empty = empty;
    partition = empty.partition();
    this.workingSet = workingSet;
    restorer =
        new CheckpointRestorer(
            context.checkpoints().read(stream), context.parts()::openLocal, partition);
  }

  /** Begins with an empty partition, unless some of its input is not on this node yet. */
  public static Optional<Standby> open(
      WorkerContext context,
      StageAssignment assignment,
      Stream stream,
      ScratchBuffers shared,
      Memory memory) {
    if (!assignment.prepareBroadcast(context)) {
      return Optional.empty();
    }
    WorkingSet workingSet = new WorkingSet(memory, assignment.partitionsOf(context.self()));
    return OwnedPartition.empty(context, assignment, stream.partition(), shared, memory, workingSet)
        .map(empty -> new Standby(context, stream, empty, workingSet));
  }

  /** Whether more of the stream has arrived than has been restored. */
  public boolean isBehind() {
    return restorer.hasMore();
  }

  /** Whether it has got past the stream's first checkpoint, which holds the whole partition. */
  public boolean isWhole() {
    return partition.covers() > Rewind.NOTHING;
  }

  /** Restores about a full chunk's bytes. */
  public void restore() {
    restorer.step(context.limits().checkpointChunkBytes());
  }

  /** What it has taken from the memory that it was given. */
  public long bytes() {
    return workingSet.storeBytes() + partition.backlogs().bytes();
  }

  /** Makes it the partition itself, which restores the rest. Otherwise it is closed. */
  public Optional<OwnedPartition> takeOver(StageAssignment assignment) {
    List<Stream> streams = context.checkpoints().streams(stream.stage(), stream.partition());
    if (streams.indexOf(stream) != 0) {
      close();
      return Optional.empty();
    }
    return Optional.of(new OwnedPartition(context, assignment, empty, workingSet, restorer));
  }

  @Override
  public void close() {
    empty.writer().publisher().close();
    partition.close();
  }
}
