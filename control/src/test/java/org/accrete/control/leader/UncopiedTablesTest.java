package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Epoch;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.UncopiedStage;
import org.accrete.core.query.QueryState;
import org.accrete.runtime.port.StageFailure;
import org.junit.jupiter.api.Test;

/** A query's recursion is reading an index that was quick to build. */
class UncopiedTablesTest extends QueryScenario {
  private final long query = submit(ADA, request(REACH));
  private final long index = stage(query).id();
  private final RunningStage reader = outputStage(query);

  @Test
  void theReaderWaitsWhileLostPartsAreRebuilt() {
    assertEquals(List.of(index), cluster.state().uncopiedTables());
    long rebuild = loseIndex().getFirst().id();
    long epoch = cluster.state().epoch().number();
    cluster.unavailable.clear();
    cluster.decide(engine -> engine.sealed(rebuild, epoch, Map.of(), Set.of()));

    assertEquals(List.of(), rebuilds());
    assertEquals(reader.id(), stage(query).id());
    assertEquals(
        "1 of 4 partitions, lost from index of edge", finish(query).stages().get(1).title());
  }

  @Test
  void anIndexThatIsLostAgainAndAgainIsRebuiltEachTime() {
    cluster.lacking.add(index);
    for (int loss = 0; loss < 20; loss++) {
      long rebuild = loseIndex().getFirst().id();
      long epoch = cluster.state().epoch().number();
      cluster.unavailable.clear();
      cluster.decide(engine -> engine.sealed(rebuild, epoch, Map.of(), Set.of()));
    }
    assertEquals(reader.id(), stage(query).id());
    assertEquals(QueryState.COMPLETE, finish(query).state());
  }

  @Test
  void aRebuildWhoseInputIsAwayStallsItsQueryUntilThatIsBack() {
    cluster.unavailable.add(edges);
    List<RunningStage> waiting = loseIndex();
    cluster.pass(60_000);
    assertEquals(QueryState.STALLED, cluster.status(query).state());

    cluster.unavailable.remove(edges);
    cluster.pass(100);
    assertNotEquals(QueryState.STALLED, cluster.status(query).state());
    assertEquals(waiting.getFirst().id(), rebuilds().getFirst().id());
    assertEquals(reader.id(), stage(query).id());
  }

  @Test
  void anIndexThatCannotBeRebuiltIsPlannedAgain() {
    long rebuild = loseIndex().getFirst().id();
    Epoch epoch = cluster.state().epoch();
    StageFailure failure = new StageFailure(StageFailure.Kind.FATAL, epoch.leader(), "other bytes");
    cluster.decide(engine -> engine.failed(rebuild, epoch.number(), failure));
    cluster.pass(100);

    assertFalse(cluster.state().hasTable(index));
    assertEquals(QueryState.COMPLETE, finish(query).state());
  }

  @Test
  void queriesShareARebuildWhichEndsWithTheLastOfThem() {
    long other = submit(BOB, request(REACH));
    List<RunningStage> shared = loseIndex();
    assertEquals(1, shared.size());
    cluster.ask(new LeaderRequest.Cancel(ADA, query), LeaderReply.Queries.class);
    assertEquals(shared, rebuilds());
    cluster.ask(new LeaderRequest.Cancel(BOB, other), LeaderReply.Queries.class);
    cluster.pass(1_000);

    assertEquals(0, cluster.state().count(UncopiedStage.class));
    assertFalse(cluster.state().hasTable(index));
  }

  @Test
  void aLongReaderHasItsIndexCopiedAndThePlanStaysUntilItIs() {
    cluster.lacking.add(index);
    cluster.pass(121_000);
    assertEquals(List.of(), cluster.state().uncopiedTables());
    assertTrue(cluster.state().get(UncopiedStage.class, index).copying());

    cluster.lacking.clear();
    cluster.pass(100);
    assertEquals(0, cluster.state().count(UncopiedStage.class));
  }

  @Test
  void anUncopiedIndexKeepsNoDroppedDataSet() {
    finish(query);
    cluster.ask(new LeaderRequest.Drop(ADA, "d", "sky", Optional.empty()), LeaderReply.Done.class);
    cluster.pass(1_000);

    assertFalse(cluster.state().hasTable(edges));
    assertEquals(0, cluster.state().count(UncopiedStage.class));
  }

  @Test
  void aTableThatTheQueryHasLetGoStaysForAnUncopiedOneMadeFromIt() {
    String program =
        """
        .decl a, b, c, d(x: number, min y: number) .output d
        a(x, y) :- edge(x, y).
        a(z, y) :- a(x, y), edge(x, z).
        b(y, x) :- a(x, y).
        c(y, x) :- b(x, y).
        d(y, x) :- c(x, y).
        """;
    long chain = submit(BOB, request(".decl edge(x: number, y: number) .input edge\n" + program));
    long made = outputStage(chain).inputs().getFirst();
    long source = cluster.state().get(UncopiedStage.class, made).inputs().getFirst();
    cluster.pass(1_000);

    assertFalse(cluster.state().get(SealedWork.class, chain).heldTables().contains(source));
    assertTrue(cluster.state().hasTable(source));
  }

  @Test
  void aTableThatTheQueryLetsGoStaysUntilItsRebuildEnds() {
    String program =
        """
        .decl edge(x: number, y: number) .input edge
        .decl a, b, c, d(x: number, min y: number) .output d
        a(x, y) :- edge(x, y), reach(y).
        b(y, x) :- edge(x, y), reach(x).
        c(y, x) :- a(x, y).
        c(x + 1, y) :- c(x, y), x < 9.
        d(y, x) :- c(x, y) ; b(x, y).
        .decl reach(x: number)
        reach(0).
        reach(x + 1) :- reach(x), x < 9.
        """;
    long other = submit(BOB, request(program));
    while (!stage(other).plan().title().equals("c")) {
      seal(stage(other));
    }
    List<Long> both = cluster.state().all(UncopiedStage.class).getLast().tables();
    assertEquals(2, both.size());
    cluster.unavailable.addAll(both);
    cluster.pass(100);
    seal(stage(other));
    cluster.pass(1_000);

    assertFalse(cluster.state().get(SealedWork.class, other).heldTables().containsAll(both));
    assertEquals(1, rebuilds().size());
    assertTrue(both.stream().allMatch(cluster.state()::hasTable));
  }

  private List<RunningStage> loseIndex() {
    cluster.unavailable.add(index);
    cluster.pass(100);
    return rebuilds();
  }

  private List<RunningStage> rebuilds() {
    return cluster.state().all(UncopiedStage.class).stream()
        .flatMap(stage -> stage.rebuild().stream())
        .toList();
  }
}
