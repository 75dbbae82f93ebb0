package org.accrete.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.accrete.control.api.Refusal;
import org.accrete.core.memory.HeapBudget;
import org.accrete.server.http.RequestHeap;
import org.junit.jupiter.api.Test;

class RequestHeapTest {
  private static final long MIB = 1 << 20;

  private final HeapBudget budget = new HeapBudget(80 * MIB);

  @Test
  void oneAnalystsUploadsLeaveRoomForOthersAndForTheirOwnLookups() {
    RequestHeap heap = new RequestHeap(budget, Duration.ZERO);
    heap.open("eve").await(15 * MIB);
    heap.open("eve").await(15 * MIB);

    assertEquals(Refusal.Kind.UNAVAILABLE, refusal(heap.open("eve"), 15 * MIB));
    heap.open("eve").await(MIB);
    heap.open("ada").await(25 * MIB);
    assertEquals(Refusal.Kind.UNAVAILABLE, refusal(heap.open("bob"), 5 * MIB));
    heap.open("bob").await(100);
  }

  @Test
  void aRequestThatCanNeverFitIsRefusedForGood() {
    RequestHeap heap = new RequestHeap(budget, Duration.ofDays(1));

    assertEquals(Refusal.Kind.BAD_REQUEST, refusal(heap.open("eve"), 61 * MIB));
  }

  @Test
  void requestsThatAllWantMoreThanIsFreeTakeTurns() throws Exception {
    RequestHeap heap = new RequestHeap(budget, Duration.ofSeconds(30));
    List<Callable<Long>> requests =
        IntStream.range(0, 40).mapToObj(i -> growing(heap, "analyst" + i % 5)).toList();

    try (ExecutorService threads = Executors.newFixedThreadPool(20)) {
      for (Future<Long> held : threads.invokeAll(requests)) {
        assertEquals(55 * MIB, held.get());
      }
    }
    heap.open("ada").await(budget.leasableBytes());
  }

  @Test
  void aClientThatStopsSendingIsCutOffForAnotherAnalyst() throws Exception {
    RequestHeap heap = new RequestHeap(budget, Duration.ofSeconds(2));
    RequestHeap.Room room = heap.open("eve");
    room.await(55 * MIB);

    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<Boolean> upload =
          thread.submit(() -> {
            try (room) {
              return room.during(() -> new CountDownLatch(1).await(30, TimeUnit.SECONDS));
            }
          });
      heap.open("ada").await(30 * MIB);

      assertInstanceOf(
          InterruptedException.class,
          assertThrows(ExecutionException.class, upload::get).getCause());
    }
  }

  private static Callable<Long> growing(RequestHeap heap, String analyst) {
    return () -> {
      try (RequestHeap.Room room = heap.open(analyst)) {
        room.await(10 * MIB);
        Thread.sleep(1);
        room.await(55 * MIB);
        return room.bytes();
      }
    };
  }

  private static Refusal.Kind refusal(RequestHeap.Room room, long bytes) {
    return assertThrows(Refusal.class, () -> room.await(bytes)).kind();
  }
}
