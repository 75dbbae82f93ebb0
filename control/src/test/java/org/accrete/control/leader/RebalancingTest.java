package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.accrete.control.api.Caller;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Members;
import org.accrete.core.query.QueryState;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageUsage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RebalancingTest extends QueryScenario {

  @Test
  void aHandoverWaitsForAShortSeal() {
    long query = restartNodeInASeal();
    cluster.pass(10_000);
    assertEquals(3, cluster.owners());
    seal(stage(query));
    assertEquals(4, cluster.owners());
  }

  @Test
  void aNodeThatIsBackTakesPartInALongSeal() {
    restartNodeInASeal();
    cluster.pass(15_000);
    assertEquals(4, cluster.owners());
  }

  @Test
  void aHandoverWaitsForALongSealThatItWouldUndo() {
    cluster.uncheckpointed.addAll(List.of(0, 1, 2, 3));
    long query = restartNodeInASeal();
    cluster.pass(90_000);
    assertEquals(3, cluster.owners());
    cluster.uncheckpointed.clear();
    seal(stage(query));
    assertEquals(4, cluster.owners());
  }

  private long restartNodeInASeal() {
    long query = submit(ADA, request(REACH));
    cluster.pass(20_000);
    show(StageProgress.Phase.SEALING, StageUsage.NONE, 0, List.of());
    restartNode();
    return query;
  }

  @Test
  void aHandoverDoesNotWaitForCheckpointsOfShortStagesBesideALongOne() {
    submit(ADA, request(REACH));
    cluster.pass(40_000);
    cluster.uncheckpointed.addAll(List.of(0, 1, 2, 3));
    cluster.oldestUncheckpointed = cluster.state().counters().nextTable();
    cluster.kill(3);
    cluster.start(LeaderFixture.NODES.get(3));
    assertEquals(3, cluster.owners());

    cluster.pass(65_000);

    assertEquals(4, cluster.owners());
  }

  @Test
  void anOldStageGetsANodeBackAtOnce() {
    submit(ADA, request(REACH));
    cluster.pass(60_000);
    restartNode();
    assertEquals(4, cluster.owners());
  }

  @Test
  void aHandoverWaitsTheLongerTheDearerTheLastOneWas() {
    long query = submit(ADA, request(REACH));
    cluster.pass(60_000);
    restartNode();
    cluster.kill(3);
    cluster.pass(1_000);
    cluster.start(LeaderFixture.NODES.get(3));
    assertEquals(3, cluster.owners());
    while (cluster.owners() == 3) {
      assertTrue(
          cluster.status(query).seconds() < 67, "half the time is gained, and an epoch costs 3 s");
      showCaughtUp(0);
    }
    recoverFor(18_000, () -> {});

    cluster.kill(3);
    cluster.pass(2_000);
    cluster.start(LeaderFixture.NODES.get(3));
    cluster.pass(14_000);
    assertEquals(3, cluster.owners());
    cluster.pass(4_000);
    assertEquals(4, cluster.owners(), "the last one took 18 s, and that was 36 s ago");
  }

  @Test
  void aYoungStageIsBegunAgainRatherThanWaitForItsCheckpoints() {
    cluster.uncheckpointed.addAll(List.of(0, 1, 2, 3));
    restartNode();
    cluster.pass(20_000);
    assertEquals(3, cluster.owners());
    submit(ADA, request(REACH));
    cluster.pass(1_000);
    assertEquals(4, cluster.owners());
  }

  @Test
  void aStageThatHasNoCheckpointsIsNotBegunAgainForLessThanThatCosts() {
    submit(ADA, request(REACH));
    cluster.pass(120_000);
    cluster.uncheckpointed.addAll(List.of(0, 1, 2, 3));
    restartNode();
    cluster.pass(600_000);
    assertEquals(3, cluster.owners());
  }

  /** Survivors that cover some generation still have work to lose. */
  @ParameterizedTest
  @CsvSource({"0, 4", "100, 3"})
  void aStageThatHasJustBegunAgainWaitsForNoCheckpoints(int survivorsCover, int owners) {
    long query = submit(ADA, request(REACH));
    cluster.pass(120_000);
    cluster.uncheckpointed.addAll(List.of(0, 1, 2, 3));
    restartNode();
    Rewind rewind =
        new Rewind(cluster.state().epoch().number(), Rewind.NOTHING, survivorsCover, List.of(3));
    cluster.decide(engine -> engine.rewind(stage(query).id(), rewind, Map.of()));
    cluster.pass(10_000);
    assertEquals(owners, cluster.owners());
  }

  @Test
  void aStageOfMinutesIsNotBegunAgainHoweverLongANodeHasWaited() {
    long first = submit(ADA, request(REACH));
    cluster.pass(120_000);
    cluster.uncheckpointed.addAll(List.of(0, 1, 2, 3));
    restartNode();
    cluster.pass(600_000);
    long second = submit(BOB, request(REACH.replace("edge(x, y)", "edge(y, x)")));
    cluster.pass(300_000);
    assertEquals(QueryState.RUNNING, cluster.status(second).state());
    assertEquals(3, cluster.owners());

    cluster.ask(new LeaderRequest.Cancel(ADA, first), LeaderReply.Queries.class);
    cluster.pass(10_000);
    assertEquals(3, cluster.owners());
  }

  @Test
  void aCrashIsChargedWithItsNodesIdleTimeAndWithTheHandoverBack() {
    long query = submit(ADA, request(REACH));
    cluster.pass(120_000);
    cluster.uncheckpointed.addAll(List.of(0, 1, 2, 3));
    recoverFor(4_000, this::restartNode);
    cluster.pass(20_000);
    recoverFor(6_000, cluster.uncheckpointed::clear);
    assertEquals(4, cluster.owners());
    cluster.pass(60_000);

    double lost = cluster.status(query).recoveries().getFirst().lostSeconds();
    assertEquals(4 + 20 / 2 + 6, lost, 1);
  }

  @Test
  void aMachineThatStaysAwayCostsTheCopyingButNotItsOwnWork() {
    long query = submit(ADA, request(REACH));
    cluster.pass(120_000);
    recoverFor(4_000, () -> cluster.kill(3));
    showCaughtUp(50);
    cluster.pass(12_000);
    showCaughtUp(0);
    cluster.pass(600_000);
    assertEquals(4 + 12 / 2, cluster.status(query).recoveries().getFirst().lostSeconds(), 1);
  }

  /** Planned moves and new streams to cold replicas come with no fault too. */
  @Test
  void laterCopiesAndMovesAreNotChargedToAMachineThatStaysAway() {
    long query = submit(ADA, request(REACH));
    cluster.pass(120_000);
    recoverFor(4_000, () -> cluster.kill(3));
    cluster.pass(30_000);
    showCaughtUp(80);
    cluster.pass(20_000);
    recoverFor(10_000, () -> {});
    cluster.pass(10_000);
    assertEquals(4, cluster.status(query).recoveries().getFirst().lostSeconds(), 1);
  }

  @Test
  void aMachineThatReturnsLateIsStillChargedWithItsHandover() {
    long query = submit(ADA, request(REACH));
    cluster.pass(120_000);
    cluster.uncheckpointed.addAll(List.of(0, 1, 2, 3));
    recoverFor(4_000, () -> cluster.kill(3));
    cluster.pass(60_000);
    cluster.start(LeaderFixture.NODES.get(3));
    showCaughtUp(0);
    cluster.pass(20_000);
    recoverFor(6_000, cluster.uncheckpointed::clear);
    assertEquals(4, cluster.owners());
    cluster.pass(60_000);
    assertEquals(4 + 20 / 2 + 6, cluster.status(query).recoveries().getFirst().lostSeconds(), 1);
  }

  @Test
  void aLaterAddOrDrainIsNotChargedToACrash() {
    long query = submit(ADA, request(REACH));
    cluster.pass(120_000);
    recoverFor(4_000, () -> cluster.kill(3));
    cluster.pass(600_000);
    cluster.start(Members.of(5, 1, 1).getLast().identity());
    cluster.ask(
        new LeaderRequest.Drain(Caller.OPERATOR, Members.id(2), true), LeaderReply.Done.class);
    showCaughtUp(50);
    cluster.pass(20_000);
    assertEquals(4, cluster.status(query).recoveries().getFirst().lostSeconds(), 1);
  }

  @Test
  void aNodeThatIsAddedDuringARecoveryIsNotChargedToTheCrash() {
    long query = submit(ADA, request(REACH));
    cluster.pass(120_000);
    cluster.uncheckpointed.addAll(List.of(0, 1, 2, 3));
    recoverFor(4_000, () -> cluster.kill(3));
    showCaughtUp(50);
    cluster.pass(6_000);
    cluster.start(Members.of(5, 1, 1).getLast().identity());
    showCaughtUp(50);
    cluster.pass(6_000);
    showCaughtUp(0);
    cluster.pass(100_000);
    showCaughtUp(50);
    cluster.pass(100_000);
    assertEquals(4 + 12 / 2, cluster.status(query).recoveries().getFirst().lostSeconds(), 1);
  }

  @Test
  void copyingAndAnUnevenPlacementAreBothCharged() {
    long query = submit(ADA, request(REACH));
    cluster.pass(120_000);
    cluster.uncheckpointed.addAll(List.of(0, 1, 2, 3));
    recoverFor(4_000, this::restartNode);
    showCaughtUp(50);
    cluster.pass(20_000);
    assertEquals(4 + 20 * 3 / 4, cluster.status(query).recoveries().getFirst().lostSeconds(), 1);
  }

  @Test
  void aHandoverWaitsUntilItIsWorthTheSlowGenerationsThatItUndoes() {
    submit(ADA, request(REACH));
    cluster.pass(10_000);
    cluster.uncheckpointed.addAll(List.of(0, 1, 2, 3));
    recoverFor(1_000, this::restartNode);
    showCaughtUp(0, 8_000_000_000L);
    cluster.uncheckpointed.clear();
    cluster.pass(15_000);
    assertEquals(3, cluster.owners());
    cluster.pass(15_000);
    assertEquals(4, cluster.owners());
  }

  @Test
  void aNodeThatJustMissesAHandoverOwnsAPartitionWithinAHundredSeconds() {
    submit(ADA, request(REACH));
    cluster.pass(120_000);
    cluster.uncheckpointed.addAll(List.of(0, 1, 2, 3));
    cluster.kill(2);
    restartNode();
    cluster.start(LeaderFixture.NODES.get(2));
    showCaughtUp(0, 20_000_000_000L);
    cluster.uncheckpointed.remove(3);
    cluster.pass(61_000);
    assertEquals(3, cluster.owners());
    cluster.uncheckpointed.clear();
    cluster.pass(39_000);
    assertEquals(4, cluster.owners());
  }

  private void restartNode() {
    cluster.kill(3);
    cluster.start(LeaderFixture.NODES.get(3));
  }

  /** The stage is restoring while the epochs begin, and for so long afterwards. */
  private void recoverFor(long millis, Runnable epochs) {
    show(StageProgress.Phase.RECOVERING, StageUsage.NONE, 0, List.of());
    epochs.run();
    cluster.pass(millis);
    showCaughtUp(0);
  }
}
