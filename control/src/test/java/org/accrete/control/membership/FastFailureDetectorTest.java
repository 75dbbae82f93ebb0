package org.accrete.control.membership;

import static org.accrete.control.state.Members.ids;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.accrete.control.leadership.ManualClock;
import org.accrete.control.message.ControlSender;
import org.accrete.control.port.Timings;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Members;
import org.accrete.core.env.NodeId;
import org.junit.jupiter.api.Test;

/** Nine nodes, three to a host, in made-up time. Node 0 leads, and a query is a second old. */
class FastFailureDetectorTest {
  private static final long MILLISECOND = 1_000_000;

  private final ManualClock clock = new ManualClock();
  private final Set<NodeId> silent = new HashSet<>();
  private final List<NodeId> called = new ArrayList<>();
  private ClusterView view = Members.view(Members.of(9, 3, 1));
  private OptionalLong age = OptionalLong.of(1_000 * MILLISECOND);
  private boolean twoCopies = true;
  private FastFailureDetector fastDetector = fastDetector(OptionalLong.empty());

  @Test
  void aSilentHostIsLostAllAtOnceAfterAQuarterOfASecond() {
    silent.addAll(ids(3, 4, 5));

    assertEquals(ids(), run(240));
    assertEquals(ids(3, 4, 5), run(40));
  }

  @Test
  void anOlderQueryBearsMore() {
    age = OptionalLong.of(16_000 * MILLISECOND);
    silent.add(Members.id(4));

    assertEquals(ids(), run(990));
    assertEquals(ids(4), run(40));
  }

  @Test
  void nobodyIsCalledInAnIdleClusterOrALargeOne() {
    silent.add(Members.id(4));
    age = OptionalLong.empty();
    assertEquals(ids(), run(5_000));

    age = OptionalLong.of(0);
    view = Members.view(Members.of(36, 3, 1));
    assertEquals(ids(), run(5_000));
  }

  @Test
  void thereIsNoHasteWhileAPartitionHasOneCopy() {
    twoCopies = false;
    silent.add(Members.id(4));

    assertEquals(ids(), run(1_400));
  }

  @Test
  void thereIsNoHasteWhenTwoHostsAreLate() {
    silent.addAll(ids(4, 7));

    assertEquals(ids(), run(1_400));
  }

  @Test
  void aLateAnswerBuysEverybodyPatienceForAWhile() {
    silent.add(Members.id(7));
    run(200);
    silent.clear();
    run(50);

    silent.add(Members.id(4));
    assertEquals(ids(), run(700));
    assertEquals(ids(4), run(200));

    fastDetector.forget(Members.id(4));
    silent.clear();
    run(30_000);
    silent.add(Members.id(4));
    assertEquals(ids(4), run(280));
  }

  @Test
  void aLeaderThatStallsBlamesNobodyAndBearsMore() {
    silent.add(Members.id(4));
    run(200);
    clock.advance(300);

    assertEquals(ids(), run(700));
  }

  @Test
  void onlyANodeThatIsBackAtOnceWasMisjudged() {
    assertEquals(ids(4), pauseAndReturnAfter(200));
    assertEquals(ids(4), pauseAndReturnAfter(50));
    assertEquals(ids(), pauseAndReturnAfter(50));
  }

  @Test
  void aSuccessorFinishesTheCallThoughItKnowsNothingOfCopies() {
    twoCopies = false;
    silent.addAll(ids(3, 4));
    fastDetector = fastDetector(OptionalLong.of(400 * MILLISECOND));
    fastDetector.succeed(Members.id(3), 410 * MILLISECOND);

    assertEquals(ids(3), run(10));
    fastDetector.forget(Members.id(3));
    silent.remove(Members.id(3));
    assertEquals(ids(), run(350));
    assertEquals(ids(4), run(60));
  }

  private List<NodeId> pauseAndReturnAfter(long millis) {
    silent.add(Members.id(4));
    List<NodeId> lost = run(400);
    silent.clear();
    fastDetector.forget(Members.id(4));
    run(millis);
    fastDetector.heardTooLate();
    return lost;
  }

  private FastFailureDetector fastDetector(OptionalLong inherited) {
    ControlSender sender = new ControlSender((to, _, _) -> called.add(to));
    return new FastFailureDetector(
        () -> view, () -> twoCopies, Timings.DEFAULT, clock, sender, inherited);
  }

  /** Lets time pass until some nodes are lost, and returns them. */
  private List<NodeId> run(long millis) {
    for (long passed = 0; passed < millis; passed += 10) {
      clock.advance(10);
      called.stream().filter(node -> !silent.contains(node)).forEach(fastDetector::heard);
      called.clear();
      List<FailureDetector.Failure> losses = fastDetector.step(age);
      if (!losses.isEmpty()) {
        return losses.stream().map(FailureDetector.Failure::node).toList();
      }
    }
    return List.of();
  }
}
