package org.accrete.engine.worker;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.accrete.base.columns.ByteSink;
import org.accrete.base.memory.MemoryExhausted;
import org.accrete.base.world.NodeId;
import org.accrete.engine.checkpoint.CheckpointMessage;
import org.accrete.engine.port.Rewind;
import org.accrete.engine.store.Scratch;
import org.accrete.engine.wave.Report;
import org.accrete.engine.wave.WaveMessage.Wave;
import org.jspecify.annotations.Nullable;

/**
 * One worker's share of one stage, through all its epochs. In each it first gets its partitions
 * ready, and then, once the rewind is committed, evaluates.
 *
 * <p>Whatever goes wrong in here fails this stage and leaves the worker and its other stages alone.
 */
final class Share implements AutoCloseable {
  /** By then a node whose disk is full has lost its partitions, if the cluster can spare it. */
  private static final long FULL_DISK_PATIENCE_NANOS = 5_000_000_000L;

  private static final int LIGHT_GENERATIONS = 10;

  private record Failure(String reason, boolean forFullDisk, long atNanos) {}

  private final Surroundings around;
  private final int worker;
  private final Account memory;
  private final Scratch scratch;
  private final Meter meter;
  private final ByteSink buffer;
  private final Map<Integer, Holding> holdings = new TreeMap<>();
  private final Arrears arrears = new Arrears();
  private final Stowage stowage;
  private final Reporter reporter;
  private final long bornNanos;
  private Assignment assignment;
  private List<Integer> assigned;
  private @Nullable Evaluation evaluation;
  private @Nullable Failure failure;

  /** The {@code buffer} is the worker's, and holds nothing between steps. */
  Share(Surroundings around, int worker, Assignment assignment, ByteSink buffer) {
    this.around = around;
    this.worker = worker;
    this.assignment = assignment;
    this.buffer = buffer;
    bornNanos = around.scheduler().nanos();
    assigned = assignment.partitionsOf(worker);
    memory = new Account(around.memory());
    scratch = new Scratch(memory, assignment.symbols, around.sizing().vectorRows());
    meter = new Meter(assignment.order.plan().pipelines().size());
    stowage = new Stowage(memory.pager(), holdings.values());
    reporter = new Reporter(around, holdings.values(), meter, memory);
  }

  Assignment assignment() {
    return assignment;
  }

  void update(Assignment latest) {
    if (latest.epoch() != assignment.epoch()) {
      endEvaluation();
      assigned = latest.partitionsOf(worker);
      holdings.values().stream()
          .filter(holding -> !assigned.contains(holding.partition.number()))
          .forEach(Holding::close);
      holdings.keySet().retainAll(assigned);
      failure = failure != null && failure.forFullDisk() && assigned.isEmpty() ? null : failure;
    }
    assignment = latest;
    holdings.values().forEach(holding -> holding.update(latest));
  }

  /** Whether the stage is young and has done little here, as a lookup has. */
  boolean isLight(long nowNanos) {
    return meter.effort < around.sizing().stepRows()
        && nowNanos - bornNanos < LIGHT_GENERATIONS * around.sizing().generationNanos();
  }

  /** Whether it has yet to get back to where it was before a fault. */
  boolean isRedoing() {
    return evaluation == null ? !assignment.mayFire() : arrears.isOwed();
  }

  int step(int budgetRows) {
    long startNanos = around.scheduler().nanos();
    int work =
        guarded(
            () -> evaluation == null ? prepare() : evaluate(evaluation, budgetRows, startNanos), 0);
    meter.busyNanos += work == 0 ? 0 : around.scheduler().nanos() - startNanos;
    return work;
  }

  Report answer(Wave wave) {
    if (wave.id().epoch() != assignment.epoch()) {
      return Report.NONE;
    } else if (evaluation == null) {
      step(around.sizing().stepRows());
    }
    Report report =
        guarded(() -> reporter.answer(wave, assignment, isReady(), evaluation), Report.NONE);
    if (failure == null) {
      return report;
    }
    boolean mayPass =
        failure.forFullDisk()
            && around.scheduler().nanos() - failure.atNanos() < FULL_DISK_PATIENCE_NANOS;
    return mayPass ? Report.NONE : Report.failed(failure.reason());
  }

  void receive(NodeId from, CheckpointMessage reply) {
    Holding holding = holdings.get(reply.stream().partition());
    if (holding != null) {
      holding.streamer.receive(from, reply, around.scheduler().nanos());
    }
  }

  private boolean isReady() {
    return holdings.size() == assigned.size()
        && holdings.values().stream().allMatch(Holding::isRestored);
  }

  private int prepare() {
    for (int number : assigned) {
      if (!holdings.containsKey(number)) {
        Holding.open(around, assignment, number, scratch, memory)
            .ifPresent(holding -> holdings.put(number, holding));
      }
    }
    if (stowage.restore()) {
      return around.sizing().stepRows();
    } else if (!isReady() || !assignment.mayFire()) {
      return 0;
    }
    List<Rewind> rewinds = assignment.order.rewinds();
    arrears.incur(rewinds.get(Math.max(0, rewinds.size() - 2)).epoch(), stowage.rewind(rewinds));
    evaluation =
        new Evaluation(
            around, assignment, worker, holdings.values(), arrears, memory, scratch, meter);
    return 1;
  }

  private int evaluate(Evaluation current, int budgetRows, long nowNanos) {
    int work = 0;
    boolean lagging = false;
    for (Holding holding : holdings.values()) {
      work += stowage.checkpoint(holding, buffer, nowNanos) ? around.sizing().stepRows() : 0;
      lagging |= holding.streamer.lags(nowNanos);
    }
    work += current.step(budgetRows, !lagging);
    if (work > 0 && assignment.symbols.heapBytes() > around.sizing().symbolBytes()) {
      throw new MemoryExhausted("its symbols no longer fit in the node's heap");
    }
    return work;
  }

  private <T> T guarded(Supplier<T> action, T otherwise) {
    if (failure != null) {
      return otherwise;
    }
    try {
      return action.get();
    } catch (RuntimeException e) {
      boolean forFullDisk = MemoryExhausted.isForDisk(e);
      if (forFullDisk) {
        around.parts().diskRefused(String.valueOf(e.getMessage()));
      }
      failure =
          new Failure(reporter.explain(e, assignment), forFullDisk, around.scheduler().nanos());
      buffer.truncate(0);
      close();
      return otherwise;
    }
  }

  private void endEvaluation() {
    Optional.ofNullable(evaluation).ifPresent(Evaluation::close);
    evaluation = null;
  }

  @Override
  public void close() {
    endEvaluation();
    holdings.values().forEach(Holding::close);
    holdings.clear();
  }
}
