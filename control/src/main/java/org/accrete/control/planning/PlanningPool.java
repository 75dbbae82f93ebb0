package org.accrete.control.planning;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.accrete.control.api.Refusal;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Scheduler;
import org.accrete.core.query.Cancellation;
import org.jspecify.annotations.Nullable;

/**
 * Compiles and plans off the control thread, so that no program can hold up another analyst's.
 *
 * <p>It is a multilevel feedback queue. A task starts in level 0 and rises as it uses time. With
 * three levels and three threads, at most one task runs in level 2, and at most two above level 0,
 * so a thread is always left for new tasks. A task that cannot rise is stopped, and starts again
 * when its level has room. Within a level, analysts take turns.
 *
 * <p>A full heap stops every slow task, but fails only one that kept much of it. The others start
 * again. If it stays full, they go twice as far each time before they look at it, and so they end.
 * Others may fill or free the heap at any moment, so no one run is proof against a task. But a task
 * is repeatable: if it is to blame, its next runs end in the same way.
 */
public final class PlanningPool {
  /** The time that a task may have used in each level. After the last, it fails. */
  private static final long[] LEVEL_NANOS = {100_000_000L, 2_000_000_000L, 60_000_000_000L};

  /** A longer gap between two checks is taken for a pause of the process, and counts as this. */
  private static final long LONGEST_GAP_NANOS = 250_000_000;

  private static final int RUNS_TO_BLAME = 3;

  private static final int FULL_HEAPS_IN_A_LASTING_SHORTAGE = 3;

  private final Scheduler scheduler;
  private final Executor controlThread;
  private final List<PlannerThread> threads = new ArrayList<>();
  private final HeapReserve reserve = new HeapReserve();

  /** For each level, the waiting tasks by analyst. Bounded by the leader's requests and queries. */
  private final List<SequencedMap<String, Deque<Task<?>>>> queues = new ArrayList<>();

  /** Starts the threads. Futures are completed on the {@code controlThread}. */
  public PlanningPool(Scheduler scheduler, Executor controlThread) {
    this.scheduler = scheduler;
    this.controlThread = controlThread;
    for (int level = 0; level < LEVEL_NANOS.length; level++) {
      queues.add(new LinkedHashMap<>());
      PlannerThread thread = new PlannerThread();
      threads.add(thread);
      thread.waker = scheduler.start("planner-" + level, thread);
    }
  }

  /** The computation must be repeatable. Cancelling the future stops it at its next check. */
  public synchronized <T> CompletableFuture<T> submit(String analyst, Supplier<T> computation) {
    Task<T> task = new Task<>(analyst, computation);
    enqueue(task);
    wakeOne();
    return task.result;
  }

  /** For the end of a leader term. */
  public synchronized void cancelAll() {
    running().forEach(task -> task.abandoned = true);
    queues.forEach(Map::clear);
  }

  private void enqueue(Task<?> task) {
    queues.get(task.level).computeIfAbsent(task.analyst, _ -> new ArrayDeque<>()).add(task);
  }

  private void wakeOne() {
    threads.stream().filter(each -> each.task == null).findFirst().ifPresent(t -> t.waker.run());
  }

  private Stream<Task<?>> running() {
    return threads.stream().flatMap(thread -> Stream.<Task<?>>ofNullable(thread.task));
  }

  private boolean hasRoom(int level) {
    return running().filter(task -> task.level >= level).count() < LEVEL_NANOS.length - level;
  }

  private synchronized Optional<Task<?>> take(PlannerThread thread) {
    thread.task = null;
    for (int level = 0; level < queues.size() && hasRoom(level); level++) {
      Map.Entry<String, Deque<Task<?>>> turn = queues.get(level).pollFirstEntry();
      if (turn != null) {
        Task<?> task = turn.getValue().remove();
        if (!turn.getValue().isEmpty()) {
          queues.get(level).putLast(turn.getKey(), turn.getValue());
        }
        thread.task = task;
        if (queues.stream().anyMatch(queue -> !queue.isEmpty())) {
          wakeOne();
        }
        return Optional.of(task);
      }
    }
    return Optional.empty();
  }

  /** Whether the task may go on in the next level. If not, it has been queued there. */
  private synchronized boolean raise(Task<?> task) {
    boolean goesOn = hasRoom(task.level + 1) && queues.get(task.level + 1).isEmpty();
    if (!goesOn) {
      threads.stream().filter(each -> task.equals(each.task)).forEach(each -> each.task = null);
    }
    task.level++;
    if (!goesOn) {
      enqueue(task);
    }
    return goesOn;
  }

  private synchronized void startAgain(Task<?> task) {
    threads.stream().filter(each -> task.equals(each.task)).forEach(each -> each.task = null);
    if (!task.abandoned) {
      enqueue(task);
    }
  }

  /** Unwinds a computation that has found the heap full. */
  private static final class HeapFull extends RuntimeException {
    private static final long serialVersionUID = 1L;

    HeapFull() {
      super(null, null, false, false);
    }
  }

  /** Unwinds a computation that has been cancelled or queued again. */
  private static final class Stopped extends RuntimeException {
    private static final long serialVersionUID = 1L;

    Stopped() {
      super(null, null, false, false);
    }
  }

  private final class Task<T> {
    final String analyst;
    final Supplier<T> computation;
    final CompletableFuture<T> result = new CompletableFuture<>();
    volatile boolean abandoned;
    int level;
    private LongAdder checks = new LongAdder();
    private @Nullable BooleanSupplier isHeapFull;
    private long checksInRun;
    private long unwatchedChecks;
    private int fullHeaps;
    private int greedyRunsInARow;

    /** By the checks that the run had made. */
    private final Map<Long, Integer> failedAllocations = new HashMap<>();

    /** Of the runs that ended with a failed allocation. */
    private long wastedNanos;

    private long usedNanos;
    private long checkedAtNanos;

    Task(String analyst, Supplier<T> computation) {
      this.analyst = analyst;
      this.computation = computation;
    }

    void run(LongAdder threadChecks) {
      checks = threadChecks;
      checksInRun = 0;
      isHeapFull = null;
      usedNanos = 0;
      long startNanos = scheduler.nanos();
      checkedAtNanos = startNanos;
      HeapReserve.Measurement kept = reserve.new Measurement();
      try {
        check(kept);
        T value = Cancellation.run(() -> check(kept), computation);
        controlThread.execute(() -> result.complete(value));
      } catch (Stopped _) {
        // Nobody wants the result, or a later run will give it.
      } catch (HeapFull _) {
        onFullHeap(kept.planKeptMoreThanTheReserve());
      } catch (RuntimeException e) {
        fail(e);
      } catch (OutOfMemoryError _) {
        onFailedAllocation(startNanos);
      } catch (StackOverflowError _) {
        onLackOfMemory(true);
      } finally {
        kept.close();
      }
    }

    private void onFullHeap(boolean wasGreedy) {
      greedyRunsInARow = wasGreedy ? greedyRunsInARow + 1 : 0;
      // After a greedy run the next goes just as far, or it could not end in the same way.
      if (!wasGreedy && ++fullHeaps >= FULL_HEAPS_IN_A_LASTING_SHORTAGE) {
        unwatchedChecks = 2 * checksInRun;
      }
      onLackOfMemory(greedyRunsInARow == RUNS_TO_BLAME);
    }

    /** It counts only if it keeps failing at one place, in a heap that has room without it. */
    private void onFailedAllocation(long startNanos) {
      boolean isToBlame =
          HeapReserve.hasRoom()
              && failedAllocations.merge(checksInRun, 1, Integer::sum) == RUNS_TO_BLAME;
      wastedNanos += scheduler.nanos() - startNanos;
      if (wastedNanos > LEVEL_NANOS[LEVEL_NANOS.length - 1]) {
        fail(
            Refusal.failed("the leader's heap has been full for a minute; submit the query again"));
      } else {
        onLackOfMemory(isToBlame);
      }
    }

    private void onLackOfMemory(boolean isToBlame) {
      if (isToBlame) {
        fail(tooComplex("more memory than the leader has"));
      } else {
        startAgain(this);
      }
    }

    private void check(HeapReserve.Measurement kept) {
      checks.increment();
      checksInRun++;
      if (greedyRunsInARow == RUNS_TO_BLAME - 1) {
        kept.followGrowth();
      }
      long now = scheduler.nanos();
      usedNanos += Math.min(now - checkedAtNanos, LONGEST_GAP_NANOS);
      checkedAtNanos = now;
      if (isHeapFull == null && usedNanos > LEVEL_NANOS[0] && checksInRun > unwatchedChecks) {
        isHeapFull = kept.watch();
      }
      if (abandoned || result.isDone()) {
        throw new Stopped();
      } else if (isHeapFull != null && isHeapFull.getAsBoolean()) {
        kept.beforeUnwinding();
        throw new HeapFull();
      } else if (usedNanos <= LEVEL_NANOS[level]) {
        return;
      } else if (level == LEVEL_NANOS.length - 1) {
        throw tooComplex("more than " + TimeUnit.NANOSECONDS.toSeconds(LEVEL_NANOS[level]) + " s");
      } else if (!raise(this)) {
        throw new Stopped();
      }
    }

    void fail(RuntimeException cause) {
      controlThread.execute(() -> result.completeExceptionally(cause));
    }
  }

  /** The refusal for a program whose planning takes this much. */
  public static Refusal tooComplex(String cost) {
    return Refusal.failed(
        "planning takes %s; split its longest rules, and give each `;` group a relation of its own"
            .formatted(cost));
  }

  private final class PlannerThread implements Agent {
    private final LongAdder checks = new LongAdder();
    Runnable waker = () -> {};
    @Nullable Task<?> task;

    @Override
    public int step() {
      Optional<Task<?>> next = take(this);
      next.ifPresent(taken -> taken.run(checks));
      return next.isPresent() ? 1 : 0;
    }

    @Override
    public long signsOfLife() {
      return checks.sum();
    }

    /** The task in hand has not been checking. Its query fails, and is not planned again. */
    @Override
    public void onStuck() {
      synchronized (PlanningPool.this) {
        if (task != null) {
          task.fail(tooComplex("too long"));
        }
      }
    }

    /** Every query waits for the planner between its stages. */
    @Override
    public boolean isUrgent() {
      return true;
    }

    @Override
    public long maxSleepNanos() {
      return Duration.ofMinutes(1).toNanos();
    }
  }
}
