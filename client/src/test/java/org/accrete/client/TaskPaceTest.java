package org.accrete.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TaskPaceTest {
  private final AtomicLong clock = new AtomicLong();

  @Test
  void onlyATaskThatNoneWaitsBehindIsOverdueAtTwiceTheMean() {
    TaskPace pace = new TaskPace(3, clock::get);
    assertEquals(List.of(false, false), overdueAfter(pace, 5, 5));
    assertEquals(List.of(false, false), overdueAfter(pace, 25, 25));
    assertEquals(List.of(false, true), overdueAfter(pace, 60, 1));
  }

  private List<Boolean> overdueAfter(TaskPace pace, long first, long more) {
    return pace.time(
        1,
        overdue -> {
          clock.addAndGet(first);
          boolean early = overdue.getAsBoolean();
          clock.addAndGet(more);
          return List.of(early, overdue.getAsBoolean());
        });
  }
}
