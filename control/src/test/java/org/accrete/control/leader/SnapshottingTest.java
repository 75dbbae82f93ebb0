package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.junit.jupiter.api.Test;

class SnapshottingTest extends QueryScenario {

  @Test
  void eachSnapshotBuildsOnTheLastAndALostOneIsNotReplacedByLess() {
    long query = submit(ADA, request(REACH));
    outputStage(query);
    QueryResult first = snapshot(query, List.of());
    long shown = shownTable(first);
    cluster.replaceLeader();
    QueryResult second = snapshot(query, List.of(shown));
    assertFalse(second.complete());
    assertTrue(second.sequence() > first.sequence());
    cluster.unavailable.add(shownTable(second));
    cluster.pass(50);
    assertEquals(
        Refusal.Kind.UNAVAILABLE,
        cluster.refusal(new LeaderRequest.TakeSnapshot(ADA, query)).kind());
    finish(query);
    QueryResult last =
        cluster.ask(new LeaderRequest.TakeSnapshot(ADA, query), LeaderReply.Outputs.class).result();
    assertTrue(last.complete() && last.sequence() > second.sequence());
  }

  private static long shownTable(QueryResult result) {
    return result.relations().getFirst().parts().getFirst().table();
  }

  @Test
  void aSnapshotOutlastsTheAbsenceOfItsHoldersAndGoesAfterTwoMinutes() {
    long query = submit(ADA, request(REACH));
    outputStage(query);
    QueryResult taken = snapshot(query, List.of());
    long table = shownTable(taken);
    LeaderRequest find = new LeaderRequest.FindSnapshot(query, taken.sequence());

    cluster.unavailable.add(table);
    cluster.pass(60_000);
    assertEquals(taken, cluster.ask(find, LeaderReply.Outputs.class).result());

    cluster.unavailable.clear();
    cluster.pass(50);
    snapshot(query, List.of(table));
    cluster.pass(55_000);
    assertEquals(taken, cluster.ask(find, LeaderReply.Outputs.class).result());

    cluster.pass(20_000);
    assertEquals(Refusal.Kind.NOT_FOUND, cluster.refusal(find).kind());
    assertFalse(cluster.state().hasTable(table));
  }

  @Test
  void requestsThatWaitTogetherShareOneSnapshot() {
    long query = submit(ADA, request(REACH));
    outputStage(query);
    var repeats =
        IntStream.range(0, 20)
            .mapToObj(_ -> cluster.send(new LeaderRequest.TakeSnapshot(ADA, query)))
            .toList();
    LeaderReply last = new LeaderReply.Outputs(snapshot(query, List.of()));

    repeats.forEach(reply -> assertEquals(Optional.of(last), reply.get()));
  }

  @Test
  void onlyNewRowsPushASnapshotOut() {
    long query = submit(ADA, request(REACH));
    LeaderRequest take = new LeaderRequest.TakeSnapshot(ADA, query);
    LeaderRequest findFirst = new LeaderRequest.FindSnapshot(query, 1);
    IntStream.range(0, 40).forEach(_ -> cluster.ask(take, LeaderReply.Outputs.class));
    outputStage(query);
    List<Long> previous = List.of();
    for (int taken = 0; taken < 16; taken++) {
      cluster.ask(findFirst, LeaderReply.Outputs.class);
      previous =
          List.of(snapshot(query, previous).relations().getFirst().parts().getFirst().table());
    }

    assertEquals(Refusal.Kind.NOT_FOUND, cluster.refusal(findFirst).kind());
  }
}
