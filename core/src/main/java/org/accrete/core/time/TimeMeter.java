package org.accrete.core.time;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.accrete.core.usage.ResourceUsage;

/**
 * One node's running totals of time by {@link Activity}, and of each {@link Tally}. Safe for any
 * thread.
 *
 * <p>A node has as many processors as workers, unless it may run on fewer. The system says how much
 * of their time was used, and by which threads. What the node could have used and did not is
 * waiting. That is split between the causes in proportion to the time for which each was declared,
 * and what nobody explains is waiting for work.
 */
public final class TimeMeter {
  /** The system counts idle time in ticks, so one reading may be ahead by this much. */
  private static final long TICK_NANOS = 10_000_000;

  /** A declared wait. Closing it again does nothing. */
  public interface Wait extends AutoCloseable {
    @Override
    void close();
  }

  /** One worker's wait, which is cheap to repeat. It belongs to that worker's thread. */
  public final class Waiter {
    private Activity cause = Activity.WAITING_FOR_WORK;

    private Waiter() {}

    /** Lasts until the next call. A worker that is busy, or merely has no work, passes that. */
    public void waitsFor(Activity next) {
      if (next != cause) {
        declare(cause, -1);
        declare(next, 1);
        cause = next;
      }
    }
  }

  /**
   * The totals at one moment.
   *
   * @param nanos by the ordinal of the activity, summed over the processors
   * @param counts by the ordinal of the tally
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Reading(long atNanos, long[] nanos, long[] counts) {
    public long nanos(Activity activity) {
      return nanos[activity.ordinal()];
    }

    public long count(Tally tally) {
      return counts[tally.ordinal()];
    }
  }

  private final int workers;
  private final LongSupplier clock;
  private final Supplier<ProcessorUse> processors;
  private final Supplier<ResourceUsage> resources;
  private final LongAdder[] counts = new LongAdder[Tally.ALL.size()];

  /** Guards the next three, so that no worker waits while the system is read. */
  private final Object declarations = new Object();

  private final int[] waiters = new int[Activity.ALL.size()];
  private final long[] declaredNanos = new long[Activity.ALL.size()];
  private long declaredUntilNanos;

  private final long[] nanos = new long[Activity.ALL.size()];
  private ProcessorUse last;
  private long lastNanos;
  private long unspentIdleNanos;
  private long upkeepNanos;

  public TimeMeter(
      int workers,
      LongSupplier clock,
      Supplier<ProcessorUse> processors,
      Supplier<ResourceUsage> resources) {
    this.workers = workers;
    this.clock = clock;
    this.processors = processors;
    this.resources = resources;
    Arrays.setAll(counts, _ -> new LongAdder());
    last = processors.get();
    lastNanos = clock.getAsLong();
    declaredUntilNanos = lastNanos;
    upkeepNanos = upkeepOf(last);
  }

  public Waiter waiter() {
    return new Waiter();
  }

  /** Says that until the result is closed, the node's idle processors wait for this. */
  public Wait begin(Activity cause) {
    declare(cause, workers);
    AtomicBoolean closed = new AtomicBoolean();
    return () -> declare(cause, closed.getAndSet(true) ? 0 : -workers);
  }

  /** The same, until the future completes in any way. Returns that future. */
  public <T> CompletableFuture<T> awaiting(Activity cause, CompletableFuture<T> future) {
    Wait wait = begin(cause);
    var _ = future.whenComplete((_, _) -> wait.close());
    return future;
  }

  public void add(Tally tally, long amount) {
    counts[tally.ordinal()].add(amount);
  }

  /** Asks the system, which takes up to a millisecond. No total ever falls. */
  public synchronized Reading read() {
    ProcessorUse now = processors.get();
    long nowNanos = clock.getAsLong();
    account(now, nowNanos - lastNanos);
    last = now;
    lastNanos = nowNanos;
    long[] counted = Arrays.stream(counts).mapToLong(LongAdder::sum).toArray();
    ResourceUsage used = resources.get();
    counted[Tally.SENT_BYTES.ordinal()] = used.networkBytes();
    counted[Tally.WRITTEN_BYTES.ordinal()] = used.diskBytes();
    return new Reading(nowNanos, nanos.clone(), counted);
  }

  private void account(ProcessorUse now, long elapsedNanos) {
    int owned = Math.min(workers, now.processors());
    long computing = spend(Activity.COMPUTING, now.computingNanos() - last.computingNanos());
    long upkeep = spend(Activity.UPKEEP, upkeepOf(now) - upkeepNanos);
    upkeepNanos += upkeep;
    long others =
        upkeep
            + spend(Activity.SENDING, now.sendingNanos() - last.sendingNanos())
            + spend(Activity.DISK, now.diskNanos() - last.diskNanos());
    long free = Math.max(0, owned * elapsedNanos - computing - others);
    long wanted = now.wantedNanos() - last.wantedNanos();
    long stalled = Math.max(0, wanted - computing);

    // Other processes may be the ones that wait for the disk.
    long ownIoWait =
        Math.min(
            now.ioWaitNanos() - last.ioWaitNanos(),
            stalled + now.diskCallNanos() - last.diskCallNanos());
    long onDisk = spend(Activity.DISK, Math.min(free, ownIoWait));
    free -= onDisk;

    // A process that is stopped or throttled leaves processors idle, so its stalls count too,
    // unless its own other threads caused them. They do so less with processors to spare.
    long displaced = others * owned / now.processors();
    long stopped = Math.min(stalled, owned * elapsedNanos - computing) - displaced - onDisk;
    long lost =
        spend(Activity.STOLEN, Math.max(free - takeIdle(now, onDisk, free, owned), stopped));
    splitWaiting(Math.max(0, free - lost), workers * elapsedNanos - wanted);
  }

  /** How much of the time that the node left unused was really idle. */
  private long takeIdle(ProcessorUse now, long onDiskNanos, long freeNanos, int owned) {
    if (now.idleNanos().isEmpty() || last.idleNanos().isEmpty()) {
      return freeNanos;
    }
    long idle =
        unspentIdleNanos
            + (now.idleNanos().getAsLong() - last.idleNanos().getAsLong())
            + (now.ioWaitNanos() - last.ioWaitNanos() - onDiskNanos);
    long taken = Math.clamp(idle, 0, freeNanos);
    unspentIdleNanos = Math.min(idle - taken, 2 * TICK_NANOS * owned);
    return taken;
  }

  private void splitWaiting(long waitingNanos, long workersIdleNanos) {
    long[] declared;
    synchronized (declarations) {
      accrueDeclared();
      declared = declaredNanos.clone();
      Arrays.fill(declaredNanos, 0);
    }
    double whole = Math.max(1, Math.max(workersIdleNanos, Arrays.stream(declared).sum()));
    long unexplained = waitingNanos;
    for (Activity cause : Activity.WAITS) {
      unexplained -= spend(cause, (long) (waitingNanos * (declared[cause.ordinal()] / whole)));
    }
    var _ = spend(Activity.WAITING_FOR_WORK, unexplained);
  }

  private long spend(Activity activity, long spentNanos) {
    long counted = Math.max(0, spentNanos);
    nanos[activity.ordinal()] += counted;
    return counted;
  }

  private static long upkeepOf(ProcessorUse use) {
    return use.processNanos() - use.computingNanos() - use.sendingNanos() - use.diskNanos();
  }

  private void declare(Activity cause, int change) {
    if (!cause.isWaiting()) {
      throw new IllegalArgumentException(cause + " is no cause of waiting");
    } else if (cause != Activity.WAITING_FOR_WORK) {
      synchronized (declarations) {
        accrueDeclared();
        waiters[cause.ordinal()] += change;
      }
    }
  }

  private void accrueDeclared() {
    long nowNanos = clock.getAsLong();
    for (int cause = 0; cause < waiters.length; cause++) {
      declaredNanos[cause] += Math.min(workers, waiters[cause]) * (nowNanos - declaredUntilNanos);
    }
    declaredUntilNanos = nowNanos;
  }
}
