package org.accrete.runtime.output;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class SealQueueTest {
  private final SealQueue queue = new SealQueue(() -> 3000, 1);

  @Test
  void otherTasksNeedNotWaitForEveryFile() {
    Deque<Runnable> pool = new ArrayDeque<>();
    List<String> done = new ArrayList<>();
    queue.execute(pool::add, () -> done.add("first file"));
    queue.execute(pool::add, () -> done.add("second file"));
    pool.add(() -> done.add("other"));
    while (!pool.isEmpty()) {
      pool.removeFirst().run();
    }
    assertEquals(List.of("first file", "other", "second file"), done);
  }

  @Test
  void filesWaitInOrderForAThirdOfTheMemory() {
    SealQueue.Reservation first = queue.reserve(800);
    SealQueue.Reservation second = queue.reserve(600);
    SealQueue.Reservation third = queue.reserve(100);
    assertTrue(first.granted.isDone());
    assertFalse(second.granted.isDone() || third.granted.isDone());
    first.resize(400);
    assertTrue(second.granted.isDone());
    assertFalse(third.granted.isDone());
    first.resize(0);
    assertTrue(third.granted.isDone());
  }

  @Test
  void aFileThatCanNeverFitGoesAloneAndHoldsUpNoSmallOne() {
    SealQueue.Reservation huge = queue.reserve(10_000);
    SealQueue.Reservation next = queue.reserve(10_000);
    assertTrue(huge.granted.isDone());
    assertFalse(next.granted.isDone());
    assertTrue(queue.reserve(10).granted.isDone());
  }
}
