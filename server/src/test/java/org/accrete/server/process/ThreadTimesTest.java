package org.accrete.server.process;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.management.ManagementFactory;
import java.util.concurrent.CountDownLatch;
import org.accrete.core.time.Activity;
import org.accrete.runtime.pass.PassEngine;
import org.junit.jupiter.api.Test;

class ThreadTimesTest {
  private static final long BUSY_NANOS = 50_000_000;

  @Test
  void theThreadsOfPassesCompute() throws InterruptedException {
    ThreadTimes times = new ThreadTimes();
    times.update();
    long before = times.nanos(Activity.COMPUTING);
    CountDownLatch spent = new CountDownLatch(1);
    try (ThreadScheduler threads = new ThreadScheduler(1, (_, _) -> {})) {
      var _ =
          threads.start(
              PassEngine.THREAD_PREFIX + 1,
              () -> {
                if (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < BUSY_NANOS) {
                  return 1;
                }
                spent.countDown();
                return 0;
              });
      threads.startAgents();
      spent.await();
      times.update();
      assertTrue(times.nanos(Activity.COMPUTING) - before >= BUSY_NANOS);
      assertTrue(threads.wantedForComputingNanos() >= BUSY_NANOS / 2);
    }
  }
}
