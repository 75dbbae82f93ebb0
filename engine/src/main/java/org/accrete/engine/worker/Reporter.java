package org.accrete.engine.worker;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.base.memory.MemoryExhausted;
import org.accrete.engine.port.Progress.Phase;
import org.accrete.engine.port.StageOrder;
import org.accrete.engine.sealing.Gatherer;
import org.accrete.engine.sealing.Harvest;
import org.accrete.engine.sealing.Sealing;
import org.accrete.engine.store.Front;
import org.accrete.engine.termination.Activity;
import org.accrete.engine.wave.Report;
import org.accrete.engine.wave.Report.Roll;
import org.accrete.engine.wave.WaveMessage.Gather;
import org.accrete.engine.wave.WaveMessage.Wave;
import org.accrete.language.plan.Hub;
import org.jspecify.annotations.Nullable;

/** Passes a wave's news to one {@link Share}'s partitions, and answers for them. */
final class Reporter {
  private static final System.Logger LOG = System.getLogger(Reporter.class.getName());
  private static final long SNAPSHOT_WAIT_NANOS = 10_000_000_000L;

  /** A key is reported if it has one part in this many of the worker's work. */
  private static final int MOST_HUBS = 16;

  private final Surroundings around;
  private final Collection<Holding> holdings;
  private final Meter meter;
  private final Account memory;
  private long snapshotAsked = Wave.NO_SNAPSHOT;
  private long snapshotAskedNanos;

  Reporter(Surroundings around, Collection<Holding> holdings, Meter meter, Account memory) {
    this.around = around;
    this.holdings = holdings;
    this.meter = meter;
    this.memory = memory;
  }

  /** A share that is not ready for the wave's phase answers for no partition. */
  Report answer(Wave wave, Assignment assignment, boolean ready, @Nullable Evaluation evaluation) {
    boolean recovering = wave.phase() == Phase.RECOVERING;
    if (recovering ? !ready : evaluation == null) {
      return Report.NONE;
    }
    long nowNanos = around.scheduler().nanos();
    Activity activity =
        recovering || evaluation == null
            ? Activity.NONE
            : evaluation.answer(wave.generation(), wave.drained(), nowNanos);
    long pending = evaluation == null ? 0 : evaluation.pending();
    Report.Load load =
        new Report.Load(
            meter.effort,
            holdings.stream().anyMatch(holding -> holding.streamer.lags(nowNanos)),
            evaluation == null ? Long.MAX_VALUE : evaluation.redoneEpoch(),
            pending,
            memory.bytes(),
            rowsByStore(assignment),
            evaluation == null ? Front.NONE : evaluation.reach(wave.horizon()));
    Report report =
        new Report(
            Roll.NONE,
            activity,
            load,
            wave.gather() == Gather.NOTHING
                ? Map.of()
                : Map.of(around.self(), meter.usage(pending, hubs())),
            Harvest.NONE,
            Optional.empty(),
            Optional.empty());
    boolean inTurn =
        wave.phase() == Phase.SEALING && evaluation != null && evaluation.sealsInTurn();
    for (Holding holding : holdings) {
      report = report.plus(answerFor(holding, wave, assignment, inTurn));
    }
    return report;
  }

  private List<Hub> hubs() {
    long leastWork = meter.work() / MOST_HUBS;
    return holdings.stream().flatMap(holding -> holding.partition.hubs(leastWork)).toList();
  }

  private Report answerFor(Holding holding, Wave wave, Assignment assignment, boolean inTurn) {
    StageOrder order = assignment.order;
    if (wave.phase() == Phase.RECOVERING) {
      int covers = holding.partition.covers(order.rewinds());
      return Report.of(
          Roll.covering(holding.partition.number(), covers, holding.takenOver), Harvest.NONE);
    }
    if (wave.gather() == Gather.USAGE || wave.gather() == Gather.ROWS) {
      holding.requireIntactInput();
    }
    holding.partition.drained(wave.drained());
    Harvest rows =
        wave.gather() == Gather.ROWS
            ? Gatherer.pick(
                order.plan().stores(),
                holding.partition,
                around.sizing().fewRows(),
                assignment.symbols)
            : Harvest.NONE;
    Report report = Report.of(Roll.ANSWERED, rows);
    if (wave.phase() == Phase.SEALING) {
      report =
          report.plus(
              holding
                  .seal(inTurn)
                  .map(sealing -> sealed(holding, sealing, wave, assignment))
                  .orElse(Report.NONE));
    }
    return order
        .snapshot()
        .filter(request -> request.firstTable() == wave.snapshot())
        .map(request -> snapshot(holding, wave, request, assignment))
        .orElse(Report.NONE)
        .plus(report);
  }

  private Report sealed(Holding holding, Sealing sealing, Wave wave, Assignment assignment) {
    if (!sealing.isDurable()) {
      Optional<Throwable> failure = sealing.failure();
      if (failure.orElse(null) instanceof MemoryExhausted exhausted) {
        throw exhausted;
      }
      return failure.map(e -> Report.failed(explain(e, assignment))).orElse(Report.NONE);
    }
    boolean gathered = wave.gather() == Gather.SEALED;
    return Report.of(
        Roll.SEALED, gathered ? sealing.harvest(holding.partition.faults()) : Harvest.NONE);
  }

  private Report snapshot(
      Holding holding, Wave wave, StageOrder.Snapshot request, Assignment assignment) {
    long nowNanos = around.scheduler().nanos();
    if (snapshotAsked != request.firstTable()) {
      snapshotAsked = request.firstTable();
      snapshotAskedNanos = nowNanos;
    }
    Optional<Sealing> snapshot;
    try {
      snapshot = holding.snapshot(request);
    } catch (MemoryExhausted e) {
      return Report.refused(explain(e, assignment));
    }
    if (snapshot.isEmpty()) {
      return nowNanos - snapshotAskedNanos < SNAPSHOT_WAIT_NANOS
          ? Report.NONE
          : Report.refused(
              "partition " + holding.partition.number() + " of the last snapshot is missing");
    } else if (!snapshot.get().isDurable()) {
      return snapshot
          .get()
          .failure()
          .map(e -> Report.refused(explain(e, assignment)))
          .orElse(Report.NONE);
    }
    boolean gathered = wave.gather() == Gather.SNAPSHOT;
    return Report.of(Roll.SNAPSHOTTED, gathered ? snapshot.get().harvest(Set.of()) : Harvest.NONE);
  }

  /** Says what went wrong in words for the analyst. */
  String explain(Throwable error, Assignment assignment) {
    if (error instanceof OpenPart.Overwritten damage) {
      return "on node " + around.self() + ", " + damage.getMessage();
    } else if (error instanceof IOException) {
      return "node " + around.self() + " could not save its work: " + error.getMessage();
    } else if (error instanceof MemoryExhausted) {
      List<Long> rows = rowsByStore(assignment);
      String largest =
          IntStream.range(0, rows.size())
              .boxed()
              .max(Comparator.comparing(rows::get))
              .map(store -> assignment.order.plan().stores().get(store).name())
              .orElse("");
      return "relation %s outgrew node %s: %s"
          .formatted(largest, around.self(), error.getMessage());
    }
    LOG.log(Level.ERROR, "stage " + assignment.order.id() + " failed", error);
    return "internal error on node " + around.self() + ", described in its log: " + error;
  }

  private List<Long> rowsByStore(Assignment assignment) {
    return IntStream.range(0, assignment.order.plan().stores().size())
        .mapToObj(store ->
            holdings.stream()
                .mapToLong(holding -> holding.partition.stores().get(store).facts().size())
                .sum())
        .toList();
  }
}
