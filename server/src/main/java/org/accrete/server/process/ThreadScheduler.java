package org.accrete.server.process;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Scheduler;
import org.accrete.runtime.pass.PassEngine;
import org.accrete.runtime.worker.Worker;

/** The production scheduler: a thread for each agent, and a pool each for computing and disks. */
public final class ThreadScheduler implements Scheduler, AutoCloseable {
  /** Enough to keep a disk's queue full, and to let one fsync pass a long write. */
  private static final int DISK_THREADS = 16;

  private final List<AgentThread> agents = new CopyOnWriteArrayList<>();
  private final BiConsumer<String, Throwable> onDefect;
  private final ExecutorService computing;
  private final ExecutorService waiting;
  private final Duration betweenLooks;
  private final StuckThreadWatchdog watchdog;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("watchdog").daemon().factory());
  private final BusyMeter workerLoad = new BusyMeter(this::meanIdleNanosOfWorkers, nanos());
  private final TaskTime computingTime = new TaskTime();
  private boolean running;
  private volatile boolean closed;

  /** {@code onDefect} hears of anything that an agent or a task throws, and where. */
  public ThreadScheduler(int workers, BiConsumer<String, Throwable> onDefect) {
    this(workers, StuckThreadWatchdog.BETWEEN_LOOKS, onDefect);
  }

  ThreadScheduler(int workers, Duration betweenLooks, BiConsumer<String, Throwable> onDefect) {
    this.betweenLooks = betweenLooks;
    this.onDefect =
        (where, failure) -> {
          if (!closed) {
            onDefect.accept(where, failure);
          }
        };
    watchdog =
        new StuckThreadWatchdog(
            betweenLooks,
            thread -> ManagementFactory.getThreadMXBean().getThreadUserTime(thread.threadId()),
            this.onDefect);
    // Seals may take one thread for each worker, for minutes.
    computing = pool("compute-", workers + 1);
    waiting = pool("disk-", DISK_THREADS);
  }

  @Override
  public synchronized Runnable start(String name, Agent agent) {
    AgentThread thread = new AgentThread(name, agent, onDefect);
    agents.add(thread);
    if (running) {
      thread.start();
    }
    return thread::wake;
  }

  /** Agents are held until this call, so that none runs before the node is put together. */
  public synchronized void startAgents() {
    running = true;
    agents.forEach(AgentThread::start);
    long millis = betweenLooks.toMillis();
    var _ =
        timer.scheduleWithFixedDelay(
            () -> watchdog.look(agents), millis, millis, TimeUnit.MILLISECONDS);
  }

  /** For how long the oldest step that an agent has in hand has run, to the second. */
  public Duration longestStep() {
    return watchdog.longestStep();
  }

  /** Whether the agents that evaluate rules have lately been busy for most of the time. */
  public boolean workersAreBusy() {
    return workerLoad.isBusy(nanos());
  }

  /** For what share of the last fifth of a second or so the workers have had work. */
  public double workersBusyShare() {
    return workerLoad.share(nanos());
  }

  /** Repeats a brief task, on a thread that no agent can hold up. */
  void every(Duration interval, Runnable task) {
    var _ = timer.scheduleWithFixedDelay(task, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** The agents whose steps compute, and make no calls to the disk as a rule. */
  List<AgentThread> computingAgents() {
    return agents.stream()
        .filter(each -> each.agent() instanceof Worker || each.agent().isUrgent())
        .toList();
  }

  /**
   * For how long the workers, the threads of passes and the computing pool have had work in hand,
   * in all.
   */
  synchronized long wantedForComputingNanos() {
    return computingTime.nanos()
        + agents.stream()
            .filter(each ->
                running
                    && (each.agent() instanceof Worker
                        || each.thread().getName().startsWith(PassEngine.THREAD_PREFIX)))
            .mapToLong(AgentThread::wantedNanos)
            .sum();
  }

  private long meanIdleNanosOfWorkers() {
    return (long)
        agents.stream()
            .filter(each -> each.agent() instanceof Worker)
            .mapToLong(AgentThread::idleNanos)
            .average()
            .orElse(0);
  }

  @Override
  public void compute(Runnable task) {
    computing.execute(() -> computingTime.run(task));
  }

  @Override
  public void blocking(Runnable task) {
    waiting.execute(task);
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public void close() {
    closed = true;
    timer.shutdownNow();
    agents.forEach(AgentThread::stop);
    try {
      for (AgentThread agent : agents) {
        agent.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    computing.close();
    waiting.close();
  }

  /** Callers bound the tasks that they have outstanding. After closing, tasks are dropped. */
  private ExecutorService pool(String name, int size) {
    return new ThreadPoolExecutor(
        size,
        size,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        ThreadPriority.lowered(
            Thread.ofPlatform()
                .name(name, 0)
                .daemon()
                .uncaughtExceptionHandler(
                    (thread, failure) -> onDefect.accept(thread.getName(), failure))
                .factory()),
        new ThreadPoolExecutor.DiscardPolicy());
  }
}
