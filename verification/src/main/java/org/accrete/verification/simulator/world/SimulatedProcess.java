package org.accrete.verification.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.accrete.control.port.Hardware;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Scheduler;
import org.accrete.verification.programs.SeededRandom;

/**
 * One incarnation of a node. Its agents' steps and its tasks are events at random times, so a seed
 * picks their interleaving. Nothing of it runs while it is paused, or ever again once it is killed.
 */
public final class SimulatedProcess implements Scheduler, Hardware {
  private final Timeline timeline;
  private final LatencyModel latencies;
  private final SeededRandom random;
  private final long clockOffset;
  private final List<Runner> runners = new ArrayList<>();
  private final List<Runnable> overdue = new ArrayList<>();
  private final DiskQueue disk;
  private boolean alive = true;
  private int pauses;
  private long pausedAt;
  private long pausedNanos;
  private int slowdown = 1;
  private long urgentTaskNanos;
  private long wantedNanos;
  private long usedNanos;

  public SimulatedProcess(
      Timeline timeline, LatencyModel latencies, SeededRandom random, DiskQueue disk) {
    this.disk = disk;
    this.timeline = timeline;
    this.latencies = latencies;
    this.random = random;
    this.clockOffset = random.bits() >> 3;
  }

  @Override
  public Runnable start(String name, Agent agent) {
    Runner runner = new Runner(agent);
    runners.add(runner);
    runner.wake();
    return runner::wake;
  }

  @Override
  public void compute(Runnable task) {
    after(slowdown * latencies.around(latencies.task(), random), task);
  }

  @Override
  public void blocking(Runnable task) {
    compute(() -> {
      if (disk.isSick()) {
        disk.await(0, () -> run(() -> runAndOccupyDisk(task)));
      } else {
        task.run();
      }
    });
  }

  private void runAndOccupyDisk(Runnable task) {
    long before = disk.accessedBytes();
    task.run();
    disk.await(disk.accessedBytes() - before, () -> {});
  }

  @Override
  public ProcessorTime processorTime() {
    long ahead =
        runners.stream().mapToLong(each -> Math.max(0, each.busyUntil - timeline.now())).sum();
    return new ProcessorTime(wantedNanos - ahead + pausedNanos, usedNanos - ahead / slowdown);
  }

  @Override
  public long pausedNanos() {
    return pausedNanos;
  }

  @Override
  public DiskActivity diskActivity() {
    return disk.activity();
  }

  @Override
  public CompletableFuture<Double> testProcessors(long nanos) {
    long start = timeline.now();
    long pausedBefore = pausedNanos;
    CompletableFuture<Double> speed = new CompletableFuture<>();
    after(
        nanos,
        () ->
            speed.complete(
                (1 - (double) (pausedNanos - pausedBefore) / (timeline.now() - start)) / slowdown));
    return speed;
  }

  /** From now on its tasks, and its agents but the urgent ones, take so many times as long. */
  public void setSlowdown(int times) {
    slowdown = times;
  }

  /** From now on its urgent agents take so much longer for each thing that they do. */
  public void setUrgentTaskNanos(long nanos) {
    urgentTaskNanos = nanos;
  }

  @Override
  public long nanos() {
    return timeline.now() + clockOffset;
  }

  /** Runs the action inside this process, after a delay and any pause. */
  public void after(long nanos, Runnable action) {
    timeline.after(nanos, () -> run(action));
  }

  /** Runs the action inside this process, now or after the pause. */
  public void run(Runnable action) {
    if (isRunning()) {
      action.run();
    } else if (alive) {
      overdue.add(action);
    }
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isRunning() {
    return alive && pauses == 0;
  }

  public void pause() {
    pausedAt = pauses++ == 0 ? timeline.now() : pausedAt;
  }

  public void resume() {
    if (--pauses == 0) {
      pausedNanos += timeline.now() - pausedAt;
      overdue.forEach(action -> after(latencies.step(0, random), action));
      overdue.clear();
    }
  }

  public void kill() {
    alive = false;
    overdue.clear();
  }

  /** Plays the thread of one agent. */
  private final class Runner {
    private final Agent agent;

    private boolean due;
    private boolean stepping;
    private boolean wokenMeanwhile;
    private long naps;
    private long busyUntil;

    Runner(Agent agent) {
      this.agent = agent;
    }

    void wake() {
      if (stepping) {
        wokenMeanwhile = true;
      } else if (!due) {
        stepAfter(0);
      }
    }

    private void stepAfter(int work) {
      due = true;
      naps++;
      long nanos = latencies.step(work, random);
      long slowed = agent.isUrgent() ? nanos + work * urgentTaskNanos : slowdown * nanos;
      if (!agent.isUrgent()) {
        usedNanos += nanos;
        wantedNanos += slowed;
        busyUntil = timeline.now() + slowed;
      }
      stepAfterRunningFor(slowed);
    }

    private void stepAfterRunningFor(long nanos) {
      long start = timeline.now() - pausedNanos;
      after(
          nanos,
          () -> {
            long leftNanos = start + nanos - (timeline.now() - pausedNanos);
            if (leftNanos > 0) {
              stepAfterRunningFor(leftNanos);
            } else {
              step();
            }
          });
    }

    private void step() {
      due = false;
      wokenMeanwhile = false;
      stepping = true;
      long accessedBefore = disk.accessedBytes();
      int work = agent.step();
      stepping = false;
      if (disk.isSick() && disk.accessedBytes() > accessedBefore) {
        due = true;
        disk.await(disk.accessedBytes() - accessedBefore, () -> stepAfter(work));
      } else if (work > 0 || wokenMeanwhile) {
        stepAfter(work);
      } else {
        long nap = naps;
        after(
            Math.clamp(agent.maxSleepNanos(), Timeline.MICROSECOND, 3600 * Timeline.SECOND),
            () -> {
              if (nap == naps) {
                naps++;
                step();
              }
            });
      }
    }
  }
}
