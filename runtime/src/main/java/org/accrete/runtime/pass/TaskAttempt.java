package org.accrete.runtime.pass;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.RunLengthCodec;
import org.accrete.core.columns.UnorderedRowCodec;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.LimitExceeded;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.RowList;
import org.accrete.core.table.RunContext;
import org.accrete.core.time.Activity;
import org.accrete.core.time.TimeMeter;
import org.accrete.runtime.output.SpillableSymbols;
import org.accrete.runtime.port.PassOrder;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.PassStatus.Step;
import org.accrete.runtime.port.PassTask;
import org.accrete.runtime.port.RuntimeLimits;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a {@link PassTask}: how it takes its steps, pulls its rows and ends. Its steps run
 * one at a time, and the methods that the engine calls are safe for any thread.
 */
abstract sealed class TaskAttempt permits PartMaker, RunMaker {
  /** What all the attempts of a node share. {@code onNews} has the leader told at once. */
  record Workshop(PassContext context, Chores chores, LongSupplier requestIds, Runnable onNews) {}

  private record Arrival(NodeId from, RangeMessage message, long nanos) {}

  final PassContext context;
  final PassTask task;

  /** With the attempt's own symbols, and its branch of the memory. */
  final RunContext runs;

  private final Workshop workshop;

  /** Bounded by the requests that it has sent. */
  private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();

  private final AtomicInteger wakes = new AtomicInteger();
  private final SpillableSymbols symbols;
  private final long[][] vector;
  private final TimeMeter.Wait forInput;
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();
  private volatile PassOrder pass;
  private volatile PassStatus.Attempt status;
  private volatile PassStatus.@Nullable Failed failed;
  private volatile boolean ticked;
  private volatile boolean released;
  private volatile boolean ended;
  private @Nullable RangePull pull;
  private final @Nullable UnorderedRowCodec codec;

  TaskAttempt(Workshop workshop, PassOrder pass, PassTask task, Memory memory) {
    this.workshop = workshop;
    this.pass = pass;
    this.task = task;
    context = workshop.context();
    symbols = new SpillableSymbols(context.memory(), context.heap(), context.workers());
    runs = new RunContext(memory, symbols.dictionary(), context.runLimits());
    vector = new long[pass.schema().width()][0];
    codec =
        pass.ofRuns()
            ? GroupedRunWriter.codec(pass.schema().types(), pass.route(), context.limits())
            : null;
    status = new PassStatus.Attempt(task, Step.QUEUED, 0, Set.of());
    forInput = context.time().begin(Activity.WAITING_FOR_INPUT);
  }

  /** Takes one bounded step, and says how many rows it handled. */
  abstract int work();

  /** Whether it can take another step before anything more arrives. */
  abstract boolean isBusy();

  /** Frees what it holds. It may be called again. */
  abstract void free();

  /** The part that it has made durable, if it is such a task and has. */
  Optional<PassStatus.Made> made() {
    return Optional.empty();
  }

  final PassOrder pass() {
    return pass;
  }

  final PassStatus.Attempt status() {
    return status;
  }

  /** Whether it has yet to store its files, and is not waiting for others. */
  final boolean isAtWork() {
    return !released && status.step() != Step.STARVED;
  }

  final Optional<PassStatus.Failed> failed() {
    return Optional.ofNullable(failed);
  }

  /** Whether it has succeeded, failed or been cancelled. */
  final boolean hasEnded() {
    return ended || cancellation.isDone();
  }

  /** As {@link RangePull#askAll}. Only before it {@linkplain #begin begins}. */
  final long askAhead(long roomBytes, BiConsumer<NodeId, RangeMessage> sender) {
    return pass.inputs().isEmpty() || task.slice() == pass.slices()
        ? 0
        : puller().askAll(roomBytes, context.scheduler().nanos(), sender);
  }

  /** It takes no step before this. */
  final void begin() {
    status = new PassStatus.Attempt(task, Step.PULLING, 0, Set.of());
    wake();
  }

  /** Lets it see its timeouts, and the inputs' latest holders. */
  final void tick(PassOrder latest) {
    pass = latest;
    ticked = true;
    wake();
  }

  final void receive(NodeId from, RangeMessage message) {
    if (!released) {
      arrivals.add(new Arrival(from, message, context.scheduler().nanos()));
      wake();
    }
  }

  final void cancel() {
    cancellation.complete(null);
    wake();
  }

  final void wake() {
    if (!released
        && (status.step() != Step.QUEUED || cancellation.isDone())
        && wakes.getAndIncrement() == 0) {
      workshop.chores().make(this::step);
    }
  }

  private int step() {
    int seen = wakes.get();
    int rows = 0;
    if (cancellation.isDone()) {
      release();
    } else {
      rows =
          context.attempt(
              pass,
              this::work,
              failure -> fail(context.describe(failure), failure instanceof LimitExceeded));
    }
    if (!released && (isBusy() || !arrivals.isEmpty() || !wakes.compareAndSet(seen, 0))) {
      workshop.chores().make(this::step);
    }
    return rows;
  }

  /**
   * Gives the sink the rows of one answer, if one has come, and asks for more. Says how many rows.
   * Pulling is such a {@code share} of the whole attempt.
   */
  final int pull(RowList.Sink sink, double share) {
    RangePull pull = puller();
    pull.follow(pass);
    Arrival arrival = arrivals.poll();
    int rows = 0;
    if (arrival != null && arrival.message instanceof RangeMessage.Refused refused) {
      fail(refused.reason(), false);
      return 0;
    } else if (arrival != null && arrival.message instanceof RangeMessage.Rows answer) {
      rows = absorb(answer, pull, sink);
      pull.answered(arrival.from, answer, arrival.nanos);
    }
    if (!pull.isComplete()) {
      // An answer that waits here was not late, however long this node took to get to it.
      Arrival next = arrivals.peek();
      long nowNanos = context.scheduler().nanos();
      pull.advance(nowNanos, next == null ? nowNanos : next.nanos);
      notePulling(pull, share);
    }
    return rows;
  }

  private RangePull puller() {
    if (pull == null) {
      RuntimeLimits limits = context.limits();
      pull =
          new RangePull(
              pass,
              task,
              context.self(),
              pass.ofRuns() ? RunReply.mostRows(limits) : limits.stepRows(),
              Reply.mostBytes(limits),
              workshop.requestIds(),
              context::send);
    }
    return pull;
  }

  /** If some rows may have come twice, it forgets all that it has pulled, and says so. */
  final boolean pullsAfreshIfRepeated() {
    boolean repeated = pull != null && pull.hasRepeated();
    pull = repeated ? null : pull;
    return repeated;
  }

  final boolean hasPulledAll() {
    return pull != null && pull.isComplete();
  }

  private int absorb(RangeMessage.Rows answer, RangePull from, RowList.Sink sink) {
    ByteBuffer columns = ColumnCodec.reader(answer.columns());
    int rows = 0;
    for (RangeMessage.Piece piece : answer.pieces()) {
      int end = columns.position() + piece.bytes();
      if (from.take(piece) && piece.rows() > 0) {
        decode(columns, piece.rows());
        sink.add(vector, piece.rows());
        rows += piece.rows();
      }
      columns.position(end);
    }
    return rows;
  }

  private void decode(ByteBuffer columns, int rows) {
    Arrays.setAll(vector, column -> vector[column].length < rows ? new long[rows] : vector[column]);
    if (codec != null) {
      codec.read(columns, vector, rows, symbols.dictionary());
      return;
    }
    for (int column = 0; column < vector.length; column++) {
      RunLengthCodec.read(
          columns, pass.schema().types().get(column), vector[column], rows, symbols.dictionary());
    }
  }

  private void notePulling(RangePull from, double share) {
    Step step = from.isStarved() ? Step.STARVED : Step.PULLING;
    if (ticked || step != status.step()) {
      ticked = false;
      status = new PassStatus.Attempt(task, step, share * from.done(), from.lateSources());
    }
  }

  final void noteStarved() {
    status = new PassStatus.Attempt(task, Step.STARVED, 0, Set.of());
  }

  /** It needs nothing more from other nodes, and has done so much of its work. */
  final void noteWriting(double done) {
    forInput.close();
    arrivals.clear();
    pull = null;
    status = new PassStatus.Attempt(task, Step.WRITING, done, Set.of());
  }

  /** Frees everything, and runs {@code success} once its files are {@code stored}. */
  final void finish(CompletableFuture<?> stored, Runnable success) {
    release();
    status = new PassStatus.Attempt(task, Step.COPYING, 1, Set.of());
    var _ =
        context
            .time()
            .awaiting(Activity.WAITING_FOR_COPY, CompletableFuture.anyOf(stored, cancellation));
    var _ =
        stored.whenComplete((_, failure) -> {
          if (failure == null) {
            success.run();
          } else {
            failed = new PassStatus.Failed(task, context.describe(failure));
          }
          ended = true;
          workshop.onNews().run();
        });
    workshop.onNews().run();
  }

  private void fail(String reason, boolean recurs) {
    release();
    failed = new PassStatus.Failed(task, reason, recurs);
    ended = true;
    workshop.onNews().run();
  }

  private void release() {
    released = true;
    forInput.close();
    arrivals.clear();
    pull = null;
    free();
    symbols.close();
  }
}
