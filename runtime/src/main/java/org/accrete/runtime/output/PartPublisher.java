package org.accrete.runtime.output;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.accrete.core.query.Cancellation;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.storage.PartDraft;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.storage.TemporaryRuns;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.WrittenRun;
import org.accrete.runtime.port.StageDecisions.WrittenTable;
import org.accrete.runtime.state.StoredRun;

/** Streams one partition's files to the disk, off the workers' threads, and has them copied. */
public final class PartPublisher implements AutoCloseable {
  /** An empty partition has no file. */
  static final CompletableFuture<WrittenTable> NOTHING =
      CompletableFuture.completedFuture(new WrittenTable(List.of(), Statistics.EMPTY));

  /** Writes a file from its start to its end. */
  interface Contents {
    WrittenRun writeTo(Consumer<MemorySegment> output);
  }

  /** A part that has been written, and is on its way to its replicas. */
  record Upload(Part part, CompletableFuture<WrittenTable> table) {}

  private final PartStorage parts;
  private final Executor compute;
  private final SealQueue queue;
  private final int fewRows;
  private final List<Part> lostParts;
  private volatile boolean closed;
  private volatile boolean backupsMerge = true;

  /**
   * @param fewRows so small a file is built at once, or a lookup would queue behind others' sealing
   * @param lostParts if there are any, each part must be one of them
   */
  public PartPublisher(
      PartStorage parts, Executor compute, SealQueue queue, int fewRows, List<Part> lostParts) {
    this.parts = parts;
    this.compute = compute;
    this.queue = queue;
    this.fewRows = fewRows;
    this.lostParts = lostParts;
  }

  /**
   * From now on, backups are sent the parts that they would have merged from their own runs. After
   * a fault a few nodes are the backups of most partitions, and the stage would wait for their
   * merges.
   */
  public void sendWholeParts() {
    backupsMerge = false;
  }

  void discard(Part run) {
    parts.discard(run);
  }

  Executor compute() {
    return compute;
  }

  /** The file is built from so many rows, and sorting them may take so many bytes. */
  CompletableFuture<WrittenTable> publish(
      long table, int partition, int rows, long bytes, Contents contents) {
    SealQueue.Reservation memory = queue.reserve(bytes);
    return memory
        .granted
        .thenApplyAsync(
            _ -> write(table, partition, 0, List.of(), contents),
            rows <= fewRows ? Runnable::run : this::inTurn)
        .whenComplete((_, _) -> memory.resize(0))
        .thenCompose(Upload::table);
  }

  /** For rows that need no further memory. See {@link PartDraft#publish}. */
  CompletableFuture<Upload> beginUpload(
      long table, int partition, List<Part> mergedFrom, Contents contents) {
    return CompletableFuture.supplyAsync(
        () -> write(table, partition, 0, mergedFrom, contents), this::inTurn);
  }

  private void inTurn(Runnable build) {
    queue.execute(compute, build);
  }

  /** Writes a run on this thread, and keeps it on this node. */
  Upload writeRun(long table, int partition, int number, Contents contents) {
    return write(table, partition, TemporaryRuns.ordinal(number), List.of(), contents);
  }

  CompletableFuture<StoredRun> keepRun(long table, int partition, int number, Contents contents) {
    return CompletableFuture.supplyAsync(
            () -> writeRun(table, partition, number, contents), compute)
        .thenCompose(this::localCopyOf);
  }

  /** This node's copy of a part, which takes the place of the runs that it was merged from. */
  CompletableFuture<StoredRun> replace(List<StoredRun> runs, Upload merged) {
    List<Part> obsolete = runs.stream().map(StoredRun::part).toList();
    return localCopyOf(merged)
        .thenApply(copy -> {
          if (!closed) {
            obsolete.forEach(parts::discard);
          }
          return copy;
        });
  }

  /** This node may have its copy even if another has refused one. */
  private CompletableFuture<StoredRun> localCopyOf(Upload upload) {
    return upload
        .table()
        .handle((_, failure) -> failure == null ? new CorruptBlock(upload.part(), 0) : failure)
        .thenCompose(ifMissing ->
            parts
                .openLocal(upload.part())
                .thenCompose(bytes ->
                    bytes.isPresent()
                        ? CompletableFuture.completedFuture(
                            new StoredRun(upload.part(), bytes.get()))
                        : CompletableFuture.failedFuture(ifMissing)));
  }

  private Upload write(
      long table, int partition, int ordinal, List<Part> mergedFrom, Contents contents) {
    requireOpen();
    try (PartDraft draft = parts.newDraft()) {
      WrittenRun run = Cancellation.run(this::requireOpen, () -> contents.writeTo(draft::append));
      Part part = run.part(table, partition, ordinal);
      if (part.rows() == 0) {
        return new Upload(part, NOTHING);
      } else if (!TemporaryRuns.contains(part)
          && !lostParts.isEmpty()
          && !lostParts.contains(part)) {
        throw new IllegalStateException(part + " differs from the part that was lost");
      }
      CompletableFuture<DurablePart> stored =
          TemporaryRuns.contains(part)
              ? draft.keepLocally(part)
              : draft.publish(part, backupsMerge ? mergedFrom : List.of());
      return new Upload(
          part, stored.thenApply(durable -> new WrittenTable(List.of(durable), run.statistics())));
    }
  }

  private void requireOpen() {
    if (closed) {
      throw new CancellationException();
    }
  }

  /**
   * Makes a part durable again, unless this node's copy cannot be opened yet. Holders that still
   * have the part only say so, and the file is read only for a new one.
   */
  Optional<CompletableFuture<WrittenTable>> republish(WrittenTable written) {
    if (written.parts().isEmpty()) {
      return Optional.of(NOTHING);
    }
    Part part = written.parts().getFirst().part();
    return parts.open(part).map(file -> republish(new StoredRun(part, file), written.statistics()));
  }

  CompletableFuture<WrittenTable> republish(StoredRun copy, Statistics statistics) {
    return parts
        .publish(copy.part(), copy.bytes())
        .thenApply(durable -> new WrittenTable(List.of(durable), statistics));
  }

  /** The partition has been given up, and so are the files that are still being written. */
  @Override
  public void close() {
    closed = true;
  }
}
