package org.accrete.runtime.output;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.table.Part;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunMerger;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunSorter;
import org.accrete.core.table.RunWriter;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.components.CellScan;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.port.StageDecisions.WrittenTable;
import org.accrete.runtime.port.StageOrder;
import org.accrete.runtime.recovery.SealEntry;
import org.accrete.runtime.state.Arrangement;
import org.accrete.runtime.state.RunFlusher;
import org.accrete.runtime.state.SpillingStore;
import org.accrete.runtime.state.StoredRun;

/**
 * Writes one partition's stores as files: runs while they grow, snapshots, and parts in the end.
 */
public final class PartitionWriter implements RunFlusher {
  private static final int FEW_VECTORS = 16;

  private final StageOrder order;
  private final int partition;
  private final RuntimeLimits limits;
  private final RunContext context;
  private final PartBuilder builder;
  private final PartPublisher publisher;
  private final SealProgress progress;

  /** Pieces are runs of their store, and their numbers lie above those of its other runs. */
  private final class PieceFiles implements PiecewiseReduction.Pieces {
    private final AtomicInteger nextNumber = new AtomicInteger(1 << 29);

    @Override
    public long nanos() {
      return progress.nanos();
    }

    @Override
    public int numberOf(Store store) {
      return order.plan().stores().indexOf(store);
    }

    @Override
    public Map<SealEntry.Piece, StoredRun> inherited(Store store) {
      return progress.take(SealEntry.Piece.class, numberOf(store));
    }

    @Override
    public void write(
        Store store, PartPublisher.Contents contents, Function<Part, SealEntry.Piece> describe) {
      PartPublisher.Upload file =
          publisher.writeRun(
              order.id() + numberOf(store), partition, nextNumber.getAndIncrement(), contents);
      SealEntry.Piece piece = describe.apply(file.part());
      if (file.part().rows() > 0) {
        var _ = file.table().thenRun(() -> progress.save(piece, PiecewiseReduction.PIECE_NANOS));
      }
    }
  }

  public PartitionWriter(
      StageOrder order,
      int partition,
      RuntimeLimits limits,
      RunContext context,
      RunContext sealContext,
      PartPublisher publisher,
      SealProgress progress) {
    this.progress = progress;
    this.order = order;
    this.partition = partition;
    this.limits = limits;
    this.context = context;
    builder = new PartBuilder(sealContext, Optional.of(new PieceFiles()));
    this.publisher = publisher;
  }

  public PartPublisher publisher() {
    return publisher;
  }

  public SealProgress progress() {
    return progress;
  }

  @Override
  public int fewRows() {
    return Math.max(limits.fewRows(), FEW_VECTORS * limits.vectorRows());
  }

  @Override
  public RunContext context() {
    return context;
  }

  @Override
  public Executor compute() {
    return publisher.compute();
  }

  @Override
  public long mostBufferBytes() {
    return limits.sortBufferBytes();
  }

  @Override
  public CompletableFuture<StoredRun> write(
      Store store, int runNumber, RunSchema schema, Supplier<RowCursor> rows) {
    // A rebuild's table is committed, and takes no new parts. So runs go under the stage's own ids.
    return publisher.keepRun(
        order.id() + order.plan().stores().indexOf(store),
        partition,
        runNumber,
        output ->
            PartBuilder.write(
                rows.get(), new RunWriter(schema, context, output).withoutStatistics()));
  }

  @Override
  public void discard(StoredRun run) {
    publisher.discard(run.part());
  }

  /** The facts must not change until the result is complete. */
  CompletableFuture<WrittenTable> seal(Store store, RowList facts) {
    if (facts.size() == 0) {
      return PartPublisher.NOTHING;
    } else if (facts instanceof Arrangement arrangement && !arrangement.isSmall()) {
      return sealRuns(store, arrangement);
    } else if (facts instanceof SpillingStore spilled) {
      RowList memtable = spilled.memtableFacts();
      return spilled
          .holdUntil(
              spilled
                  .runs()
                  .thenCompose(files ->
                      publisher.beginUpload(
                          tableOf(store),
                          partition,
                          List.of(),
                          timed(
                              store,
                              output ->
                                  builder.sealSpilled(
                                      store,
                                      spilled.schema(),
                                      memtable,
                                      files,
                                      partition,
                                      output)))))
          .thenCompose(PartPublisher.Upload::table);
    }
    return publisher.publish(
        tableOf(store),
        partition,
        facts.size(),
        store.isSealedBy(Seal.Method.SORTED) ? facts.bytes() : 0,
        timed(store, output -> builder.seal(store, facts, partition, output)));
  }

  /** Seals a store that is {@linkplain Seal.Method#STREAMED streamed} from these scans. */
  CompletableFuture<WrittenTable> stream(Store store, List<CellScan> scans) {
    int rows = Math.clamp(scans.stream().mapToLong(CellScan::size).sum(), 0, Integer.MAX_VALUE);
    return publisher.publish(
        tableOf(store),
        partition,
        rows,
        store.seal().orElseThrow().key().isEmpty()
            ? scans.stream().mapToLong(scan -> scan.bytesToDrainByLabel(context)).sum()
            : 0,
        timed(store, output -> builder.stream(store, scans, UnaryOperator.identity(), output)));
  }

  /** Takes the facts as they are now, so that the partition can work on. */
  CompletableFuture<WrittenTable> snapshot(
      Store store, RowList facts, List<TableFile> previous, long table) {
    if (facts instanceof Arrangement arrangement && !arrangement.isSmall()) {
      long bytes = (long) facts.size() * facts.width() * Long.BYTES;
      return arrangement
          .flushAll()
          .thenCompose(runs ->
              publisher.publish(
                  table,
                  partition,
                  Integer.MAX_VALUE,
                  bytes,
                  output ->
                      builder.snapshot(
                          store,
                          merge(store, runs, Optional.empty()),
                          List.of(),
                          previous,
                          output)));
    } else if (facts instanceof SpillingStore spilled) {
      return snapshot(
          store, spilled.memtableFacts(), spilled.runs(), Integer.MAX_VALUE, previous, table);
    }
    int rows = facts.size() + previous.stream().mapToInt(TableFile::rows).sum();
    return snapshot(
        store, facts, CompletableFuture.completedFuture(List.of()), rows, previous, table);
  }

  private CompletableFuture<WrittenTable> snapshot(
      Store store,
      RowList facts,
      CompletableFuture<List<StoredRun>> runs,
      int rows,
      List<TableFile> previous,
      long table) {
    Rows copy = facts.copy(builder.context().memory().cold());
    return runs.thenCompose(files ->
            publisher.publish(
                table,
                partition,
                rows,
                2 * copy.bytes(),
                output -> builder.snapshot(store, RowCursor.of(copy), files, previous, output)))
        .whenComplete((_, _) -> copy.close());
  }

  /**
   * Merges the rows into the partition's part. If the backups have the runs, they merge their own.
   * Otherwise the buffer goes straight into the part. Either way the part then holds the
   * arrangement's rows, and this node's runs are deleted.
   */
  private CompletableFuture<WrittenTable> sealRuns(Store store, Arrangement rows) {
    if (!store.seal().orElseThrow().onlyMerges()) {
      if (rows.isCheckpointed() || progress.isTakenOver()) {
        // A checkpoint could not have the buffer until the seal had had its turn, and ended.
        var _ = rows.flushAll();
      }
      return rows.readInPlace((runs, buffer) -> publish(store, runs, buffer, List.of()))
          .thenCompose(PartPublisher.Upload::table);
    } else if (rows.isCheckpointed()) {
      CompletableFuture<List<StoredRun>> all = rows.flushAll();
      CompletableFuture<PartPublisher.Upload> upload =
          all.thenCompose(runs -> publish(store, runs, Optional.empty(), runs));
      rows.replaceRunsBy(upload.thenCompose(merged -> publisher.replace(all.join(), merged)));
      return upload.thenCompose(PartPublisher.Upload::table);
    }
    CompletableFuture<WrittenTable> table = new CompletableFuture<>();
    rows.compact((buffer, earlier) -> {
      CompletableFuture<PartPublisher.Upload> upload =
          earlier
              .thenCompose(runs -> publish(store, runs, Optional.of(buffer), List.of()))
              .whenComplete((_, _) -> buffer.close());
      var _ =
          upload
              .thenCompose(PartPublisher.Upload::table)
              .thenApply(table::complete)
              .exceptionally(table::completeExceptionally);
      return upload.thenCompose(merged -> publisher.replace(earlier.join(), merged));
    });
    return table;
  }

  private CompletableFuture<PartPublisher.Upload> publish(
      Store store, List<StoredRun> runs, Optional<RunSorter> buffer, List<StoredRun> mergedFrom) {
    return publisher.beginUpload(
        tableOf(store),
        partition,
        mergedFrom.stream().map(StoredRun::part).toList(),
        timed(
            store,
            output -> builder.sealOrdered(store, merge(store, runs, buffer), partition, output)));
  }

  private PartPublisher.Contents timed(Store store, PartPublisher.Contents contents) {
    int number = order.plan().stores().indexOf(store);
    return output -> {
      progress.beginBuild(number);
      try {
        return contents.writeTo(output);
      } finally {
        progress.endBuild(number);
      }
    };
  }

  private RowCursor merge(Store store, List<StoredRun> runs, Optional<RunSorter> buffer) {
    List<RowCursor> cursors = new ArrayList<>();
    cursors.addAll(RunMerger.cursorsOf(runs.stream().map(run -> run.open(context)).toList()));
    buffer.ifPresent(rows -> cursors.add(rows.sorted(RowMerge.ALL)));
    return RunMerger.merge(cursors, schemaOf(store), RowMerge.SET, context);
  }

  private long tableOf(Store store) {
    return order.firstTable() + order.plan().stores().indexOf(store);
  }

  private static RunSchema schemaOf(Store store) {
    return new RunSchema(store.types(), store.seal().orElseThrow().key());
  }
}
