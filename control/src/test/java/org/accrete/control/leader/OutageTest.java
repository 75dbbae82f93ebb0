package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.accrete.control.api.QueryReport;
import org.accrete.control.state.Member;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.testing.ExpectedFailure;
import org.accrete.runtime.port.Rewind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Time in which no node runs. */
class OutageTest extends QueryScenario {
  private static final Duration BEYOND_THE_TIME_LIMIT = Duration.ofDays(2);

  @Test
  void allOfItIsReportedAndNothingExpires() throws IOException {
    long query = submit(ADA, request(REACH));
    cluster.restartAllAfter(BEYOND_THE_TIME_LIMIT.toMillis());

    QueryReport status = cluster.status(query);
    assertFalse(status.state().ended());
    assertEquals((double) BEYOND_THE_TIME_LIMIT.toSeconds(), status.seconds(), 2);
    assertEquals(
        (double) BEYOND_THE_TIME_LIMIT.toSeconds(),
        status.recoveries().getFirst().lostSeconds(),
        2);
  }

  /** No worker remembers how long the stage had run. The index build has no checkpoints. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStageThatItSendsBackToItsStartIsLostToo(boolean hasCheckpoints) throws IOException {
    long query = submit(ADA, request(hasCheckpoints ? COUNTING : REACH));
    while ((stage(query).plan().recovery() == StagePlan.Recovery.RECOMPUTE) == hasCheckpoints) {
      sealWithCopies(query);
    }
    showCaughtUp(0);
    cluster.pass(100_000);
    cluster.restartAllAfter(20_000);
    for (int second = 0; second < 200; second++) {
      // A later handover undoes next to nothing, and must not end the recovery.
      Rewind rewind = new Rewind(cluster.state().epoch().number(), second, second, List.of());
      cluster.decide(engine -> engine.rewind(stage(query).id(), rewind, Map.of()));
      showCaughtUp(0);
      cluster.pass(950);
    }
    assertEquals(120, cluster.status(query).recoveries().getFirst().lostSeconds(), 3);
  }

  @Test
  void overlappingRecoveriesAddUpToNoMoreThanTheQuery() throws IOException {
    long query = submit(ADA, request(REACH));
    for (int outages = 0; outages < 3; outages++) {
      cluster.restartAllAfter(10_000);
      cluster.pass(30_000);
    }
    QueryReport status = cluster.status(query);
    double lost = status.recoveries().stream().mapToDouble(QueryReport.Recovery::lostSeconds).sum();
    ExpectedFailure.of(
        "bugs/lost-seconds-misjudged.md",
        "s were lost in",
        () -> assertTrue(lost <= status.seconds(), lost + " s were lost in " + status.seconds()));
  }

  @Test
  void aClockThatIsFarFromTheOthersInventsNoOutage() throws IOException {
    long query = submit(ADA, request(REACH));
    cluster.wallErrorMillis = BEYOND_THE_TIME_LIMIT.toMillis();
    cluster.restartAllAfter(1_000);
    assertEquals(1, cluster.status(query).seconds(), 2);
  }

  @Test
  void clocksThatOnlyRoughlyAgreeInventNoOutage() throws IOException {
    long query = submit(ADA, request(REACH));
    cluster.wallErrorMillis = BEYOND_THE_TIME_LIMIT.toMillis();
    for (Member member : cluster.state().view().live()) {
      cluster.peerWallErrorMillis.put(member.id(), cluster.wallErrorMillis);
      cluster.wallErrorMillis += 5_000;
    }
    cluster.restartAllAfter(1_000);
    assertEquals(1, cluster.status(query).seconds(), 2);
  }

  @Test
  void theOtherClocksTimeItForOneThatIsALittleOff() throws IOException {
    long query = submit(ADA, request(REACH));
    cluster.wallErrorMillis = 10_000;
    cluster.restartAllAfter(60_000);
    assertEquals(60, cluster.status(query).seconds(), 2);
  }

  @Test
  void nodesThatKeptRunningCorrectAClockThatIsALittleOff() throws IOException {
    long query = submit(ADA, request(REACH));
    cluster.wallErrorMillis = 20_000;
    cluster.restartLeaderAfter(5_000);
    assertEquals(6, cluster.status(query).seconds(), 2);
  }

  @Test
  void nodesThatKeptRunningCorrectClocksThatAllJumpedALittle() throws IOException {
    long query = submit(ADA, request(REACH));
    cluster.wallErrorMillis = 20_000;
    cluster
        .state()
        .view()
        .liveIds()
        .forEach(node -> cluster.peerWallErrorMillis.put(node, 20_000L));
    cluster.restartLeaderAfter(5_000);
    assertEquals(6, cluster.status(query).seconds(), 2);
  }

  @Test
  void nodesThatKeptRunningTimeTheOutageForAClockThatIsFarOff() throws IOException {
    long query = submit(ADA, request(REACH));
    cluster.wallErrorMillis = BEYOND_THE_TIME_LIMIT.toMillis();
    cluster.restartLeaderAfter(5_000);
    assertEquals(6, cluster.status(query).seconds(), 2);
  }

  @Test
  void anOutageIsReportedThoughTheLeadersClockIsFarOff() throws IOException {
    long query = submit(ADA, request(REACH));
    cluster.wallErrorMillis = BEYOND_THE_TIME_LIMIT.toMillis();
    cluster.restartAllAfter(20_000);
    assertEquals(20, lostSeconds(query), 2);
  }

  @ParameterizedTest
  @CsvSource({"2, 20", "-2, 20", "2, 600", "-2, 600"})
  void aClockThatWasAlwaysFarOffTimesIt(int daysAhead, int seconds) throws IOException {
    cluster.wallErrorMillis = Duration.ofDays(daysAhead).toMillis();
    long query = submit(ADA, request(REACH));
    cluster.restartAllAfter(seconds * 1_000L);
    assertEquals(seconds, lostSeconds(query), 2);
  }

  @Test
  void nodesThatKeptRunningTimeALongOutageToo() throws IOException {
    long query = submit(ADA, request(REACH));
    cluster.wallErrorMillis = -BEYOND_THE_TIME_LIMIT.toMillis();
    cluster.restartLeaderAfter(45_000);
    assertEquals(45, lostSeconds(query), 2);
  }

  @ParameterizedTest
  @CsvSource({"172800, 20", "-172800, 20", "172800, 600", "-172800, 600", "10, 60", "-10, 15"})
  void anOutageIsReportedThoughTheLeadersClockWasPutRightDuringIt(int secondsAhead, int seconds)
      throws IOException {
    cluster.wallErrorMillis = secondsAhead * 1_000L;
    long query = submit(ADA, request(REACH));
    cluster.wallErrorMillis = 0;
    cluster.restartAllAfter(seconds * 1_000L);
    assertEquals(seconds, lostSeconds(query), 2, "seconds lost");
  }

  @Test
  void soItIsIfThatLeaderTookOverWithoutARestart() throws IOException {
    cluster.wallErrorMillis = BEYOND_THE_TIME_LIMIT.toMillis();
    cluster.replaceLeader();
    long query = submit(ADA, request(REACH));
    cluster.wallErrorMillis = 0;
    cluster.restartAllAfter(20_000);
    assertEquals(20, lostSeconds(query), 2, "seconds lost");
  }

  @Test
  void coordinatorsThatKeptRunningTimeItThoughNoTwoClocksAgree() throws IOException {
    for (Member member : cluster.state().view().live()) {
      cluster.wallErrorMillis += 60_000;
      cluster.peerWallErrorMillis.put(member.id(), cluster.wallErrorMillis);
    }
    cluster.pass(11_000);
    long query = submit(ADA, request(REACH));
    cluster.wallErrorMillis = -3_600_000;
    cluster.restartLeaderAfter(12_000);
    assertEquals(13, cluster.status(query).seconds(), 2);
  }

  private double lostSeconds(long query) {
    return cluster.status(query).recoveries().getFirst().lostSeconds();
  }
}
