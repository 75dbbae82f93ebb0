package org.accrete.server.process;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.control.port.Hardware;
import org.accrete.core.time.Activity;
import org.accrete.core.time.ProcessorUse;

/** What this process can measure of its real processors and disk. */
public final class MachineHardware implements Hardware {
  /** About 25 microseconds. */
  private static final int MULTIPLICATIONS = 20_000;

  /** One timing may be interrupted. */
  private static final int TIMINGS = 3;

  /** If the process gets this much of its workers' cores, they wait only for its other threads. */
  private static final double FAIR_SHARE = 0.4;

  private static final Duration TICK = Duration.ofMillis(100);

  /** Totals, in nanoseconds. */
  private record Sample(long atNanos, long wanted, long ofAgents, long ofProcess) {}

  private final ThreadMXBean threadClocks = ManagementFactory.getThreadMXBean();
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final ThreadFactory testThreads =
      ThreadPriority.lowered(Thread.ofPlatform().name("speed-test-", 0).daemon().factory());
  private final AtomicLong quickestNanos = new AtomicLong(Long.MAX_VALUE);
  private final ThreadScheduler threads;
  private final MeteredDisk disk;
  private final PageWaits pageWaits = new PageWaits();
  private final ThreadTimes threadTimes = new ThreadTimes();
  private final SystemIdleTime idleTime = new SystemIdleTime(Path.of("/proc"));
  private final int workers;
  private Sample last = new Sample(System.nanoTime(), 0, 0, 0);
  private long usedNanos;
  private long runningAtNanos = System.nanoTime();
  private long pausedNanos;

  /** Keeps the compiler from dropping the multiplications. */
  private volatile long product = 3;

  public MachineHardware(ThreadScheduler threads, MeteredDisk disk, int workers) {
    this.threads = threads;
    this.disk = disk;
    this.workers = workers;
    threads.every(TICK, this::pausedNanos);
  }

  @Override
  public ProcessorTime processorTime() {
    List<AgentThread> timed = threads.computingAgents();
    long total =
        timed.stream()
            .mapToLong(each -> Math.max(0, threadClocks.getThreadCpuTime(each.thread().threadId())))
            .sum();
    Sample now =
        new Sample(
            System.nanoTime(),
            timed.stream().mapToLong(AgentThread::wantedNanos).sum(),
            total,
            system.getProcessCpuTime());
    boolean hadItsShare =
        now.ofProcess() - last.ofProcess()
            >= FAIR_SHARE * workers * (now.atNanos() - last.atNanos());
    long gotNanos = hadItsShare ? now.wanted() - last.wanted() : now.ofAgents() - last.ofAgents();
    usedNanos += (long) (gotNanos * clockRate());
    last = now;
    return new ProcessorTime(now.wanted(), usedNanos);
  }

  @Override
  public ProcessorUse processorUse() {
    threadTimes.update();
    Optional<SystemIdleTime.Totals> idle = idleTime.read();
    return new ProcessorUse(
        idle.map(SystemIdleTime.Totals::processors).orElse(workers),
        system.getProcessCpuTime(),
        threadTimes.nanos(Activity.COMPUTING),
        threadTimes.nanos(Activity.SENDING),
        threadTimes.nanos(Activity.DISK),
        threads.wantedForComputingNanos(),
        disk.busyNanos(),
        idle.map(SystemIdleTime.Totals::ioWaitNanos).orElse(0L),
        idle.stream().mapToLong(SystemIdleTime.Totals::idleNanos).findAny());
  }

  /** Any thread's call shows that the process is running. */
  @Override
  public synchronized long pausedNanos() {
    long gapNanos = System.nanoTime() - runningAtNanos;
    runningAtNanos += gapNanos;
    pausedNanos += gapNanos > 3 * TICK.toNanos() ? gapNanos : 0;
    return pausedNanos;
  }

  @Override
  public DiskActivity diskActivity() {
    DiskActivity calls = disk.activity();
    long pageNanos =
        pageWaits.longestNanos(threads.computingAgents(), System.nanoTime() - pausedNanos());
    return new DiskActivity(
        calls.busyNanos(),
        calls.bytes(),
        calls.pagedBytes(),
        Math.max(calls.oldestCallNanos(), pageNanos),
        calls.largestCallBytes());
  }

  @Override
  public CompletableFuture<Double> testProcessors(long nanos) {
    long startNanos = System.nanoTime();
    long processBefore = system.getProcessCpuTime();
    CompletableFuture<Spin> spun = CompletableFuture.completedFuture(Spin.NONE);
    for (int i = 0; i < workers; i++) {
      spun =
          spun.thenCombine(
              CompletableFuture.supplyAsync(
                  () -> spinUntil(startNanos + nanos), task -> testThreads.newThread(task).start()),
              Spin::plus);
    }
    return spun.thenApply(ofTest -> {
      double offeredNanos = (double) workers * (System.nanoTime() - startNanos);
      return clockRate() * ofTest.speed(system.getProcessCpuTime() - processBefore, offeredNanos);
    });
  }

  private Spin spinUntil(long endNanos) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - endNanos < 0) {
      timeMultiplications();
    }
    return Spin.ofThisThread(
        threadClocks.getCurrentThreadCpuTime(), System.nanoTime() - startNanos);
  }

  /** As a fraction of the best so far. An overheated processor gives all its time, but slowly. */
  private double clockRate() {
    long nanos = Long.MAX_VALUE;
    for (int i = 0; i < TIMINGS; i++) {
      nanos = Math.min(nanos, timeMultiplications());
    }
    return (double) quickestNanos.accumulateAndGet(nanos, Math::min) / nanos;
  }

  private long timeMultiplications() {
    long startNanos = System.nanoTime();
    long value = product;
    for (int i = 0; i < MULTIPLICATIONS; i++) {
      value = value * value + 1;
    }
    product = value;
    return Math.max(1, System.nanoTime() - startNanos);
  }
}
