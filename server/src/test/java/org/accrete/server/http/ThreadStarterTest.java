package org.accrete.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ThreadStarterTest {
  private final ThreadStarter starter = new ThreadStarter(5);
  private final List<Integer> started = new ArrayList<>();

  @Test
  void aConnectionDoesNotWaitBehindABurst() {
    submit(5);
    assertEquals(List.of(), started);
    starter.run();
    assertEquals(List.of(4, 0, 3, 1, 2), started);
  }

  @Test
  void aFullQueueSlowsTheCallerAndDropsNothing() {
    submit(7);
    assertEquals(List.of(5, 6), started);
    starter.run();
    assertEquals(7, started.size());
  }

  /** The last of them to start stops the starter. */
  private void submit(int connections) {
    IntStream.range(0, connections)
        .forEach(each ->
            starter.submit(() -> {
              started.add(each);
              if (started.size() == connections) {
                Thread.currentThread().interrupt();
              }
            }));
  }
}
