package org.accrete.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.accrete.core.env.Agent;
import org.junit.jupiter.api.Test;

class StuckThreadWatchdogTest implements StuckThreadWatchdog.Watched {
  private final List<String> events = new ArrayList<>();
  private long cpuNanos;
  private long step = 1;
  private final StuckThreadWatchdog watchdog =
      new StuckThreadWatchdog(
          StuckThreadWatchdog.BETWEEN_LOOKS, _ -> cpuNanos, (_, _) -> events.add("ended"));

  @Test
  void anAgentIsToldBeforeTheProcessEnds() {
    look(55, 1);
    assertEquals(List.of(), events);
    assertEquals(54, watchdog.longestStep().toSeconds());
    look(40, 1);
    assertEquals(List.of("told", "ended"), events.stream().distinct().toList());
  }

  @Test
  void anAgentIsToldFirstEvenByALookThatComesLate() {
    look(55, 1);
    look(1, 40);
    assertEquals(List.of("told", "ended"), events);
  }

  @Test
  void aStepIsLoggedOnceAfterTenSeconds() {
    Logger log = Logger.getLogger(StuckThreadWatchdog.class.getName());
    log.setLevel(Level.WARNING);
    log.setFilter(record -> !events.add(record.getThrown().getMessage()));
    try {
      look(10, 0);
      assertEquals(List.of(), events);
      look(100, 0);
      assertEquals(List.of("one step has taken 10 s so far"), events);
    } finally {
      log.setFilter(null);
      log.setLevel(null);
    }
  }

  @Test
  void aBusyAgentWhoseStepsEndIsLeftAlone() {
    for (; step < 1000; step++) {
      look(2, 1);
    }
    assertEquals(List.of(), events);
  }

  @Test
  void aThreadThatWaitsFailsNoQueryButEndsTheProcessAtLast() {
    look(500, 0);
    assertEquals(List.of(), events);
    look(101, 0);
    assertEquals(List.of("ended"), events);
  }

  @Test
  void aFullHeapDoesNotStopTheWatchdog() {
    StuckThreadWatchdog starved =
        new StuckThreadWatchdog(
            StuckThreadWatchdog.BETWEEN_LOOKS,
            _ -> {
              throw new OutOfMemoryError();
            },
            (_, _) -> events.add("ended"));
    // JUnit would end the whole run if the error escaped.
    assertFalse(
        CompletableFuture.runAsync(() -> starved.look(List.of(this)), Runnable::run)
            .isCompletedExceptionally());
    assertEquals(List.of(), events);
  }

  @Test
  void aRealThreadThatComputesIsToldAndEndsTheProcess() throws Exception {
    assertEquals(List.of("told", "ended stuck"), watchRealThread(Thread::onSpinWait));
  }

  @Test
  void aRealThreadThatWaitsIsNotTold() throws Exception {
    assertEquals(List.of("ended stuck"), watchRealThread(() -> LockSupport.parkNanos(50_000_000)));
  }

  /** With the real timer and the real processor time, but 200 times as fast. */
  private static List<String> watchRealThread(Runnable whileStuck) throws Exception {
    Set<String> seen = new CopyOnWriteArraySet<>();
    CompletableFuture<Throwable> ended = new CompletableFuture<>();
    Agent stuck =
        new Agent() {
          @Override
          public int step() {
            while (!ended.isDone()) {
              whileStuck.run();
            }
            return 0;
          }

          @Override
          public void onStuck() {
            seen.add("told");
          }
        };
    try (ThreadScheduler scheduler =
        new ThreadScheduler(
            1,
            Duration.ofMillis(5),
            (thread, stack) -> {
              seen.add("ended " + thread);
              ended.complete(stack);
            })) {
      scheduler.start("stuck", stuck);
      scheduler.startAgents();
      try {
        StackTraceElement[] stack = ended.get(2, TimeUnit.MINUTES).getStackTrace();
        assertTrue(Stream.of(stack).anyMatch(frame -> frame.getMethodName().equals("step")));
      } finally {
        ended.cancel(false);
      }
    }
    return List.copyOf(seen);
  }

  private void look(int times, int cpuSecondsEach) {
    for (int i = 0; i < times; i++) {
      cpuNanos += cpuSecondsEach * 1_000_000_000L;
      watchdog.look(List.of(this));
    }
  }

  @Override
  public Thread thread() {
    return Thread.currentThread();
  }

  @Override
  public Agent agent() {
    return new Agent() {
      @Override
      public int step() {
        return 0;
      }

      @Override
      public void onStuck() {
        events.add("told");
      }
    };
  }

  @Override
  public long step() {
    return step;
  }
}
