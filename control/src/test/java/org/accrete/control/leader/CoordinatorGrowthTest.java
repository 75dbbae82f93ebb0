package org.accrete.control.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Members;
import org.accrete.control.state.NodeIdentity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0 to 3 are on four hosts. */
class CoordinatorGrowthTest {
  private LeaderFixture cluster = new LeaderFixture(List.of(), it -> it.resizable = true);

  /** An earlier release let it take in other hosts. */
  @Test
  void aClusterThatBeganOnOneHostGetsItsLogOntoAnother() {
    cluster.coordinators = Members.ids(0);
    cluster.pass(30_000);
    assertEquals(Members.ids(0, 1, 2), cluster.state().view().coordinators());
    assertEquals(Optional.empty(), status().redundancyWarning());
  }

  @Test
  void oneThatIsMadeForOneHostTakesInNoOther() {
    cluster =
        new LeaderFixture(
            List.of(),
            it -> {
              it.resizable = true;
              it.coordinators = Members.ids(0);
            });
    cluster.start(node(4, "host0", "", ""));
    assertTrue(status().coordination().warnings().getFirst().contains("accrete recover"));
    cluster.pass(30_000);
    assertEquals(Members.ids(0, 4), cluster.state().view().liveIds());
    assertEquals(Members.ids(0), cluster.coordinators);
  }

  @Test
  void twoOnTwoHostsGainAThird() {
    cluster.coordinators = Members.ids(0, 1);
    cluster.pass(30_000);
    assertEquals(Members.ids(0, 1, 2), cluster.state().view().coordinators());
    assertFalse(status().degraded());
  }

  @Test
  void thoseThatShareHostsMoveApart() {
    cluster.start(node(4, "host0", "", ""));
    cluster.start(node(5, "host1", "", ""));
    cluster.coordinators = Members.ids(0, 4, 1, 5);
    cluster.pass(30_000);
    assertEquals(3, cluster.coordinators.size());
    assertEquals(3, cluster.coordinators.stream().map(cluster.state()::hostOf).distinct().count());
  }

  @Test
  void fiveHostsHaveFiveAndAreDegradedUntilThen() {
    cluster.start(node(4, "host4", "", ""));
    assertTrue(status().degraded());
    cluster.pass(5_000);
    assertEquals(Members.ids(0, 1, 2, 3, 4), cluster.state().view().coordinators());
    assertFalse(status().degraded());
  }

  @Test
  void theyStayFiveThroughARestartAndBecomeThreeAfterALoss() {
    NodeIdentity fifth = growToFive();
    cluster.kill(4);
    cluster.pass(5_000);
    assertEquals(5, cluster.coordinators.size());
    cluster.pass(15_000);
    assertEquals(3, cluster.coordinators.size());
    assertFalse(status().degraded());
    List<?> three = cluster.coordinators;
    cluster.replaceLeader();
    cluster.pass(5_000);
    assertEquals(three, cluster.coordinators);
    cluster.start(fifth);
    cluster.pass(5_000);
    assertEquals(5, cluster.coordinators.size());
  }

  @Test
  void twoOfFiveCanBeDrained() {
    growToFive();
    for (int node : List.of(1, 2)) {
      cluster.ask(
          new LeaderRequest.Drain(Caller.OPERATOR, Members.id(node), true), LeaderReply.Done.class);
    }
    cluster.pass(10_000);
    assertEquals(Members.ids(0, 3, 4), cluster.state().view().coordinators());
  }

  @Test
  void noRackKeepsAMajorityWhereThereAreThree() {
    for (int node = 1; node < 10; node++) {
      cluster.start(node(node, "host" + node, "rack" + (node - 1) / 3, ""));
    }
    cluster.pass(30_000);
    assertEquals(5, cluster.coordinators.size());
    for (int rack = 0; rack < 3; rack++) {
      List<?> members = Members.ids(IntStream.rangeClosed(3 * rack + 1, 3 * rack + 3).toArray());
      assertTrue(cluster.coordinators.stream().filter(members::contains).count() <= 2);
    }
    assertEquals(Optional.empty(), status().redundancyWarning());
  }

  /** The first rack has the nodes 0, 3 and 4, and node 5 of the second is lost or drained. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noReplacementGivesARackTheMajority(boolean drained) {
    cluster.restartOnly(
        IntStream.range(0, 6)
            .mapToObj(n -> node(n, "host" + n, "r" + "abcaab".charAt(n), ""))
            .toList());
    cluster.pass(30_000);
    assertEquals(5, cluster.coordinators.size());
    if (drained) {
      cluster.send(new LeaderRequest.Drain(Caller.OPERATOR, Members.id(5), true));
    } else {
      cluster.kill(5);
    }
    for (int look = 0; look < 60; look++) {
      assertTrue(cluster.coordinators.stream().filter(Members.ids(0, 3, 4)::contains).count() < 3);
      cluster.pass(500);
    }
    assertEquals(Members.ids(0, 1, 2), cluster.state().view().coordinators());
  }

  @Test
  void aNodeThatIsDrainedAfterItsDeathIsMissedNoMore() {
    cluster.kill(3);
    cluster.pass(30_000);
    cluster.ask(
        new LeaderRequest.Drain(Caller.OPERATOR, Members.id(3), true), LeaderReply.Done.class);
    assertEquals(3, status().nodes().size());
  }

  @Test
  void twoRacksBringAWarningUntilThereIsAThird() {

    cluster.restartOnly(
        IntStream.range(0, 6).mapToObj(n -> node(n, "host" + n, "rack" + n % 2, "")).toList());
    assertTrue(status().redundancyWarning().orElseThrow().contains("three racks"));
    cluster.start(node(6, "host6", "rack2", ""));
    cluster.pass(10_000);
    assertEquals(Optional.empty(), status().redundancyWarning());
  }

  @Test
  void aSecondHolderOfAFolderStaysOutWhileTheFirstRuns() {
    cluster.start(node(4, "host0", "", "same"));
    NodeIdentity copy = node(5, "host1", "", "same");
    cluster.start(copy);
    assertFalse(cluster.state().view().isLive(copy.id()));
    assertTrue(status().coordination().warnings().getFirst().contains("copies of one folder"));
    cluster.kill(4);
    cluster.start(copy);
    assertTrue(cluster.state().view().isLive(copy.id()));
  }

  private NodeIdentity growToFive() {
    NodeIdentity fifth = node(4, "host4", "", "");
    cluster.start(fifth);
    cluster.pass(5_000);
    return fifth;
  }

  private static NodeIdentity node(int node, String host, String rack, String folder) {
    return new NodeIdentity(
        Members.id(node), host, 1, 1 << 30, 100 + node, node, "data", rack, 3, folder);
  }

  private ClusterReport status() {
    return cluster.ask(new LeaderRequest.DescribeCluster(), LeaderReply.Cluster.class).status();
  }
}
