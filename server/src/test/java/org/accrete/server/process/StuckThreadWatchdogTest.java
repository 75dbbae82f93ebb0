package org.accrete.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.accrete.core.env.Agent;
import org.junit.jupiter.api.Test;

class StuckThreadWatchdogTest implements StuckThreadWatchdog.Watched {
  private final List<String> events = new ArrayList<>();
  private long cpuNanos;
  private long step = 1;
  private final StuckThreadWatchdog watchdog =
      new StuckThreadWatchdog(_ -> cpuNanos, (_, _) -> events.add("ended"));

  @Test
  void anAgentIsToldBeforeTheProcessEnds() {
    look(55, 1);
    assertEquals(List.of(), events);
    assertEquals(54, watchdog.longestStep().toSeconds());
    look(40, 1);
    assertEquals(List.of("told", "ended"), events.stream().distinct().toList());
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
