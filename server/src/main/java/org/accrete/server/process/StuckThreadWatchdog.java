package org.accrete.server.process;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.accrete.core.env.Agent;

/**
 * Notices an agent whose step does not end. Steps are meant to be bounded, so that is a defect, and
 * the node would go on answering heartbeats while every query waited for it.
 *
 * <p>First the thread's stack is logged. Then the agent is told, and a worker fails the query that
 * it is stuck in, so that the next step cannot pass the defect on to other nodes. Last, the process
 * ends. Time is counted in looks and in processor time outside the kernel, so a pause of the
 * process counts for nothing, and paging, which a large query brings to every node at once, only as
 * waiting.
 */
final class StuckThreadWatchdog {
  static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  private static final Logger LOG = Logger.getLogger(StuckThreadWatchdog.class.getName());
  private static final int LOG_AFTER_LOOKS = 10;

  /** In the time between looks, as is the next. */
  private static final int TELL_AFTER_COMPUTING = 60;

  private static final int END_AFTER_COMPUTING = 90;

  /** For a thread that waits, for a lock or a disk, and uses no processor time. */
  private static final int END_AFTER_LOOKS = 600;

  /** An agent's thread, as the watchdog sees it. */
  interface Watched {
    Thread thread();

    Agent agent();

    /** Different for each step, and 0 between steps. */
    long step();
  }

  private record ProgressSample(long step, long cpuNanos, int looks) {}

  private final Map<Watched, ProgressSample> sightings = new HashMap<>();
  private final Duration betweenLooks;
  private final ToLongFunction<Thread> cpuNanos;
  private final BiConsumer<String, Throwable> onDefect;
  private volatile int longestStepLooks;

  StuckThreadWatchdog(
      Duration betweenLooks,
      ToLongFunction<Thread> cpuNanos,
      BiConsumer<String, Throwable> onDefect) {
    this.betweenLooks = betweenLooks;
    this.cpuNanos = cpuNanos;
    this.onDefect = onDefect;
  }

  /** For how long the oldest step now in hand has run. Safe for any thread. */
  Duration longestStep() {
    return betweenLooks.multipliedBy(longestStepLooks);
  }

  void look(List<? extends Watched> threads) {
    try {
      longestStepLooks = threads.stream().mapToInt(this::lookAt).max().orElse(0);
    } catch (OutOfMemoryError heapIsFull) {
      // A timer never runs a task again once it has thrown, and the node may outlive this.
    }
  }

  private int lookAt(Watched watched) {
    long step = watched.step();
    ProgressSample first = sightings.get(watched);
    if (step == 0 || first == null || first.step != step) {
      sightings.put(
          watched,
          new ProgressSample(step, step == 0 ? 0 : cpuNanos.applyAsLong(watched.thread()), 0));
      return 0;
    }
    int looks = first.looks + 1;
    sightings.put(watched, new ProgressSample(step, first.cpuNanos, looks));
    long computing =
        (cpuNanos.applyAsLong(watched.thread()) - first.cpuNanos) / betweenLooks.toNanos();
    if (computing >= TELL_AFTER_COMPUTING) {
      watched.agent().onStuck();
    }
    if (computing >= END_AFTER_COMPUTING || looks >= END_AFTER_LOOKS) {
      onDefect.accept(watched.thread().getName(), stackOf(watched, looks));
    } else if (looks == LOG_AFTER_LOOKS) {
      LOG.log(
          Level.WARNING,
          "thread " + watched.thread().getName() + " may be stuck",
          stackOf(watched, looks));
    }
    return looks;
  }

  private Throwable stackOf(Watched watched, int looks) {
    Throwable stack =
        new IllegalStateException(
            "one step has taken " + betweenLooks.multipliedBy(looks).toSeconds() + " s so far");
    stack.setStackTrace(watched.thread().getStackTrace());
    return stack;
  }
}
