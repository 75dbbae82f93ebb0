package org.accrete.control.health;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.control.api.Sickness;
import org.accrete.control.api.Sickness.Resource;
import org.accrete.control.leadership.ManualClock;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.ControlSender;
import org.accrete.control.message.HealthMessage.Strain;
import org.accrete.control.message.HealthMessage.TestRequest;
import org.accrete.control.message.HealthMessage.TestResult;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailSlowDetectorTest implements FailSlowDetector.Listener {
  private static final NodeId SLOW = Members.id(4);

  private final ManualClock clock = new ManualClock();
  private final List<Member> members = new ArrayList<>(Members.of(8, 1, 1));
  private final Map<NodeId, Strain> strains = new HashMap<>();

  /** As fractions of a healthy rate. */
  private final Map<NodeId, Double> speeds = new HashMap<>();

  /** The links of SLOW to them carry nothing. */
  private final Set<NodeId> backlogged = new HashSet<>();

  /** They answer nothing. */
  private final Set<NodeId> silent = new HashSet<>();

  private final Map<NodeId, List<TestRequest>> requests = new HashMap<>();
  private final FailSlowDetector detector =
      new FailSlowDetector(
          () -> Members.view(members),
          HeartbeatSettings.DEFAULT,
          clock,
          new ControlSender(this::send),
          0,
          () -> this.recovering,
          this);
  private final List<NodeId> partners = new ArrayList<>();
  private boolean recovering;
  private int tests;

  /** The link between these two carries nothing. */
  private Set<NodeId> slowPair = Set.of();

  @Test
  void aSlowNodeIsSickAfterAFewSeconds() {
    slowDown(SLOW, 0.1);
    pass(2);
    assertEquals(List.of(), sick());
    pass(2);
    assertEquals(List.of(SLOW), sick());
  }

  @Test
  void aNodeThatIsOnlyBusyIsTestedSeldomAndNeverBlamed() {
    strains.put(SLOW, new Strain(Map.of(Resource.DISK, 50.0), Map.of()));
    pass(60);
    assertEquals(List.of(), sick());
    assertTrue(tests > 0 && tests <= 20, tests + " tests");
  }

  @Test
  void anEvenlyStarvedClusterIsNotEvenTested() {
    members.forEach(member -> slowDown(member.id(), 0.1));
    strains.put(
        SLOW,
        new Strain(
            Map.of(Resource.PROCESSOR, 12.0, Resource.DISK, 12.0), Map.of(Members.id(1), 9.0)));
    pass(60);
    assertEquals(0, tests);
  }

  @Test
  void fewOfHundredsOfSuspectsAreTestedAtOnce() {
    members.clear();
    members.addAll(Members.of(1000, 1, 1));
    Strain strain = new Strain(Map.of(Resource.DISK, 50.0), Map.of());
    members.subList(0, 400).forEach(member -> strains.put(member.id(), strain));
    pass(2);
    assertEquals(5, tests);
  }

  @Test
  void aSickNodeIsTestedAlthoughBusierOnesKeepReporting() {
    Strain strain = new Strain(Map.of(Resource.PROCESSOR, 50.0), Map.of());
    members.subList(0, 3).forEach(member -> strains.put(member.id(), strain));
    strains.put(SLOW, strain);
    pass(30);
    slowDown(SLOW, 0.1);
    pass(60);
    assertEquals(List.of(SLOW), sick());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 8})
  void oneEndOfALinkThatStaysSlowIsSickUntilThatLinkIsMended(int nodes) {
    members.subList(nodes, members.size()).clear();
    slowDownLink(Members.id(1), Members.id(2));
    pass(15);
    assertEquals(List.of(), sick());
    pass(40);
    for (int second = 0; second < 120; second++) {
      assertEquals(1, sick().size());
      assertTrue(slowPair.containsAll(sick()));
      pass(1);
    }
    slowPair = Set.of();
    strains.clear();
    pass(15);
    assertEquals(List.of(), sick());
  }

  @Test
  void aLinkThatIsSlowOnlyAtTimesBlamesNeitherEnd() {
    for (int spell = 0; spell < 10; spell++) {
      slowDownLink(Members.id(1), Members.id(2));
      pass(15);
      assertEquals(List.of(), sick());
      slowPair = Set.of();
      pass(8);
    }
  }

  @Test
  void aHubOnStarvedProcessorsIsNotBlamed() {
    members.forEach(member -> speeds.put(member.id(), 0.1));
    slowDown(SLOW, 0.1);
    pass(60);
    assertEquals(List.of(), sick());
  }

  @Test
  void oneGoodTestUndoesTheEvidence() {
    for (int spell = 0; spell < 20; spell++) {
      slowDown(SLOW, 0.1);
      pass(2);
      speeds.clear();
      pass(1);
    }
    assertEquals(List.of(), sick());
  }

  @Test
  void slowProcessorsAreNamedAlthoughTheDiskSeemedSlowFirst() {
    speeds.put(SLOW, 0.1);
    strains.put(SLOW, new Strain(Map.of(Resource.DISK, 10.0), Map.of()));
    pass(1);
    slowDown(SLOW, 0.1);
    pass(5);
    assertEquals(
        Optional.of(Resource.PROCESSOR), members.get(4).sickness().map(Sickness::resource));
  }

  @Test
  void theSlowEndOfALinkIsBlamedAndNotTheOneThatComplains() {
    speeds.put(SLOW, 0.1);
    strains.put(Members.id(2), new Strain(Map.of(), Map.of(SLOW, 50.0)));
    pass(10);
    assertEquals(List.of(SLOW), sick());
  }

  @Test
  void aBacklogAtOnePeerIsNotHeldAgainstTheNodeThatWaitsForIt() {
    backlogged.add(Members.id(2));
    strains.put(SLOW, new Strain(Map.of(), Map.of(Members.id(2), 50.0)));
    pass(60);
    assertTrue(tests > 0);
    assertEquals(List.of(), sick());
  }

  @Test
  void thoseWhoWaitForOnePeerTestAgainstItOneAtATime() {
    manyWaitFor(SLOW);
    pass(30);
    assertEquals(9, Collections.frequency(partners, SLOW), 1);
    assertTrue(tests <= 20, tests + " tests");
  }

  @Test
  void inARecoveryOnlyTheAwaitedNodeIsTestedAndStillNamedPromptly() {
    manyWaitFor(SLOW);
    recovering = true;
    pass(30);
    assertEquals(0, Collections.frequency(partners, SLOW));
    assertTrue(tests <= 10, tests + " tests");
    speeds.put(SLOW, 0.1);
    pass(7);
    assertEquals(List.of(SLOW), sick());
  }

  private void manyWaitFor(NodeId peer) {
    members.clear();
    members.addAll(Members.of(200, 1, 1));
    Strain strain = new Strain(Map.of(), Map.of(peer, 50.0));
    members.subList(100, 160).forEach(member -> strains.put(member.id(), strain));
  }

  @Test
  void aLinkToADeadNodeIsNotHeldAgainstItsOtherEnd() {
    NodeId dead = Members.id(2);
    silent.add(dead);
    backlogged.add(dead);
    strains.put(SLOW, new Strain(Map.of(), Map.of(dead, 50.0)));
    pass(10);
    assertTrue(tests > 0);
    assertEquals(List.of(), sick());
  }

  @Test
  void eachRelapseLengthensTheProbation() {
    List<Integer> probations = new ArrayList<>();
    for (int spell = 0; spell < 3; spell++) {
      slowDown(SLOW, 0.1);
      pass(30);
      speeds.clear();
      strains.clear();
      int seconds = 0;
      for (; !sick().isEmpty() && seconds < 100; seconds++) {
        pass(1);
      }
      probations.add(Math.round(seconds / 10f));
    }
    assertEquals(List.of(1, 2, 3), probations);
  }

  @Override
  public void fellSick(Member member, Resource resource, String reason) {
    members.set(
        members.indexOf(member),
        member.withSickness(Optional.of(new Sickness(resource, reason, true))));
  }

  @Override
  public void recovered(Member member) {
    members.set(members.indexOf(member), member.withSickness(Optional.empty()));
  }

  private void slowDown(NodeId node, double speed) {
    speeds.put(node, speed);
    strains.put(node, new Strain(Map.of(Resource.PROCESSOR, 1 / speed), Map.of()));
  }

  private void slowDownLink(NodeId one, NodeId other) {
    slowPair = Set.of(one, other);
    strains.put(one, new Strain(Map.of(), Map.of(other, 50.0)));
  }

  private List<NodeId> sick() {
    return Members.view(members).sick().stream().map(Member::id).toList();
  }

  private void send(NodeId to, Network.Traffic traffic, byte[] frame) {
    assertEquals(Network.Traffic.CONTROL, traffic);
    if (Codec.decode(ControlMessage.class, frame)
        instanceof ControlMessage.Health(TestRequest request)) {
      requests.computeIfAbsent(to, _ -> new ArrayList<>()).add(request);
      partners.add(request.partner());
      tests++;
    }
  }

  private void pass(int seconds) {
    for (int tick = 0; tick < 4 * seconds; tick++) {
      clock.advance(250);
      strains.forEach(detector::handle);
      requests.keySet().removeAll(silent);
      requests.forEach((node, asked) -> {
        for (TestRequest request : asked) {
          double rate = speeds.getOrDefault(node, 1.0) * Speeds.healthyRate(request.resource());
          boolean carriesNothing =
              (node.equals(SLOW) && backlogged.contains(request.partner()))
                  || slowPair.containsAll(List.of(node, request.partner()));
          detector.handle(node, new TestResult(request.test(), carriesNothing ? 0 : rate, 0));
        }
      });
      requests.clear();
      detector.step();
    }
  }
}
