package org.accrete.core.time;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.time.FakeMachine.Load;
import org.junit.jupiter.api.Test;

class TimeMeterTest {
  private final FakeMachine machine = new FakeMachine();

  @Test
  void timeThatIsNeitherUsedNorIdleWasStolen() {
    assertShares(
        new Load(0.6, 0.5, 0.4, 0.1, 0.8),
        Map.of(
            Activity.COMPUTING, 0.25,
            Activity.SENDING, 0.2,
            Activity.DISK, 0.05,
            Activity.STOLEN, 0.1,
            Activity.WAITING_FOR_WORK, 0.4));
  }

  @Test
  void aStoppedProcessIsNotWaitingAlthoughItsProcessorsAreIdle() {
    assertShares(
        new Load(2, 0.5, 0, 0, 1.5), Map.of(Activity.COMPUTING, 0.25, Activity.STOLEN, 0.75));
  }

  @Test
  void busyThreadsOnSpareProcessorsDoNotHideThatWorkersWereStopped() {
    machine.processors = 1000;
    assertShares(
        new Load(2, 0.5, 2, 0, 900),
        Map.of(Activity.COMPUTING, 0.125, Activity.SENDING, 0.5, Activity.STOLEN, 0.375));
  }

  @Test
  void aNodeStealsNothingFromItself() {
    assertShares(
        new Load(1, 0.6, 0.4, 0, 1),
        Map.of(Activity.COMPUTING, 0.3, Activity.SENDING, 0.2, Activity.WAITING_FOR_WORK, 0.5));
  }

  @Test
  void waitingIsSplitBetweenTheWorkersCauses() {
    machine.meter.waiter().waitsFor(Activity.WAITING_FOR_CREDIT);
    assertShares(
        new Load(0, 0, 0.4, 0, 1.6),
        Map.of(
            Activity.SENDING, 0.2,
            Activity.WAITING_FOR_CREDIT, 0.4,
            Activity.WAITING_FOR_WORK, 0.4));
  }

  @Test
  void aWaitOfTheWholeNodeLastsUntilItsFutureEnds() {
    CompletableFuture<Void> copied = new CompletableFuture<>();
    var _ = machine.meter.awaiting(Activity.WAITING_FOR_COPY, copied);
    assertShares(Load.IDLE, Map.of(Activity.WAITING_FOR_COPY, 1.0));
    copied.cancel(false);
    assertShares(Load.IDLE, Map.of(Activity.WAITING_FOR_WORK, 1.0));
  }

  @Test
  void closingAWaitTwiceEndsNoOther() {
    TimeMeter.Wait first = machine.meter.begin(Activity.WAITING_FOR_INPUT);
    var _ = machine.meter.begin(Activity.WAITING_FOR_INPUT);
    first.close();
    first.close();
    assertShares(Load.IDLE, Map.of(Activity.WAITING_FOR_INPUT, 1.0));
  }

  private void assertShares(Load load, Map<Activity, Double> expected) {
    Shares shares = machine.run(1000, load, 1L).shares(1000, 1000);
    for (Activity activity : Activity.ALL) {
      assertEquals(
          expected.getOrDefault(activity, 0.0), shares.share(activity), 0.002, activity.name());
    }
  }
}
