package org.accrete.server.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.accrete.control.api.Caller;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConcurrencyLimitTest {
  @Test
  void anAnalystWhoseWorkNeverEndsLeavesAPlaceForOthers() throws Exception {
    ConcurrencyLimit limit = new ConcurrencyLimit(2);
    CountDownLatch running = new CountDownLatch(2);
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    try {
      for (int i = 0; i < 4; i++) {
        Thread.ofPlatform()
            .start(() ->
                limit.run(
                    new Caller("eve", false),
                    () -> {
                      running.countDown();
                      return end.join();
                    }));
      }
      running.await();
      assertEquals("done", limit.run(Caller.OPERATOR, () -> "done"));
    } finally {
      end.complete(true);
    }
  }

  @Test
  void severalSuchAnalystsDoToo() throws Exception {
    ConcurrencyLimit limit = new ConcurrencyLimit(2);
    CountDownLatch running = new CountDownLatch(3);
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    try {
      for (String analyst : List.of("eve", "eve", "mallory", "mallory")) {
        Thread.ofPlatform()
            .start(() ->
                limit.run(
                    new Caller(analyst, false),
                    () -> {
                      running.countDown();
                      return end.join();
                    }));
      }
      running.await();
      assertEquals("done", limit.run(new Caller("ann", false), () -> "done"));
    } finally {
      end.complete(true);
    }
  }
}
