package org.accrete.core.env;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Tasks for one agent, from any thread. It needs no bound of its own: every sender has a bounded
 * number of requests unanswered, and repeats them only at a fixed rate.
 */
public final class Mailbox implements Executor {
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private volatile Runnable waker = () -> {};

  /** Starts the agent that empties this mailbox. */
  public void open(Scheduler scheduler, String name, Agent agent) {
    waker = scheduler.start(name, agent);
    waker.run();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    waker.run();
  }

  /** Runs up to so many tasks, and says how many. */
  public int run(int most) {
    int done = 0;
    for (Runnable task; done < most && (task = tasks.poll()) != null; done++) {
      task.run();
    }
    return done;
  }
}
