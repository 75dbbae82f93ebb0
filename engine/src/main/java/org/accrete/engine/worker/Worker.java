package org.accrete.engine.worker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.accrete.base.columns.ByteSink;
import org.accrete.base.world.Agent;
import org.accrete.base.world.NodeId;
import org.accrete.engine.checkpoint.CheckpointMessage;
import org.accrete.engine.wave.Report;
import org.accrete.engine.wave.WaveMessage.Echo;
import org.accrete.engine.wave.WaveMessage.Wave;

/**
 * One thread's worth of evaluation. It alone touches its partitions, so nothing in them is locked.
 *
 * <p>It shares its time between analysts, and each analyst's between their stages: the stage that
 * has had least goes next. A stage that has been idle gains no claim by it, but it does go first.
 */
public final class Worker implements Agent {
  /** A stage that is making up for a fault gets this many shares, since that time is promised. */
  private static final int REDOING_SHARES = 4;

  /** A longer step was probably a pause of the whole process, which is not the stage's doing. */
  private static final long LONGEST_CHARGE_NANOS = 20_000_000;

  private static final class Turn {
    final Share share;
    long had;

    Turn(Share share, long had) {
      this.share = share;
      this.had = had;
    }
  }

  private final Surroundings around;
  private final int number;
  private final Consumer<Echo> echoes;
  private final Courtesy courtesy;
  private final ByteSink buffer = new ByteSink();

  /** Waves and checkpoint replies: at most a few for each stage and partition. */
  private final Queue<Runnable> errands = new ConcurrentLinkedQueue<>();

  private final Map<Long, Turn> byStage = new TreeMap<>();
  private final List<Turn> turns = new ArrayList<>();
  private volatile Map<Long, Assignment> latest = Map.of();
  private Map<Long, Assignment> applied = Map.of();
  private long served;
  private boolean resting;

  public Worker(Surroundings around, int number, Consumer<Echo> echoes) {
    this.around = around;
    this.number = number;
    this.echoes = echoes;
    courtesy = new Courtesy(around.sizing());
  }

  /** Takes the assignments of all the stages that should be running, by stage. */
  public void update(Map<Long, Assignment> assignments) {
    latest = assignments;
  }

  public void offer(Wave wave) {
    errands.add(() -> {
      Turn turn = byStage.get(wave.id().stage());
      echoes.accept(new Echo(wave.id(), turn == null ? Report.NONE : turn.share.answer(wave)));
    });
  }

  public void offer(NodeId from, CheckpointMessage reply) {
    errands.add(() -> {
      Turn turn = byStage.get(reply.stream().stage());
      if (turn != null) {
        turn.share.receive(from, reply);
      }
    });
  }

  @Override
  public int step() {
    int work = 0;
    for (Runnable errand; (errand = errands.poll()) != null; work++) {
      adoptLatest();
      errand.run();
    }
    adoptLatest();
    return work + takeTurn();
  }

  @Override
  public long patienceNanos() {
    if (resting) {
      return Math.max(1, courtesy.restNanos(around.scheduler().nanos()));
    }
    return turns.isEmpty() ? 1_000_000_000L : Agent.super.patienceNanos();
  }

  private int takeTurn() {
    turns.sort(Comparator.comparingLong(turn -> turn.had));
    resting = false;
    long nowNanos = around.scheduler().nanos();
    int light = 0;
    for (Turn turn : turns) {
      light += turn.share.isLight(nowNanos) ? 1 : 0;
    }
    for (Turn turn : turns) {
      turn.had = Math.max(turn.had, served);
      boolean redoing = turn.share.isRedoing();
      boolean yields =
          light > 0
              && !redoing
              && !turn.share.isLight(nowNanos)
              && Courtesy.helps(turn.share.assignment().orders);
      if (yields && courtesy.restNanos(nowNanos) > 0) {
        resting = true;
        continue;
      }
      long fromNanos = around.scheduler().nanos();
      int work = turn.share.step(yields ? courtesy.stepRows() : around.sizing().stepRows());
      if (work > 0) {
        long toNanos = around.scheduler().nanos();
        if (yields) {
          courtesy.worked(nowNanos, toNanos, light, turns.size() - light);
        }
        served = turn.had;
        // One stage's rows may cost a hundred times another's, so all but lookups pay by time.
        long nanos = turn.share.isLight(nowNanos) ? 0 : toNanos - fromNanos;
        long cost = work + Math.min(nanos, LONGEST_CHARGE_NANOS);
        turn.had += cost * stagesOfSameAnalyst(turn) * (redoing ? 1 : REDOING_SHARES);
        return work;
      }
    }
    return 0;
  }

  private int stagesOfSameAnalyst(Turn turn) {
    String analyst = turn.share.assignment().order.analyst();
    int stages = 0;
    for (Turn other : turns) {
      stages += other.share.assignment().order.analyst().equals(analyst) ? 1 : 0;
    }
    return stages;
  }

  @SuppressWarnings("ReferenceEquality")
  private void adoptLatest() {
    Map<Long, Assignment> assignments = latest;
    if (assignments == applied) {
      return;
    }
    applied = assignments;
    for (Turn turn : turns) {
      Assignment before = turn.share.assignment();
      if (!before.isContinuedBy(assignments.get(before.order.id()))) {
        turn.share.close();
        byStage.remove(before.order.id());
      }
    }
    assignments.forEach((stage, assignment) ->
        byStage
            .computeIfAbsent(
                stage, _ -> new Turn(new Share(around, number, assignment, buffer), served))
            .share
            .update(assignment));
    turns.clear();
    turns.addAll(byStage.values());
  }
}
