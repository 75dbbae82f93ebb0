package org.accrete.control.planning;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.accrete.control.api.Refusal;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Scheduler;
import org.accrete.core.query.Cancellation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real threads, and a clock that only the computations move. */
@Timeout(60)
class PlanningPoolTest implements Scheduler {
  private final ThreadLocal<long[]> threadNanos = ThreadLocal.withInitial(() -> new long[1]);
  private final List<Thread> threads = new ArrayList<>();
  private final PlanningPool pool = new PlanningPool(this, Runnable::run);

  @AfterEach
  void stop() {
    pool.cancelAll();
    threads.forEach(Thread::interrupt);
  }

  @Test
  void plansThatNeverEndLeaveAThreadForNewOnesAndForAnalystsWithSlowOnes() {
    AtomicInteger started = new AtomicInteger();
    for (int i = 0; i < 20; i++) {
      var _ =
          pool.submit(
              "eve",
              () -> {
                started.incrementAndGet();
                spend(5);
                return stall();
              });
    }
    while (started.get() < 20) {
      Thread.onSpinWait();
    }
    assertEquals(0, pool.submit("ada", () -> spend(0)).join());
    assertEquals(1, pool.submit("ada", () -> spend(1)).join());
  }

  @Test
  void cancellingStopsAPlanAndTheNextInItsLevelRuns() throws InterruptedException {
    CountDownLatch inLastLevel = new CountDownLatch(1);
    CompletableFuture<Integer> stalled =
        pool.submit(
            "eve",
            () -> {
              spend(5);
              inLastLevel.countDown();
              return stall();
            });
    inLastLevel.await();
    CompletableFuture<Integer> next = pool.submit("ada", () -> spend(5));
    stalled.cancel(false);
    assertEquals(5, next.join());
  }

  @Test
  void aPlanFailsAfterAMinuteButNotForAPauseOfTheProcess() {
    CompletionException failure =
        assertThrows(CompletionException.class, () -> pool.submit("eve", () -> spend(61)).join());
    assertTrue(Refusal.of(failure).getMessage().contains("planning takes more than 60 s"));

    Supplier<Integer> paused =
        () -> {
          threadNanos.get()[0] += TimeUnit.HOURS.toNanos(1);
          return spend(1);
        };
    assertEquals(1, pool.submit("ada", paused).join());
  }

  @Test
  void aPlanThatFillsTheHeapIsStoppedBeforeAnyAllocationFails()
      throws IOException, InterruptedException {
    String output = runWithASmallHeap(GreedyPlan.class);
    assertTrue(output.contains("more memory than the leader has"), output);
  }

  @Test
  void aPlanThatMeetsAHeapThatOthersHaveFilledIsRunAgain() {
    AtomicInteger runs = new AtomicInteger();
    Supplier<Integer> unlucky =
        () -> {
          if (runs.incrementAndGet() < 3) {
            throw new OutOfMemoryError();
          }
          return spend(1);
        };
    assertEquals(1, pool.submit("ada", unlucky).join());
  }

  @Test
  void aPlanThatIsStoppedBesideAGreedyOneDoesNotFailWithIt()
      throws IOException, InterruptedException {
    String output = runWithASmallHeap(ModestBesideGreedy.class);
    assertTrue(output.contains("the modest plan gave 1"), output);
  }

  @Test
  void aSmallPlanEndsInAHeapThatOthersKeepNearlyFull() throws IOException, InterruptedException {
    String output = runWithASmallHeap(PlanInAFullHeap.class, "-XX:-ExitOnOutOfMemoryError");
    assertTrue(output.contains("the plan gave 5"), output);
  }

  @Test
  void aPlanOutlastsOthersWhoExhaustTheHeapAgainAndAgain() {
    AtomicInteger runs = new AtomicInteger();
    Supplier<Integer> unlucky =
        () -> {
          if (spend(runs.incrementAndGet() % 3) > 0 || runs.get() < 6) {
            throw new OutOfMemoryError();
          }
          return runs.get();
        };
    assertEquals(6, pool.submit("ada", unlucky).join());
  }

  @Test
  void aPlanWaitsForRoomInAHeapThatOthersHaveFilled() throws IOException, InterruptedException {
    String output = runWithASmallHeap(PlanWithoutRoom.class, "-XX:-ExitOnOutOfMemoryError");
    assertTrue(output.contains("the plan gave 6"), output);
  }

  @Test
  void aPlanIsNotBlamedForWhatOthersFreeAsItStops() throws IOException, InterruptedException {
    String output = runWithASmallHeap(PlanBesideAFallingHeap.class);
    assertTrue(output.contains("the plan gave 1"), output);
  }

  @Test
  void aPlanThatAllocatesLittleIsNeverBlamed() throws IOException, InterruptedException {
    String output = runWithASmallHeap(PlanInStepWithOthers.class);
    assertTrue(output.contains("the plan gave 1"), output);
  }

  @Test
  void aPlanThatKeepsLittleOfWhatItAllocatesIsNeverBlamed()
      throws IOException, InterruptedException {
    String output = runWithASmallHeap(PlanInStepWithOthers.class, "-Dgarbage=20");
    assertTrue(output.contains("the plan gave 1"), output);
  }

  @Test
  void aGreedyPlanIsBlamedInAHeapThatOthersKeepNearlyFull()
      throws IOException, InterruptedException {
    String output = runWithASmallHeap(GreedyPlanInAFullHeap.class);
    assertTrue(output.contains("more memory than the leader has"), output);
  }

  @Test
  void aPlanWhoseAllocationAlwaysFailsIsBlamed() {
    CompletableFuture<long[]> huge = pool.submit("eve", () -> new long[Integer.MAX_VALUE]);
    CompletionException failure = assertThrows(CompletionException.class, huge::join);
    assertTrue(Refusal.of(failure).getMessage().contains("more memory than the leader has"));
  }

  private static String runWithASmallHeap(Class<?> main) throws IOException, InterruptedException {
    return runWithASmallHeap(main, "-XX:+ExitOnOutOfMemoryError");
  }

  private static String runWithASmallHeap(Class<?> main, String flag)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                flag,
                "-cp",
                System.getProperty("java.class.path"),
                main.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.waitFor(), output);
    return output;
  }

  /** The modest plan's first run lasts for as long as the greedy one does. */
  static final class ModestBesideGreedy {
    private ModestBesideGreedy() {}

    static void main() throws InterruptedException {
      PlanningPoolTest test = new PlanningPoolTest();
      CountDownLatch isSlow = new CountDownLatch(1);
      Supplier<Integer> modest =
          () -> {
            boolean isFirst = isSlow.getCount() > 0;
            test.spend(1);
            isSlow.countDown();
            return isFirst ? stall() : 1;
          };
      CompletableFuture<Integer> plan = test.pool.submit("ada", modest);
      isSlow.await();
      var _ = test.pool.submit("eve", test::fillTheHeap);
      System.out.println("the modest plan gave " + plan.exceptionally(_ -> -1).join());
    }
  }

  static final class PlanInAFullHeap {
    private static final List<byte[]> OTHERS = new ArrayList<>(100_000);

    private PlanInAFullHeap() {}

    static void main() {
      PlanningPoolTest test = new PlanningPoolTest();
      BooleanSupplier isFull = new HeapReserve().watch();
      while (!isFull.getAsBoolean()) {
        OTHERS.add(new byte[4096]);
      }
      for (int i = 0; i < 256; i++) {
        OTHERS.add(new byte[4096]); // Now the reserve cannot come back.
      }
      System.out.println(
          "the plan gave "
              + test.pool.submit("ada", () -> test.spend(5)).exceptionally(_ -> -1).join());
    }
  }

  /** The others let go only after the plan's fifth run. */
  static final class PlanWithoutRoom {
    private PlanWithoutRoom() {}

    static void main() {
      PlanningPoolTest test = new PlanningPoolTest();
      List<byte[]> others = othersFillTheHeap();
      AtomicInteger runs = new AtomicInteger();
      Supplier<Integer> plan =
          () -> {
            if (runs.incrementAndGet() == 6) {
              others.clear();
            }
            return new byte[20 << 20].length > 0 ? runs.get() : 0;
          };
      System.out.println(
          "the plan gave " + test.pool.submit("ada", plan).exceptionally(_ -> -1).join());
    }
  }

  /** The others let go between the two measurements of the plan's first run. */
  static final class PlanBesideAFallingHeap {
    private PlanBesideAFallingHeap() {}

    static void main() {
      PlanningPoolTest test = new PlanningPoolTest();
      AtomicInteger runs = new AtomicInteger();
      Supplier<Integer> plan =
          () -> {
            test.spend(1);
            List<byte[]> others =
                runs.incrementAndGet() == 1 ? othersFillTheHeap() : new ArrayList<>();
            try {
              return test.spend(1);
            } finally {
              others.clear();
            }
          };
      System.out.println(
          "the plan gave " + test.pool.submit("ada", plan).exceptionally(_ -> -1).join());
    }
  }

  /** In every run, another thread fills the heap and lets go between the two measurements. */
  static final class PlanInStepWithOthers {
    private static final AtomicReference<byte[]> GARBAGE = new AtomicReference<>();

    private PlanInStepWithOthers() {}

    static void main() {
      PlanningPoolTest test = new PlanningPoolTest();
      Executor another = task -> Thread.ofPlatform().daemon().start(task);
      Supplier<Integer> plan =
          () -> {
            for (int i = 0; i < Integer.getInteger("garbage", 0); i++) {
              GARBAGE.set(new byte[1 << 20]);
            }
            GARBAGE.set(null);
            test.spend(1);
            List<byte[]> others =
                CompletableFuture.supplyAsync(PlanningPoolTest::othersFillTheHeap, another).join();
            try {
              return test.spend(1);
            } finally {
              others.clear();
            }
          };
      System.out.println(
          "the plan gave " + test.pool.submit("ada", plan).exceptionally(_ -> -1).join());
    }
  }

  /** It is greedy only in a run that goes past the place where it first finds the heap full. */
  static final class GreedyPlanInAFullHeap {
    private static final List<List<byte[]>> OTHERS = new ArrayList<>();

    private GreedyPlanInAFullHeap() {}

    static void main() {
      PlanningPoolTest test = new PlanningPoolTest();
      AtomicInteger runs = new AtomicInteger();
      Supplier<Integer> plan =
          () -> {
            OTHERS.clear();
            if (runs.incrementAndGet() > 16) {
              throw new IllegalStateException("it starts again for ever");
            }
            test.spend(1);
            OTHERS.add(othersFillTheHeap());
            test.spend(1);
            OTHERS.clear();
            return test.fillTheHeap();
          };
      System.out.println(test.pool.submit("eve", plan).handle((_, failure) -> failure).join());
    }
  }

  /** Until the collector has cleared every soft reference. */
  private static List<byte[]> othersFillTheHeap() {
    List<byte[]> others = new ArrayList<>(100_000);
    BooleanSupplier isFull = new HeapReserve().watch();
    while (!isFull.getAsBoolean()) {
      others.add(new byte[4096]);
    }
    return others;
  }

  private int fillTheHeap() {
    spend(1);
    List<byte[]> kept = new ArrayList<>();
    while (kept.add(new byte[4096])) {
      Cancellation.check();
    }
    return kept.size();
  }

  /** Runs in a process of its own. */
  static final class GreedyPlan {
    private GreedyPlan() {}

    static void main() {
      PlanningPoolTest test = new PlanningPoolTest();
      System.out.println(
          test.pool.submit("eve", test::fillTheHeap).handle((_, failure) -> failure).join());
    }
  }

  private int spend(int seconds) {
    for (int i = 0; i < 100 * seconds; i++) {
      threadNanos.get()[0] += 10_000_000;
      Cancellation.check();
    }
    return seconds;
  }

  /** Keeps its thread without using up its time. */
  private static int stall() {
    while (!Thread.currentThread().isInterrupted()) {
      Cancellation.check();
      LockSupport.parkNanos(1_000_000);
    }
    return 0;
  }

  @Override
  public Runnable start(String name, Agent agent) {
    Thread thread =
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              while (!Thread.currentThread().isInterrupted()) {
                LockSupport.park();
                while (agent.step() > 0) {
                  Thread.onSpinWait();
                }
              }
            });
    threads.add(thread);
    return () -> LockSupport.unpark(thread);
  }

  @Override
  public void compute(Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void blocking(Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long nanos() {
    return threadNanos.get()[0];
  }
}
