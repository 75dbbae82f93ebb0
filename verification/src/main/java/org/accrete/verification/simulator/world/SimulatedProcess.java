package org.accrete.verification.simulator.world;

import java.util.ArrayList;
import java.util.List;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Scheduler;
import org.accrete.verification.programs.SeededRandom;

/**
 * One incarnation of a node. Its agents' steps and its tasks are events at random times, so a seed
 * picks their interleaving. Nothing of it runs while it is paused, or ever again once it is killed.
 */
public final class SimulatedProcess implements Scheduler {
  private final Timeline timeline;
  private final LatencyModel latencies;
  private final SeededRandom random;
  private final long clockOffset;
  private final List<Runnable> overdue = new ArrayList<>();
  private boolean alive = true;
  private int pauses;

  public SimulatedProcess(Timeline timeline, LatencyModel latencies, SeededRandom random) {
    this.timeline = timeline;
    this.latencies = latencies;
    this.random = random;
    this.clockOffset = random.bits() >> 3;
  }

  @Override
  public Runnable start(String name, Agent agent) {
    Runner runner = new Runner(agent);
    runner.wake();
    return runner::wake;
  }

  @Override
  public void compute(Runnable task) {
    after(latencies.around(latencies.task(), random), task);
  }

  @Override
  public void blocking(Runnable task) {
    compute(task);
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
    pauses++;
  }

  public void resume() {
    if (--pauses == 0) {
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
      after(latencies.step(work, random), this::step);
    }

    private void step() {
      due = false;
      wokenMeanwhile = false;
      stepping = true;
      int work = agent.step();
      stepping = false;
      if (work > 0 || wokenMeanwhile) {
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
