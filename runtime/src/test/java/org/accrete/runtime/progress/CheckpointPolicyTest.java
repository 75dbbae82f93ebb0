package org.accrete.runtime.progress;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Store;
import org.accrete.core.storage.Replicas;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.port.StageOrder;
import org.accrete.runtime.port.TakeoverCost;
import org.accrete.runtime.progress.CheckpointPolicy.Progress;
import org.junit.jupiter.api.Test;

/** A stage on eight nodes. */
class CheckpointPolicyTest {
  private static final long SECOND = 1_000_000_000L;
  private static final long MUCH_STATE = 8L << 30;
  private static final StagePlan PASS = new StagePlan("index", List.of(), List.of(), List.of());
  private static final int WORKERS = 16;
  private static final TakeoverCost SHARED = new TakeoverCost(WORKERS, 0.25, 0);
  private static final long INPUT_ROWS = 1000;

  private static boolean checkpoints(int seconds, long bytes, int recoveries) {
    return checkpoints(PASS, seconds, bytes, recoveries, 1);
  }

  private static boolean checkpoints(
      StagePlan plan, int seconds, long bytes, int recoveries, double shareInRules) {
    return checkpoints(
        plan,
        seconds,
        recoveries,
        TakeoverCost.UNSHARED,
        new Progress(bytes, INPUT_ROWS, SECOND * WORKERS * seconds, shareInRules));
  }

  /** For a pass whose rules take three quarters of the busy time. */
  private static boolean checkpoints(
      int seconds, TakeoverCost takeover, int busyWorkers, long pending) {
    return checkpoints(
        PASS,
        seconds,
        0,
        takeover,
        new Progress(MUCH_STATE, pending, SECOND * busyWorkers * seconds, 0.75));
  }

  private static boolean checkpoints(
      StagePlan plan, int seconds, int recoveries, TakeoverCost takeover, Progress progress) {
    List<NodeId> nodes = IntStream.range(0, 8).mapToObj(node -> new NodeId("n:" + node)).toList();
    Replicas anywhere = new Replicas(nodes.getFirst(), List.of());
    ClusterOrders orders =
        new ClusterOrders(
            1, nodes.getFirst(), nodes, Collections.nCopies(48, anywhere), List.of(), takeover);

    List<Rewind> rewinds = Collections.nCopies(1 + recoveries, Rewind.start(1));

    CheckpointPolicy policy = new CheckpointPolicy(orders, plan, RuntimeLimits.standard(), 0);
    StageOrder order =
        new StageOrder(
            1,
            "",
            plan,
            Map.of(),
            1,
            rewinds,
            0,
            Optional.empty(),
            false,
            false,
            List.of(),
            List.of());
    policy.observe(order, new Progress(0, INPUT_ROWS, 0, 1), 0);
    policy.observe(order, progress, seconds * SECOND);
    return policy.checkpoints();
  }

  @Test
  void aYoungPassIsRecomputed() {
    assertFalse(checkpoints(9, MUCH_STATE, 0));
  }

  @Test
  void anOlderPassIsSavedIfOneBackupWouldTakeItOver() {
    assertTrue(checkpoints(11, MUCH_STATE, 0));
  }

  @Test
  void anOlderPassWithOneLargeGroupIsSavedHoweverManyBackupsMightShareIt() {
    assertTrue(
        checkpoints(PASS, 11, 0, SHARED, new Progress(MUCH_STATE, INPUT_ROWS, 11 * SECOND, 1)));
  }

  @Test
  void anEvenPassWaitsLongerIfManyBackupsWouldShareIt() {
    assertFalse(checkpoints(24, SHARED, WORKERS, INPUT_ROWS / 2));
    assertTrue(checkpoints(26, SHARED, WORKERS, INPUT_ROWS / 2));
  }

  @Test
  void aPassThatWillTakeMinutesIsSavedWhileItsFirstCheckpointIsSmall() {
    assertFalse(checkpoints(7, SHARED, WORKERS, INPUT_ROWS * 9 / 10));
    assertTrue(checkpoints(9, SHARED, WORKERS, INPUT_ROWS * 9 / 10));
    assertFalse(checkpoints(9, SHARED, WORKERS, INPUT_ROWS * 8 / 10));
  }

  @Test
  void aPassThatIsNearlyDoneWaitsOnlyUpToTheLimit() {
    assertFalse(checkpoints(29, SHARED, WORKERS, 1));
    assertTrue(checkpoints(31, SHARED, WORKERS, 0));
  }

  @Test
  void aPassThatIsCheapToRepeatIsStillSavedForItsAge() {
    long busyNanos = SECOND * WORKERS * 26;
    assertTrue(
        checkpoints(PASS, 26, 0, SHARED, new Progress(MUCH_STATE, INPUT_ROWS / 2, busyNanos, 0.1)));
    assertTrue(
        checkpoints(PASS, 26, 0, SHARED, new Progress(MUCH_STATE, INPUT_ROWS / 4, busyNanos, 0.1)));
  }

  @Test
  void tablesWithoutCopiesCountTowardsTheLoss() {
    assertTrue(checkpoints(16, SHARED.withRebuildsOf(10 * SECOND), WORKERS, INPUT_ROWS / 2));
  }

  @Test
  void littleStateIsSavedSooner() {
    assertTrue(checkpoints(9, 1 << 20, 0));
  }

  @Test
  void aDeepRecursionWaitsTheLongerTheCheaperItsRulesAre() {
    Store store =
        new Store(
            "reach",
            List.of(Type.NUMBER),
            Store.Merge.SET,
            new Route.Hashed(List.of(0)),
            List.of(),
            Optional.empty());
    Pipeline rule = new Pipeline(0, List.of(), new Source.Fired(0, List.of()), List.of());
    StagePlan plan = new StagePlan("reach", List.of(), List.of(store), List.of(rule));

    assertFalse(checkpoints(plan, 18, MUCH_STATE, 0, 0.25));
    assertTrue(checkpoints(plan, 20, MUCH_STATE, 0, 0.25));
    assertTrue(checkpoints(plan, 11, MUCH_STATE, 0, 1));
    assertFalse(checkpoints(plan, 9, MUCH_STATE, 2, 0.25));
    assertTrue(checkpoints(plan, 1, MUCH_STATE, 3, 0.25));
  }

  @Test
  void aRunOfFaultsEndsRecomputing() {
    assertFalse(checkpoints(9, MUCH_STATE, 2));
    assertTrue(checkpoints(9, MUCH_STATE, 3));
  }
}
