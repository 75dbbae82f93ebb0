package org.accrete.control.membership;

import static org.accrete.control.state.Members.ids;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.accrete.control.leadership.ManualClock;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.ControlSender;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Members;
import org.accrete.core.env.NodeId;
import org.junit.jupiter.api.Test;

/** Nine nodes, three to a host, in made-up time. Node 0 leads. */
class FailureDetectorTest {
  private final ManualClock clock = new ManualClock();
  private ClusterView view = Members.view(Members.of(9, 3, 1));
  private final Set<NodeId> silent = new HashSet<>();
  private final List<NodeId> probed = new ArrayList<>();
  private long takeoverNanos;
  private final FailureDetector detector =
      new FailureDetector(
          () -> view,
          HeartbeatSettings.DEFAULT,
          clock,
          new ControlSender((to, _, _) -> probed.add(to)),
          new EvictionGrace((_, _) -> takeoverNanos));

  @Test
  void aRefusedConnectionNeedsNoWaitOnceTheRestOfTheHostHasAnswered() {
    silent.add(Members.id(4));
    detector.refused(Members.id(4));
    assertEquals(List.of(), detector.findFailures());
    assertEquals(ids(4), run(10, () -> {}));
  }

  @Test
  void aSilentHostIsLostAllAtOnce() {
    silent.addAll(ids(3, 4, 5));
    accuse(1, 4);
    assertEquals(ids(), run(1_000, () -> {}));
    assertEquals(ids(3, 4, 5), run(200, () -> {}));
  }

  @Test
  void theLastLeadersHostIsNotWaitedForAllOverAgain() {
    silent.addAll(ids(3, 4));
    detector.accuse(Members.id(3), 1_300_000_000);
    assertEquals(ids(3), run(210, () -> {}));
    detector.forget(Members.id(3));
    assertEquals(ids(4), run(200, () -> {}));
  }

  @Test
  void aNodeThatAnswersTheLeaderIsNotLostOnOneComplaint() {
    accuse(1, 4);
    assertEquals(ids(), run(10_000, () -> {}));
  }

  @Test
  void aNodeIsSilentFromItsFirstUnansweredProbeUntilItAnswers() {
    silent.add(Members.id(4));
    accuse(1, 4);
    assertEquals(Set.of(), detector.silentMembers());
    run(100, () -> {});
    assertEquals(silent, detector.silentMembers());
    detector.heard(Members.id(4));
    assertEquals(Set.of(), detector.silentMembers());
  }

  @Test
  void aNodeWithStateIsNamedAtTheTimeoutAndLostOnceWaitingHasCostAsMuchAsItsTakeover() {
    takeoverNanos = 6_000_000_000L;
    silent.add(Members.id(4));
    accuse(1, 4);
    assertEquals(ids(), run(1_200, () -> {}));
    assertTrue(detector.isAwaited(Members.id(4)));
    assertEquals(ids(), run(4_300, () -> {}));
    assertEquals(ids(4), run(200, () -> {}));
  }

  @Test
  void aRefusalOrAnotherProcessEndsTheWaitAtOnce() {
    takeoverNanos = 6_000_000_000L;
    silent.addAll(ids(4, 7));
    accuse(1, 4);
    accuse(1, 7);
    assertEquals(ids(), run(2_000, () -> {}));
    detector.refused(Members.id(4));
    assertEquals(ids(4), run(50, () -> {}));
    detector.forget(Members.id(4));
    detector.replaced(Members.id(7));
    assertEquals(ids(7), run(10, () -> {}));
  }

  @Test
  void aNodeThatFallsSilentAgainHasOnlyWhatIsLeftOfItsGrace() {
    takeoverNanos = 6_000_000_000L;
    silent.add(Members.id(4));
    accuse(1, 4);
    assertEquals(ids(), run(5_000, () -> {}));
    detector.heard(Members.id(4));
    accuse(1, 4);
    assertEquals(ids(4), run(1_200, () -> {}));
  }

  @Test
  void aLeaderThatWasPausedBlamesNobody() {
    accuse(1, 4);
    clock.advance(60_000);
    assertEquals(List.of(), detector.findFailures());
  }

  @Test
  void aLeaderThatIsBehindBlamesOnlyThoseWhoseAnswersItWouldHaveRead() {
    silent.add(Members.id(7));
    accuse(1, 4);
    accuse(1, 7);
    assertEquals(ids(), readBacklog(3_000));
    probed.stream().filter(node -> !silent.contains(node)).forEach(detector::heard);
    assertEquals(ids(), readBacklog(3_000));
    assertEquals(ids(7), readBacklog(3_000));
  }

  @Test
  void amongHundredsOfNodesASlowHostOfFiveIsWaitedFor() {
    assertEquals(ids(11, 12), afterTwoOfAHostFallSilent(200));
    detector.forget(Members.id(11));
    detector.forget(Members.id(12));
    assertEquals(ids(), afterTwoOfAHostFallSilent(1_000));
    assertEquals(ids(11, 12), run(3_000, () -> {}));
  }

  @Test
  void amongHundredsOfNodesALostHostOfFiveIsNot() {
    view = Members.view(Members.of(1_000, 5, 1));
    silent.addAll(ids(10, 11, 12, 13, 14));
    accuse(1, 11);
    assertEquals(ids(10, 11, 12, 13, 14), run(1_200, () -> {}));
  }

  @Test
  void aLeaderThatKeepsPausingDoesNotEvictThoseWhoSaySo() {
    for (int pauses = 0; pauses < 20; pauses++) {
      clock.advance(2_000);
      assertEquals(ids(), run(300, () -> List.of(4, 7).forEach(node -> accuse(node, 0))));
    }
  }

  @Test
  void aLeaderThatHearsHardlyAnyoneFirstSuspectsItself() {
    silent.addAll(ids(1, 2, 3, 4, 5, 6, 7, 8));
    detector.probeAll();
    accuse(1, 4);
    assertEquals(ids(), run(4_000, () -> {}));
    silent.retainAll(ids(4));
    assertEquals(ids(4), run(20_000, () -> {}));
  }

  @Test
  void aMajorityThatStaysSilentIsLostInTheEnd() {
    silent.addAll(ids(3, 4, 5, 6, 7, 8));
    detector.probeAll();
    assertEquals(ids(3, 4, 5, 6, 7, 8), run(7_000, () -> {}));
  }

  @Test
  void anAccuserThatHearsNothingIsTheOneLost() {
    silent.add(Members.id(7));
    assertEquals(ids(7), run(2_000, () -> List.of(1, 4).forEach(peer -> accuse(7, peer))));
  }

  @Test
  void ofNodesThatCannotTalkTheOneInMostDisputesIsLost() {
    assertEquals(ids(7), run(2_000, () -> List.of(1, 4).forEach(peer -> accuse(7, peer))));
  }

  @Test
  void theLeaderNeverEvictsItself() {
    assertEquals(ids(), run(5_000, () -> detector.refused(Members.id(0))));
    assertEquals(ids(7), run(2_000, () -> accuse(7, 0)));
  }

  @Test
  void lateAnswersBuyPatienceForAWhile() {
    silent.add(Members.id(4));
    accuse(1, 4);
    assertEquals(ids(), run(1_000, () -> {}));
    detector.heard(Members.id(4));
    accuse(1, 4);
    assertEquals(ids(), run(1_700, () -> {}));
    assertEquals(ids(4), run(500, () -> {}));
  }

  @Test
  void aDisputeThatEndsByItselfBuysTheNextOneTime() {
    assertEquals(ids(), run(1_000, () -> accuse(1, 4)));
    assertEquals(ids(), run(2_500, () -> accuse(7, 5)));
    assertEquals(ids(5), run(1_000, () -> accuse(7, 5)));
  }

  private void accuse(int accuser, int accused) {
    detector.suspicion(
        Members.id(accuser),
        new ControlMessage.Suspicion(
            Members.id(accused), ControlMessage.Symptom.SILENT, 1, 400_000_000));
  }

  private List<NodeId> afterTwoOfAHostFallSilent(int nodes) {
    view = Members.view(Members.of(nodes, 5, 1));
    silent.addAll(ids(11, 12));
    accuse(1, 11);
    accuse(1, 12);
    return run(5_000, () -> {});
  }

  /** The leader is awake, and busy with other messages than the answers to its probes. */
  private List<NodeId> readBacklog(long millis) {
    for (long passed = 0; passed < millis; passed += 50) {
      clock.advance(50);
      detector.heard(Members.id(2));
      detector.fellBehind();
    }
    return detector.findFailures().stream().map(FailureDetector.Failure::node).toList();
  }

  /** Lets time pass until some nodes are lost, and returns them. */
  private List<NodeId> run(long millis, Runnable eachStep) {
    for (long passed = 0; passed < millis; passed += 10) {
      clock.advance(10);
      eachStep.run();
      probed.stream().filter(node -> !silent.contains(node)).forEach(detector::heard);
      probed.clear();
      List<FailureDetector.Failure> losses = detector.findFailures();
      if (!losses.isEmpty()) {
        return losses.stream().map(FailureDetector.Failure::node).toList();
      }
    }
    return List.of();
  }
}
