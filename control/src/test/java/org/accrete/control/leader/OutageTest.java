package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.time.Duration;
import org.accrete.control.api.QueryReport;
import org.accrete.core.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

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

  @Test
  void aClockThatIsFarFromTheOthersInventsNoOutage() throws IOException {
    long query = submit(ADA, request(REACH));
    cluster.wallErrorMillis = BEYOND_THE_TIME_LIMIT.toMillis();
    cluster.restartAllAfter(1_000);
    assertEquals(1, cluster.status(query).seconds(), 2);
  }

  @Test
  void aClockThatIsALittleOffIsBelievedForHalfAMinute() throws IOException {
    long query = submit(ADA, request(REACH));
    cluster.wallErrorMillis = 10_000;
    cluster.restartAllAfter(60_000);
    assertEquals(30, cluster.status(query).seconds(), 2);
  }

  @Test
  void nodesThatKeptRunningCorrectAClockThatIsALittleOff() throws IOException {
    long query = submit(ADA, request(REACH));
    cluster.wallErrorMillis = 20_000;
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
    double reported = cluster.status(query).recoveries().getFirst().lostSeconds();
    ExpectedFailure.of(
        "bug-outage-left-out.md",
        "seconds lost",
        () -> assertEquals(20, reported, 2, "seconds lost"));
  }
}
