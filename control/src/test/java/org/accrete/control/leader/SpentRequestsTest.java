package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.control.api.Origin;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Versioned;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.RequestReceipt;
import org.accrete.control.state.SubmissionEntry;
import org.junit.jupiter.api.Test;

/** Copies of requests that come weeks after their receipts have expired. */
class SpentRequestsTest extends QueryScenario {
  private static final LeaderRequest DROP =
      new LeaderRequest.Drop(ADA, "id", "web", Optional.empty());

  @Test
  void aQueryThatHasBeenDeletedNeitherRunsNorSavesAgain() {
    List<LeaderRequest> copies =
        List.of(
            new LeaderRequest.Submit(ADA, request(REACH)),
            new LeaderRequest.Submit(
                ADA,
                new QueryRequest(
                    "save",
                    "program.dl",
                    REACH,
                    Optional.of("sky"),
                    Map.of(),
                    Optional.of("web"),
                    0,
                    0)));
    for (LeaderRequest each : copies) {
      finish(
          assertInstanceOf(LeaderReply.Queries.class, ask(each, origin(0)))
              .statuses()
              .getFirst()
              .id());
    }
    assertInstanceOf(LeaderReply.Done.class, ask(DROP, origin(versionOfWeb())));
    passWeeks();

    for (LeaderRequest each : copies) {
      assertEquals(Refusal.Kind.GONE, refusal(each, origin(0)));
    }
    assertEquals(List.of(), cluster.state().all(SubmissionEntry.class));
  }

  @Test
  void aDropThatActedIsNotRefused() {
    cluster.load("web", 10);
    Origin copy = origin(versionOfWeb());
    assertInstanceOf(LeaderReply.Done.class, ask(DROP, copy));
    cluster.load("web", 10);
    passWeeks();

    assertInstanceOf(LeaderReply.Done.class, ask(DROP, copy));
    assertTrue(cluster.state().find(DatasetEntry.class, "web").isPresent());

    // A script that uses its id again, for a new version, is not taken for a copy.
    assertInstanceOf(LeaderReply.Done.class, ask(DROP, origin(versionOfWeb())));
    assertTrue(cluster.state().find(DatasetEntry.class, "web").isEmpty());
  }

  @Test
  void aQueryThatWasRefusedNeverRuns() {
    LeaderRequest submit = new LeaderRequest.Submit(ADA, QueryRequest.of("id", REACH, "web"));
    Refusal.Kind kind = refusal(submit, origin(0));
    cluster.load("web", 10);
    passWeeks();

    assertEquals(kind, refusal(submit, origin(0)));
    assertInstanceOf(
        LeaderReply.Queries.class,
        ask(new LeaderRequest.Submit(BOB, QueryRequest.of("id", REACH, "web")), origin(0)));
  }

  private void passWeeks() {
    cluster.pass(Duration.ofDays(20).toMillis());
    cluster.replaceLeader();
    assertEquals(List.of(), cluster.state().all(RequestReceipt.class));
  }

  private long versionOfWeb() {
    LeaderRequest find = new LeaderRequest.FindVersion(new Versioned.Dataset("web"));
    return cluster.ask(find, LeaderReply.Version.class).version();
  }

  private static Origin origin(long version) {
    Origin origin = Origin.of(ADA, 1).withRequestId("id").withDigest("text " + version);
    return version == 0 ? origin : origin.decidedOn(version);
  }

  private Refusal.Kind refusal(LeaderRequest request, Origin origin) {
    return assertInstanceOf(LeaderReply.Refused.class, ask(request, origin)).kind();
  }
}
