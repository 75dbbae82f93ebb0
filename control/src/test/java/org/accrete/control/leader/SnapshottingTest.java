package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.base.query.QueryState;
import org.accrete.control.api.Answer;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.Reply;
import org.accrete.control.message.Request;
import org.accrete.control.state.Stage;
import org.junit.jupiter.api.Test;

class SnapshottingTest extends QueryScenario {

  @Test
  void eachSnapshotBuildsOnTheLastAndALostOneIsNotReplacedByLess() {
    long query = submit(ADA, request(REACH));
    outputStage(query);
    Answer first = snapshot(query, List.of());
    long shown = shownTable(first);
    cluster.replaceLeader();
    Answer second = snapshot(query, List.of(shown));
    assertFalse(second.complete());
    assertTrue(second.sequence() > first.sequence());
    cluster.unavailable.add(shownTable(second));
    cluster.pass(50);
    assertEquals(Refusal.Kind.UNAVAILABLE, cluster.refusal(new Request.TakeSnapshot(query)).kind());
    finish(query);
    Answer last = cluster.ask(new Request.TakeSnapshot(query), Reply.Outputs.class).answer();
    assertTrue(last.complete() && last.sequence() > second.sequence());
  }

  @Test
  void aSealedPreviewIsShownUnlessASnapshotOfItWas() {
    String components =
        """
        .decl edge(x: number, y: number) .input edge
        .decl cc(x: number, min label: number) .output cc
        cc(x, x), cc(y, y) :- edge(x, y).
        cc(y, c) :- cc(x, c), (edge(x, y) ; edge(y, x)).
        """;
    for (boolean shownEarly : List.of(false, true)) {
      long query = submit(ADA, request(components));
      Stage uniting = outputStage(query);
      long expected = shownEarly ? shownTable(snapshot(query, List.of())) : uniting.id();
      seal(uniting);
      Answer later = cluster.ask(new Request.TakeSnapshot(query), Reply.Outputs.class).answer();
      assertFalse(later.complete());
      assertEquals(expected, shownTable(later));
      assertEquals(QueryState.COMPLETE, finish(query).state());
    }
  }

  private static long shownTable(Answer answer) {
    return answer.relations().getFirst().parts().getFirst().table();
  }

  @Test
  void aSnapshotOutlastsTheAbsenceOfItsHoldersAndGoesAfterTwoMinutes() {
    long query = submit(ADA, request(REACH));
    outputStage(query);
    Answer taken = snapshot(query, List.of());
    long table = shownTable(taken);
    Request find = new Request.FindSnapshot(query, taken.sequence());

    cluster.unavailable.add(table);
    cluster.pass(60_000);
    assertEquals(taken, cluster.ask(find, Reply.Outputs.class).answer());

    cluster.unavailable.clear();
    cluster.pass(50);
    snapshot(query, List.of(table));
    cluster.pass(55_000);
    assertEquals(taken, cluster.ask(find, Reply.Outputs.class).answer());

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
            .mapToObj(_ -> cluster.send(new Request.TakeSnapshot(query)))
            .toList();
    Reply last = new Reply.Outputs(snapshot(query, List.of()));

    repeats.forEach(reply -> assertEquals(Optional.of(last), reply.get()));
  }

  @Test
  void onlyNewRowsPushASnapshotOut() {
    long query = submit(ADA, request(REACH));
    Request take = new Request.TakeSnapshot(query);
    Request findFirst = new Request.FindSnapshot(query, 1);
    IntStream.range(0, 40).forEach(_ -> cluster.ask(take, Reply.Outputs.class));
    outputStage(query);
    List<Long> previous = List.of();
    for (int taken = 0; taken < 16; taken++) {
      cluster.ask(findFirst, Reply.Outputs.class);
      previous =
          List.of(snapshot(query, previous).relations().getFirst().parts().getFirst().table());
    }

    assertEquals(Refusal.Kind.NOT_FOUND, cluster.refusal(findFirst).kind());
  }
}
