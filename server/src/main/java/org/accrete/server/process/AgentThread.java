package org.accrete.server.process;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.accrete.core.env.Agent;

/**
 * One agent on one thread, which spins briefly when the agent runs out of work and then sleeps.
 *
 * <p>No wake-up is lost: a waker sets {@code woken} before it reads {@code asleep}, and the thread
 * sets {@code asleep} before it reads {@code woken}, so at least one sees the other.
 */
final class AgentThread implements StuckThreadWatchdog.Watched {
  /**
   * About what it costs to sleep and be woken: spinning longer wastes a shared core. On the only
   * core it would just keep out the thread that has work to give.
   */
  private static final long SPIN_NANOS =
      Runtime.getRuntime().availableProcessors() > 1 ? 30_000 : 0;

  /** Busy processors wake a thread sooner than this, so one that wakes later was held up. */
  private static final long LATE_NANOS = 25_000_000;

  private final Agent agent;
  private final Thread thread;
  private final AtomicBoolean woken = new AtomicBoolean();
  private final AtomicLong stepInHand = new AtomicLong();
  private final AtomicLong idleNanos = new AtomicLong();
  private final AtomicLong oversleptNanos = new AtomicLong();
  private volatile long startNanos = System.nanoTime();
  private volatile long idleSinceNanos;
  private volatile boolean asleep;
  private volatile boolean stopped;

  AgentThread(String name, Agent agent, BiConsumer<String, Throwable> onDefect) {
    this.agent = agent;
    thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .uncaughtExceptionHandler((_, failure) -> onDefect.accept(name, failure))
            .unstarted(this::run);
  }

  @Override
  public Thread thread() {
    return thread;
  }

  @Override
  public Agent agent() {
    return agent;
  }

  @Override
  public long step() {
    long step = stepInHand.get();
    return step == 0 ? 0 : step + agent.signsOfLife();
  }

  /** How long it has been without work since it started. */
  long idleNanos() {
    return idleNanos.get() + (asleep ? System.nanoTime() - idleSinceNanos : 0);
  }

  /** How long it has had work in hand, or has been kept from waking, since it started. */
  long wantedNanos() {
    return System.nanoTime() - startNanos - idleNanos() + oversleptNanos.get();
  }

  void start() {
    startNanos = System.nanoTime();
    thread.start();
  }

  void wake() {
    if (!woken.getAndSet(true) && asleep) {
      LockSupport.unpark(thread);
    }
  }

  void stop() {
    stopped = true;
    LockSupport.unpark(thread);
  }

  void join() throws InterruptedException {
    thread.join();
  }

  private void run() {
    if (!agent.isUrgent()) {
      ThreadPriority.lower();
    }
    for (long step = 1; !stopped; step++) {
      woken.set(false);
      stepInHand.lazySet(step);
      int work = agent.step();
      stepInHand.lazySet(0);
      if (work == 0) {
        idle();
      }
    }
  }

  private void idle() {
    long start = System.nanoTime();
    idleSinceNanos = start;
    while (!woken.get() && System.nanoTime() - start < SPIN_NANOS) {
      Thread.onSpinWait();
    }
    asleep = true;
    long sleepNanos = woken.get() ? 0 : agent.maxSleepNanos();
    LockSupport.parkNanos(sleepNanos);
    asleep = false;
    long sleptNanos = System.nanoTime() - start;
    idleNanos.addAndGet(sleptNanos);
    if (sleptNanos - sleepNanos > LATE_NANOS) {
      oversleptNanos.addAndGet(sleptNanos - sleepNanos);
    }
  }
}
