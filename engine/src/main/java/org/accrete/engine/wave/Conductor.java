package org.accrete.engine.wave;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.accrete.engine.partition.Generation;
import org.accrete.engine.port.Decisions;
import org.accrete.engine.port.Orders;
import org.accrete.engine.port.Progress;
import org.accrete.engine.port.Progress.Phase;
import org.accrete.engine.port.StageOrder;
import org.accrete.engine.sealing.Gatherer;
import org.accrete.engine.sealing.Harvest;
import org.accrete.engine.termination.Quiescence;
import org.accrete.engine.wave.WaveMessage.Gather;
import org.accrete.engine.wave.WaveMessage.Wave;
import org.jspecify.annotations.Nullable;

/**
 * The leader's part in one stage and one epoch: it sends waves one after another, and draws
 * conclusions from them. No worker waits for it, unless all its facts lie beyond the {@link
 * Horizon}.
 *
 * <p>Invariant: a conclusion rests only on waves of this epoch that were answered for every
 * partition. First every partition says what it covers, and the least becomes the rewind point.
 * Once that is committed, waves watch for the fixpoint; then for every partition to be sealed,
 * unless the answer is small enough for the {@link Gatherer}.
 */
final class Conductor {
  private static final long SECOND_NANOS = 1_000_000_000L;
  private static final long STUCK_NANOS = 5 * SECOND_NANOS;

  /** Among more links, some one is likelier to be waiting for TCP to send again. */
  private static final int NODES_PER_STUCK = 250;

  /** Usage comes back node by node, so a larger cluster is asked for it less often. */
  private static final int NODES_PER_USAGE_GAP = 100;

  private final Orders orders;
  private final long epoch;
  private final int partitions;
  private final long generationNanos;
  private final long usageGapNanos;
  private final Decisions decisions;
  private final Gatherer gatherer;
  private final Chronicle chronicle;
  private final Consumer<Progress> publish;
  private final Quiescence termination = new Quiescence();
  private final Pacer pacer;
  private final Horizon horizon;
  private StageOrder order;
  private Phase phase = Phase.RECOVERING;
  private Generations generations;
  private Gather gather = Gather.NOTHING;
  private @Nullable CompletableFuture<Harvest> gathered;
  private long waves;
  private long effort = -1;
  private long effortNanos;
  private long usageNanos;
  private long snapshotSettled = Wave.NO_SNAPSHOT;
  private long snapshotSettledNanos;

  Conductor(
      Orders orders,
      StageOrder order,
      long generationNanos,
      Decisions decisions,
      Gatherer gatherer,
      Chronicle chronicle,
      Consumer<Progress> publish,
      long nowNanos) {
    this.orders = orders;
    this.epoch = orders.epoch();
    this.partitions = orders.placement().size();
    this.order = order;
    this.generationNanos = generationNanos;
    this.usageGapNanos =
        2 * generationNanos * Math.ceilDiv(orders.members().size(), NODES_PER_USAGE_GAP);
    this.decisions = decisions;
    this.gatherer = gatherer;
    this.chronicle = chronicle;
    this.publish = publish;
    pacer = new Pacer(generationNanos, orders.members().size(), nowNanos);
    generations = new Generations(0, generationNanos, nowNanos);
    horizon = new Horizon(orders.members().size(), partitions, generationNanos, nowNanos);
    usageNanos = nowNanos;
    update(order, nowNanos);
    publish.accept(chronicle.record(epoch, phase, Report.NONE));
  }

  long epoch() {
    return epoch;
  }

  void update(StageOrder latest, long nowNanos) {
    order = latest;
    if (phase == Phase.RECOVERING && order.rewinds().getLast().epoch() == epoch) {
      phase = Phase.RUNNING;
      generations = new Generations(order.rewinds().size() - 1, generationNanos, nowNanos);
      pacer.hurry(nowNanos);
    }
  }

  long nanosToNextWave(long nowNanos) {
    return pacer.nanosToNext(nowNanos);
  }

  /** Starts a wave, and gives up on the last one if it is still out. */
  Wave nextWave(long nowNanos) {
    pacer.sent(nowNanos);
    if (gather == Gather.NOTHING && nowNanos - usageNanos > usageGapNanos) {
      gather = Gather.USAGE;
    }
    boolean justSettled = nowNanos - snapshotSettledNanos < SECOND_NANOS;
    long snapshot =
        order
            .snapshot()
            .map(StageOrder.Snapshot::firstTable)
            .filter(table -> table != snapshotSettled || !justSettled)
            .orElse(Wave.NO_SNAPSHOT);
    WaveMessage.Id id = new WaveMessage.Id(order.id(), epoch, ++waves);
    return new Wave(
        id,
        phase,
        generations.current(),
        generations.drained(),
        horizon.rank(),
        snapshot,
        gather,
        chronicle.legacy(orders));
  }

  void returned(Wave wave, Report report, int stages, long nowNanos) {
    if (wave.id().number() != waves || wave.phase() != phase) {
      return;
    }
    pacer.returned(nowNanos - chronicle.startNanos, stages, nowNanos);
    gather = Gather.NOTHING;
    usageNanos = report.usage().isEmpty() ? usageNanos : nowNanos;
    boolean complete = report.roll().answered() == partitions;
    if (complete) {
      publish.accept(chronicle.record(epoch, phase, report));
    }
    Optional<String> failure = report.failure().or(() -> limitPassed(report.load()));
    if (failure.isPresent()) {
      decisions.failed(order.id(), epoch, failure.get());
      pacer.rest(nowNanos, SECOND_NANOS);
    } else if (complete) {
      settleSnapshot(wave, report, nowNanos);
      switch (phase) {
        case RECOVERING -> chooseRewind(report, nowNanos);
        case RUNNING -> watch(wave, report, nowNanos);
        case SEALING -> seal(wave, report, nowNanos);
      }
    }
  }

  private void chooseRewind(Report report, long nowNanos) {
    Report.Roll roll = report.roll();
    decisions.rewind(
        order.id(), order.rewinds().getLast().next(epoch, roll.covers(), roll.restored()));
    pacer.rest(nowNanos, SECOND_NANOS);
  }

  private void watch(Wave wave, Report report, long nowNanos) {
    if (termination.observe(report.activity().idle(), report.activity().all())) {
      conclude(wave, report, nowNanos);
      return;
    }
    if (termination.promising() && gather == Gather.NOTHING && isSmallAnswer(report)) {
      gather = Gather.ROWS;
    }
    generations.observe(report.activity().older(), nowNanos - chronicle.startNanos, nowNanos);
    horizon.observe(report.load().front(), nowNanos);
    if (horizon.binds() || termination.promising() || generations.promising()) {
      pacer.hurry(nowNanos);
    }
    if (report.load().effort() != effort || report.load().paused()) {
      effort = report.load().effort();
      effortNanos = nowNanos;
    } else if (nowNanos - effortNanos
        > STUCK_NANOS * Math.ceilDiv(orders.members().size(), NODES_PER_STUCK)) {
      decisions.stuck(order.id(), epoch);
      effortNanos += SECOND_NANOS;
    }
  }

  /** Every later wave finds the fixpoint too, so a gathered answer's decision is repeated. */
  private void conclude(Wave wave, Report report, long nowNanos) {
    if (gathered == null && wave.gather() == Gather.ROWS && isSmallAnswer(report)) {
      gathered = gatherer.publish(order, partitions, report.harvest());
    }
    if (gathered == null || gathered.isCompletedExceptionally()) {
      phase = Phase.SEALING;
      pacer.hurry(nowNanos);
    } else {
      long stage = order.id();
      var _ =
          gathered.thenAccept(all -> decisions.sealed(stage, epoch, all.stores(), all.faults()));
      pacer.rest(nowNanos, SECOND_NANOS);
    }
  }

  private boolean isSmallAnswer(Report report) {
    return gatherer.suits(order.plan().stores(), report.load().rowsByStore());
  }

  private void seal(Wave wave, Report report, long nowNanos) {
    if (report.roll().sealed() < partitions) {
      return;
    }
    if (wave.gather() == Gather.SEALED) {
      decisions.sealed(order.id(), epoch, report.harvest().stores(), report.harvest().faults());
      pacer.rest(nowNanos, SECOND_NANOS);
    } else {
      gather = Gather.SEALED;
      pacer.hurry(nowNanos);
    }
  }

  private void settleSnapshot(Wave wave, Report report, long nowNanos) {
    if (report.refusal().isPresent()) {
      decisions.snapshotRefused(order.id(), epoch, wave.snapshot(), report.refusal().get());
    } else if (report.roll().snapshotted() < partitions) {
      return;
    } else if (wave.gather() == Gather.SNAPSHOT) {
      decisions.snapshotTaken(order.id(), epoch, wave.snapshot(), report.harvest().stores());
    } else {
      gather = Gather.SNAPSHOT;
      return;
    }
    snapshotSettled = wave.snapshot();
    snapshotSettledNanos = nowNanos;
  }

  private Optional<String> limitPassed(Report.Load load) {
    if (order.rewinds().size() >= Generation.MAX_ATTEMPTS) {
      return Optional.of("it has been interrupted " + Generation.MAX_ATTEMPTS + " times");
    } else if (load.memoryBytes() <= order.quotaBytes()) {
      return Optional.empty();
    }
    List<Long> rows = load.rowsByStore();
    return IntStream.range(0, rows.size())
        .boxed()
        .max(Comparator.comparing(rows::get))
        .map(store ->
            "relation %s grew to %d rows, past the query's memory quota of %d bytes; bound the recursion or raise the quota"
                .formatted(
                    order.plan().stores().get(store).name(), rows.get(store), order.quotaBytes()));
  }
}
