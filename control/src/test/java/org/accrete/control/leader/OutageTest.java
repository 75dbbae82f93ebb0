package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.time.Duration;
import org.accrete.control.api.QueryReport;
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
}
