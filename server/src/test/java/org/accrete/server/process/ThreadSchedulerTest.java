package org.accrete.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.accrete.core.env.Agent;
import org.junit.jupiter.api.Test;

class ThreadSchedulerTest {
  private static final long FOREVER_NANOS = Duration.ofDays(1).toNanos();

  private final BlockingQueue<String> defects = new LinkedBlockingQueue<>();

  private ThreadScheduler threads() {
    return new ThreadScheduler(
        2, (where, failure) -> defects.add(where + ": " + failure.getMessage()));
  }

  /** The agent never wakes by itself, so one lost wake-up would end the exchange. */
  @Test
  void noWakeUpIsLostHoweverCloseItComesToSleep() {
    AtomicInteger asked = new AtomicInteger();
    AtomicInteger answered = new AtomicInteger();
    Agent echo =
        new Agent() {
          @Override
          public int step() {
            answered.set(asked.get());
            return 0;
          }

          @Override
          public long maxSleepNanos() {
            return FOREVER_NANOS;
          }
        };
    try (ThreadScheduler threads = threads()) {
      Runnable wake = threads.start("echo", echo);
      threads.startAgents();
      Random random = new Random(1);
      for (int round = 1; round <= 5_000; round++) {
        long pauseUntil = System.nanoTime() + random.nextInt(60_000);
        while (System.nanoTime() < pauseUntil) {
          Thread.onSpinWait();
        }
        asked.set(round);
        wake.run();
        Instant deadline = Instant.now().plusSeconds(60);
        while (answered.get() != round) {
          assertTrue(Instant.now().isBefore(deadline), "wake-up " + round + " was lost");
          Thread.onSpinWait();
        }
      }
    }
  }

  @Test
  void whateverAnAgentOrATaskThrowsIsReported() throws InterruptedException {
    try (ThreadScheduler threads = threads()) {
      threads.startAgents();
      threads.start(
          "worker",
          () -> {
            throw new IllegalStateException("broken");
          });
      assertEquals("worker: broken", defects.poll(1, TimeUnit.MINUTES));
      threads.blocking(() -> {
        throw new IllegalStateException("also");
      });
      assertEquals("disk-0: also", defects.poll(1, TimeUnit.MINUTES));
    }
  }
}
