package org.accrete.runtime.pass;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunMerger;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.TableFile;
import org.accrete.core.time.Activity;
import org.accrete.core.time.TimeMeter;
import org.accrete.runtime.output.ExternalSort;
import org.accrete.runtime.output.RunPublisher;
import org.accrete.runtime.output.SpillableSymbols;
import org.accrete.runtime.port.DealtTask;
import org.accrete.runtime.port.PassOrder;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.PassStatus.Step;
import org.accrete.runtime.port.PassTask;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a {@link PassTask}: it pulls its rows and sorts them, or merges the slices that
 * earlier tasks have sorted, and publishes the part. The part depends only on the set of rows, so
 * attempts may run side by side, and any that ends will do. Its steps run one at a time, and its
 * other methods are safe for any thread.
 */
final class PartMaker {
  /** The share of an attempt's time that goes on pulling. */
  private static final double PULLING_SHARE = 0.8;

  /** The ordinals of a slice's files begin at a multiple of this, above those of the whole. */
  private static final int ORDINALS_EACH = 1024;

  private record Arrival(NodeId from, RangeMessage message, long nanos) {}

  private final PassContext context;
  private final Chores chores;
  private final PassTask task;
  private final List<Part> slices;
  private final LongSupplier requestIds;
  private final Runnable onNews;

  /** Bounded by the requests that it has sent. */
  private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();

  private final AtomicInteger wakes = new AtomicInteger();
  private final SpillableSymbols symbols;
  private final RunContext runs;
  private final ExternalSort sort;
  private final long[][] vector;
  private final TimeMeter.Wait forInput;
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

  private volatile PassOrder pass;
  private volatile PassStatus.Attempt status;
  private volatile PassStatus.@Nullable Made made;
  private volatile PassStatus.@Nullable Failed failed;
  private volatile boolean ticked;
  private volatile boolean released;
  private @Nullable RangePull pull;
  private @Nullable RowCursor sorted;
  private @Nullable RunPublisher publisher;
  private long pulledRows;

  /** {@code onNews} is run when it ends, and when it begins to copy. */
  PartMaker(
      PassContext context,
      Chores chores,
      PassOrder pass,
      DealtTask dealt,
      LongSupplier requestIds,
      Runnable onNews) {
    this.context = context;
    this.chores = chores;
    this.pass = pass;
    task = dealt.task();
    slices = dealt.slices();
    this.requestIds = requestIds;
    this.onNews = onNews;
    symbols = new SpillableSymbols(context.memory(), context.heap(), context.workers());
    runs =
        new RunContext(
            context.memory().ofAnalyst(pass.analyst()), symbols.dictionary(), context.runLimits());
    sort = new ExternalSort(pass.schema(), runs);
    vector = new long[pass.schema().width()][0];
    status = new PassStatus.Attempt(task, Step.PULLING, 0, Set.of());
    forInput = context.time().begin(Activity.WAITING_FOR_INPUT);
  }

  PassStatus.Attempt status() {
    return status;
  }

  /** Whether it has yet to publish its part, and is not waiting for others. */
  boolean isAtWork() {
    return !released && status.step() != Step.STARVED;
  }

  Optional<PassStatus.Made> made() {
    return Optional.ofNullable(made);
  }

  Optional<PassStatus.Failed> failed() {
    return Optional.ofNullable(failed);
  }

  /** Lets it see its timeouts, and the inputs' latest holders. */
  void tick(PassOrder latest) {
    pass = latest;
    ticked = true;
    wake();
  }

  void receive(NodeId from, RangeMessage message) {
    if (!released) {
      arrivals.add(new Arrival(from, message, context.scheduler().nanos()));
      wake();
    }
  }

  void cancel() {
    cancellation.complete(null);
    wake();
  }

  private void wake() {
    if (!released && wakes.getAndIncrement() == 0) {
      chores.make(this::step);
    }
  }

  private int step() {
    int seen = wakes.get();
    int rows = 0;
    if (cancellation.isDone()) {
      release();
    } else {
      rows = context.attempt(pass, this::work, failure -> fail(context.describe(failure)));
    }
    if (!released && (sorted != null || !arrivals.isEmpty() || !wakes.compareAndSet(seen, 0))) {
      chores.make(this::step);
    }
    return rows;
  }

  private int work() {
    if (sorted != null) {
      arrivals.clear();
      return write(sorted);
    }
    if (task.slice() == pass.slices()) {
      beginMerging();
      return 0;
    }
    if (pull == null) {
      int requestRows = context.limits().stepRows();
      pull = new RangePull(pass, task, context.self(), requestRows, requestIds, context::send);
    }
    pull.follow(pass);
    Arrival arrival = arrivals.poll();
    int rows = 0;
    if (arrival != null && arrival.message instanceof RangeMessage.Refused refused) {
      fail(refused.reason());
      return 0;
    } else if (arrival != null && arrival.message instanceof RangeMessage.Rows answer) {
      rows = absorb(answer, pull);
      pull.answered(arrival.from, answer, arrival.nanos);
    }
    if (pull.isComplete()) {
      beginWriting(sort.sorted(RowMerge.SET));
    } else {
      // An answer that waits here was not late, however long this node took to get to it.
      Arrival next = arrivals.peek();
      long nowNanos = context.scheduler().nanos();
      pull.advance(nowNanos, next == null ? nowNanos : next.nanos);
      notePulling(pull);
    }
    return rows;
  }

  private int absorb(RangeMessage.Rows answer, RangePull from) {
    ByteBuffer columns = ColumnCodec.reader(answer.columns());
    int rows = 0;
    for (RangeMessage.Piece piece : answer.pieces()) {
      int end = columns.position() + piece.bytes();
      if (from.take(piece) && piece.rows() > 0) {
        for (int column = 0; column < vector.length; column++) {
          vector[column] =
              vector[column].length < piece.rows() ? new long[piece.rows()] : vector[column];
          ColumnCodec.read(
              columns,
              pass.schema().types().get(column),
              vector[column],
              piece.rows(),
              symbols.dictionary());
        }
        sort.add(vector, piece.rows(), RowMerge.SET);
        rows += piece.rows();
      }
      columns.position(end);
    }
    pulledRows += rows;
    return rows;
  }

  private void notePulling(RangePull from) {
    Step step = from.isStarved() ? Step.STARVED : Step.PULLING;
    boolean changed = step != status.step();
    if (ticked || changed) {
      ticked = false;
      status = new PassStatus.Attempt(task, step, PULLING_SHARE * from.done(), from.lateSources());
    }
  }

  /** Asking for a slice that this node lacks has it fetched. */
  private void beginMerging() {
    List<TableFile> files =
        slices.stream()
            .flatMap(slice ->
                context
                    .storage()
                    .open(slice)
                    .map(bytes -> context.open(slice, bytes, symbols.dictionary()))
                    .stream())
            .toList();
    if (files.size() < slices.size()) {
      status = new PassStatus.Attempt(task, Step.STARVED, 0, Set.of());
      return;
    }
    pulledRows = slices.stream().mapToLong(Part::rows).sum();
    beginWriting(
        files.isEmpty() ? sort.sorted(RowMerge.SET) : RunMerger.merge(files, RowMerge.SET, runs));
  }

  private boolean makesASlice() {
    return pass.slices() > 1 && task.slice() < pass.slices();
  }

  private void beginWriting(RowCursor rows) {
    forInput.close();
    pull = null;
    int ordinal = makesASlice() ? (task.slice() + 1) * ORDINALS_EACH : 0;
    publisher =
        new RunPublisher(
            context.storage(),
            pass.schema(),
            runs,
            task.table(),
            task.partition(),
            ordinal,
            slices);
    sorted = rows;
  }

  private int write(RowCursor rows) {
    RunPublisher out = requireNonNull(publisher);
    int count = out.write(rows, context.limits().stepRows());
    double left = (double) rows.remaining() / Math.max(1, pulledRows);
    double writingShare = slices.isEmpty() ? 1 - PULLING_SHARE : 1;
    status = new PassStatus.Attempt(task, Step.WRITING, 1 - writingShare * left, Set.of());
    if (count == 0) {
      CompletableFuture<?> durable = out.finish();
      double share = Math.max(1.0 / pass.partitions(), pulledRows / (pass.inputRows() + 1.0));
      // Twice its share of the table's sample is nearly always all that the table takes from it.
      PassStatus.Made written =
          new PassStatus.Made(
              task,
              out.parts(),
              makesASlice()
                  ? Statistics.EMPTY
                  : out.statistics().withSampleOf((long) (2 * share * pass.sampleBytes())));
      release();
      status = new PassStatus.Attempt(task, Step.COPYING, 1, Set.of());
      var _ =
          context
              .time()
              .awaiting(Activity.WAITING_FOR_COPY, CompletableFuture.anyOf(durable, cancellation));
      var _ =
          durable.whenComplete((_, failure) -> {
            if (failure == null) {
              made = written;
            } else {
              failed = new PassStatus.Failed(task, context.describe(failure));
            }
            onNews.run();
          });
      onNews.run();
    }
    return count;
  }

  private void fail(String reason) {
    release();
    failed = new PassStatus.Failed(task, reason);
    onNews.run();
  }

  private void release() {
    released = true;
    forInput.close();
    arrivals.clear();
    pull = null;
    sorted = null;
    if (publisher != null) {
      publisher.close();
      publisher = null;
    }
    sort.close();
    symbols.close();
  }
}
