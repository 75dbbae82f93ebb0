package org.accrete.runtime.worker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.env.Agent;
import org.accrete.core.env.NodeId;
import org.accrete.core.time.Activity;
import org.accrete.core.time.TimeMeter;
import org.accrete.runtime.assignment.StageAssignment;
import org.accrete.runtime.assignment.WorkerContext;
import org.accrete.runtime.exchange.SharedCredit;
import org.accrete.runtime.port.StageFailure;
import org.accrete.runtime.progress.WaveMessage;
import org.accrete.runtime.progress.WaveMessage.Echo;
import org.accrete.runtime.progress.WaveMessage.Wave;
import org.accrete.runtime.progress.WaveReport;
import org.accrete.runtime.recovery.CheckpointMessage;
import org.accrete.runtime.schedule.LongQueryThrottle;

/**
 * One thread's worth of evaluation. It alone touches its partitions, so nothing in them is locked.
 *
 * <p>It shares its time between analysts, and each analyst's between their stages: the stage that
 * has virtualTime least goes next. A stage that has been idle gains no claim by it, but it does go
 * first.
 */
public final class Worker implements Agent {

  /** A longer step was probably a pause of the whole process, which is not the stage's doing. */
  private static final long LONGEST_CHARGE_NANOS = 20_000_000;

  private static final long NO_STAGE = -1;

  private static final class ScheduledTask {
    final StageTask task;
    long virtualTime;

    ScheduledTask(StageTask task, long virtualTime) {
      this.task = task;
      this.virtualTime = virtualTime;
    }
  }

  private final class QueuedWave implements Runnable {
    final Wave wave;

    QueuedWave(Wave wave) {
      this.wave = wave;
    }

    @Override
    public void run() {
      currentStage = wave.id().stage();
      ScheduledTask scheduled = byStage.get(wave.id().stage());
      echoes.accept(
          new Echo(wave.id(), scheduled == null ? WaveReport.NONE : answer(scheduled.task)));
    }

    private WaveReport answer(StageTask task) {
      WaveReport report = task.answer(wave);
      List<Integer> partitions =
          wave.gather() == WaveMessage.Gather.USAGE ? task.partitionsInMemory() : List.of();
      return partitions.isEmpty()
          ? report
          : report.plus(WaveReport.of(load.read(task.assignment().epoch(), partitions)));
    }
  }

  private final WorkerContext context;
  private final int number;
  private final Consumer<Echo> echoes;
  private final LongQueryThrottle throttle;
  private final TimeMeter.Waiter waiter;
  private final LoadMeter load = new LoadMeter();
  private final ByteSink buffer = new ByteSink();
  private final SharedCredit sharedCredit = new SharedCredit();

  /** Waves and checkpoint replies, a few for each stage and partition, and the engine's errands. */
  private final Queue<Runnable> mailbox = new ConcurrentLinkedQueue<>();

  private final Map<Long, ScheduledTask> byStage = new TreeMap<>();
  private final List<ScheduledTask> tasks = new ArrayList<>();
  private volatile Map<Long, StageAssignment> latest = Map.of();
  private Map<Long, StageAssignment> applied = Map.of();
  private volatile long currentStage = NO_STAGE;
  private volatile long stuckStage = NO_STAGE;
  private long lastVirtualTime;
  private boolean resting;

  public Worker(WorkerContext context, int number, Consumer<Echo> echoes) {
    this.context = context;
    this.number = number;
    this.echoes = echoes;
    throttle = new LongQueryThrottle(context.limits());
    waiter = context.time().waiter();
  }

  /** Takes the assignments of all the stages that should be running, by stage. */
  public void update(Map<Long, StageAssignment> assignments) {
    latest = assignments;
  }

  /** The waves that wait here are answered now, since the next may not come for many seconds. */
  @Override
  public void onStuck() {
    stuckStage = currentStage;
    for (Runnable message : List.copyOf(mailbox)) {
      if (message instanceof QueuedWave queued
          && queued.wave.id().stage() == stuckStage
          && mailbox.remove(queued)) {
        answerAsStuck(queued.wave);
      }
    }
  }

  public void offer(Wave wave) {
    if (wave.id().stage() == stuckStage) {
      answerAsStuck(wave);
    } else {
      mailbox.add(new QueuedWave(wave));
    }
  }

  private void answerAsStuck(Wave wave) {
    String reason =
        "a worker of node " + context.self() + " is stuck in it; the node's log says where";
    StageFailure failure = new StageFailure(StageFailure.Kind.FATAL, context.self(), reason);
    echoes.accept(new Echo(wave.id(), WaveReport.failed(failure)));
  }

  /** Runs the errand before the next step. The caller bounds how many are waiting. */
  public void execute(Runnable errand) {
    mailbox.add(errand);
  }

  public void offer(NodeId from, CheckpointMessage reply) {
    mailbox.add(() -> {
      ScheduledTask scheduled = byStage.get(reply.stream().stage());
      if (scheduled != null) {
        scheduled.task.receive(from, reply);
      }
    });
  }

  @Override
  public int step() {
    currentStage = NO_STAGE;
    load.beginStep(context.scheduler().nanos());
    int work = 0;
    for (Runnable message; (message = mailbox.poll()) != null; work++) {
      adoptLatest();
      message.run();
    }
    adoptLatest();
    int evaluated = runNextTask();
    waiter.waitsFor(evaluated > 0 ? Activity.WAITING_FOR_WORK : causeOfWaiting());
    return work + evaluated;
  }

  private Activity causeOfWaiting() {
    Activity cause = Activity.WAITING_FOR_WORK;
    for (int i = 0; i < tasks.size() && cause == Activity.WAITING_FOR_WORK; i++) {
      cause = tasks.get(i).task.causeOfWaiting();
    }
    return cause;
  }

  @Override
  public long maxSleepNanos() {
    if (resting) {
      return Math.max(1, throttle.restNanos(context.scheduler().nanos()));
    }
    long sleepNanos = tasks.isEmpty() ? 1_000_000_000L : Agent.super.maxSleepNanos();
    long nowNanos = context.scheduler().nanos();
    for (ScheduledTask scheduled : tasks) {
      sleepNanos = Math.min(sleepNanos, scheduled.task.nanosToFlush(nowNanos));
    }
    return sleepNanos;
  }

  private int runNextTask() {
    tasks.sort(Comparator.comparingLong(scheduled -> scheduled.virtualTime));
    resting = false;
    long nowNanos = context.scheduler().nanos();
    int light = 0;
    for (ScheduledTask scheduled : tasks) {
      light += scheduled.task.isLight(nowNanos) ? 1 : 0;
    }
    for (ScheduledTask scheduled : tasks) {
      scheduled.virtualTime = Math.max(scheduled.virtualTime, lastVirtualTime);

      boolean yields =
          light > 0
              && !scheduled.task.isLight(nowNanos)
              && LongQueryThrottle.helps(scheduled.task.assignment().orders);
      if (yields && throttle.restNanos(nowNanos) > 0) {
        resting = true;
        continue;
      }
      long fromNanos = context.scheduler().nanos();
      currentStage = scheduled.task.assignment().order.id();
      long effort = scheduled.task.effort();
      int work = scheduled.task.step(yields ? throttle.stepRows() : context.limits().stepRows());
      if (work > 0) {
        load.worked(work, scheduled.task.effort() - effort);
        long toNanos = context.scheduler().nanos();
        if (yields) {
          throttle.worked(nowNanos, toNanos, light, tasks.size() - light);
        }
        lastVirtualTime = scheduled.virtualTime;
        // One stage's rows may cost a hundred times another's, so all but lookups pay by time.
        long nanos = scheduled.task.isLight(nowNanos) ? 0 : toNanos - fromNanos;
        long cost = work + Math.min(nanos, LONGEST_CHARGE_NANOS);
        scheduled.virtualTime += cost * stagesOfSameAnalyst(scheduled);
        return work;
      }
    }
    return 0;
  }

  private int stagesOfSameAnalyst(ScheduledTask scheduled) {
    String analyst = scheduled.task.assignment().order.analyst();
    int stages = 0;
    for (ScheduledTask other : tasks) {
      stages += other.task.assignment().order.analyst().equals(analyst) ? 1 : 0;
    }
    return stages;
  }

  @SuppressWarnings("ReferenceEquality")
  private void adoptLatest() {
    Map<Long, StageAssignment> assignments = latest;
    if (assignments == applied) {
      return;
    }
    applied = assignments;
    sharedCredit.setRunningStages(assignments.size());
    for (ScheduledTask scheduled : tasks) {
      StageAssignment before = scheduled.task.assignment();
      if (!before.isContinuedBy(assignments.get(before.order.id()))) {
        scheduled.task.close();
        byStage.remove(before.order.id());
      }
    }
    assignments.forEach((stage, assignment) ->
        byStage
            .computeIfAbsent(
                stage,
                _ ->
                    new ScheduledTask(
                        new StageTask(context, number, assignment, buffer, sharedCredit),
                        lastVirtualTime))
            .task
            .update(assignment));
    tasks.clear();
    tasks.addAll(byStage.values());
  }
}
