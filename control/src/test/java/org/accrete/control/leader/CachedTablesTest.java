package org.accrete.control.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.query.CirclingPlanner;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.query.QueryState;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.runtime.port.StageDecisions;
import org.junit.jupiter.api.Test;

/** A running query keeps the cached tables that it uses, whatever becomes of the cache. */
class CachedTablesTest extends QueryScenario {
  /** Two recursions in turn, which read one index. */
  private static final String TWICE =
      REACH
          + """
          .decl further(x: number) .output further
          further(x + 1) :- reach(x), x < 9.
          further(y) :- further(x), edge(x, y), !reach(y).
          """;

  private static final String THEN_WITHOUT_THE_INDEX =
      REACH + ".decl next(x: number) .output next next(x + 1) :- reach(x).";

  @Test
  void anIndexThatIsDroppedIsNotBuiltAgainEvenUnderANewLeader() {
    long query = submit(LeaderFixture.ADA, request(TWICE));
    outputStage(query);
    long index = cluster.state().all(CachedIndex.class).getFirst().table();
    cluster.send(new LeaderRequest.DropViews(LeaderFixture.ADA, "drop", "sky", Optional.empty()));
    cluster.replaceLeader();
    cluster.pass(1_000);
    seal(stage(query));
    assertTrue(stage(query).inputs().contains(index));
    assertEquals(QueryState.COMPLETE, finish(query).state());
    cluster.pass(11_000);
    assertEquals(List.of(), cluster.state().all(CachedIndex.class));
    assertFalse(cluster.state().hasTable(index));
  }

  @Test
  void anAppendTakesNoViewFromARunningQuery() {
    String program =
        """
        .decl edge, step(x: number, y: number) .input edge
        .decl reach(x: number) .output reach
        step(x, y) :- edge(x, y), !edge(y, x).
        reach(x) :- edge(x, _).
        reach(x) :- reach(y), step(x, y).
        reach(y) :- reach(x), step(x, y), y > 3.
        """;
    long query = submit(LeaderFixture.ADA, request(program));
    while (!stage(query).plan().title().startsWith("join of")) {
      seal(stage(query));
    }
    seal(stage(query));
    long load = cluster.beginLoad("sky", true);
    cluster.putBlock(load, 0, 2);
    cluster.ask(
        new LeaderRequest.CommitLoad(LeaderFixture.ADA, load, 1), LeaderReply.Datasets.class);
    cluster.pass(1_000);
    assertEquals(
        1,
        finish(query).stages().stream()
            .filter(stage -> stage.title().startsWith("join of"))
            .count());
  }

  @Test
  void anIndexThatHasLeftTheCacheStillGivesWayToItsQuery() {
    long query = submit(LeaderFixture.ADA, request(THEN_WITHOUT_THE_INDEX));
    long index = passAndDropIndex(query);
    cluster.disk = new DiskUsage(1 << 30, 0, Optional.of("the disk is full"));
    cluster.pass(3_000);
    assertFalse(cluster.state().get(SealedWork.class, query).heldTables().contains(index));
    cluster.disk = DiskUsage.UNLIMITED;
    assertEquals(QueryState.COMPLETE, finish(query).state());
  }

  @Test
  void anIndexThatHasLeftTheCacheIsWaitedForWhileItsInputIsAway() {
    long query = submit(LeaderFixture.ADA, request(THEN_WITHOUT_THE_INDEX));
    long index = passAndDropIndex(query);
    cluster.unavailable.addAll(List.of(index, edges));
    cluster.pass(1_000);
    cluster.unavailable.clear();
    cluster.pass(1_000);
    assertTrue(cluster.state().get(SealedWork.class, query).heldTables().contains(index));
  }

  /** Finishes the stage that reads the index, and returns the index's table. */
  private long passAndDropIndex(long query) {
    seal(outputStage(query));
    long index = cluster.state().all(CachedIndex.class).getFirst().table();
    cluster.send(new LeaderRequest.DropViews(LeaderFixture.ADA, "drop", "sky", Optional.empty()));
    assertFalse(stage(query).inputs().contains(index));
    return index;
  }

  @Test
  void aQueryWhoseIndexIsLostAgainAndAgainIsNotTakenToGoInCircles() {
    long query = submit(LeaderFixture.ADA, request(REACH));
    for (int loss = 0; loss < 20; loss++) {
      sealWithCopies(query);
      outputStage(query);
      cluster.unavailable.add(cluster.state().all(CachedIndex.class).getFirst().table());
      cluster.pass(100);
      cluster.unavailable.clear();
    }
    QueryReport report = finish(query);
    assertEquals(QueryState.COMPLETE, report.state());
    assertEquals(
        21, report.stages().stream().filter(each -> each.title().startsWith("index of")).count());
  }

  @Test
  void aQueryWhosePlansDropEachOthersTablesFails() {
    long query = submit(LeaderFixture.ADA, request(REACH));
    int sealed = 0;
    for (; sealed < 20 && cluster.status(query).state() == QueryState.RUNNING; sealed++) {
      RunningStage stage = outputStage(query);
      var stores = cluster.written(stage, stage.id(), 5, _ -> true);
      long epoch = cluster.state().epoch().number();
      cluster.decide(engine -> {
        engine.sealed(stage.id(), epoch, stores, Set.of());
        CirclingPlanner.dropTables(engine, stage, List.of("reach"));
      });
    }
    assertEquals(6, sealed);
    assertTrue(cluster.status(query).reason().contains("the query makes no progress"));
  }

  @Test
  void aCopiedIndexIsListedWithTheRowsOfOneCopy() {
    cluster.load("small", 10);
    long query = submit(LeaderFixture.ADA, QueryRequest.of("copied", REACH, "small"));
    RunningStage stage = stage(query);
    var holders = cluster.state().view().placement().getFirst().holders();
    List<DurablePart> copies =
        IntStream.range(0, 4)
            .mapToObj(at -> new DurablePart(new Part(stage.id(), at, 0, 10, 100, 0), holders))
            .toList();
    var index = Map.of(0, new StageDecisions.WrittenTable(copies, Statistics.counted(10)));
    long epoch = cluster.state().epoch().number();
    cluster.decide(engine -> engine.sealed(stage.id(), epoch, index, Set.of()));

    var listing = new LeaderRequest.ListDatasets("sky", Long.MAX_VALUE);
    DatasetStatus.View view =
        cluster.ask(listing, LeaderReply.Datasets.class).statuses().getFirst().views().getFirst();
    assertEquals(10, view.rows());
    assertEquals("index by column 1, in every partition", view.description());
  }

  @Test
  void theSizeOfAQuerysLargestTableIsRemembered() {
    String program =
        """
        .decl edge, a, b, c(x: number, y: number) .input edge .output c
        a(x + 1, y) :- edge(x, y). b(x + 1, y) :- a(x, y). c(x + 1, y) :- b(x, y).
        """;
    long query = submit(LeaderFixture.ADA, request(program));
    seal(stage(query));
    assertEquals(10_000_000, cluster.state().get(SealedWork.class, query).mostDerivedRows());
  }

  @Test
  void aNewLeaderEvictsNoIndexThatAQueryHasYetToRead() {
    String program =
        REACH
            + """
            .decl back(x: number) .output back
            back(x + 1) :- reach(x), x < 9.
            back(x) :- back(y), edge(x, y), !reach(x).
            .decl again(x: number) .output again
            again(x + 1) :- back(x), x < 9.
            again(y) :- again(x), edge(x, y), !back(y).
            """;
    long query = submit(LeaderFixture.ADA, request(program));
    while (!stage(query).plan().title().equals("back")) {
      seal(stage(query));
    }
    List<CachedIndex> indexes = cluster.state().all(CachedIndex.class);

    cluster.replaceLeader();
    cluster.disk = new DiskUsage(85L << 30, 15L << 30, Optional.empty());
    cluster.pass(5_000);

    assertEquals(indexes, cluster.state().all(CachedIndex.class));
  }

  @Test
  void aSealedTableThatIsReadLaterWaitsForHoldersThatAreBrieflyAway() {
    loseHoldersOfASealedTableAfter(60_000);
  }

  @Test
  void aYoungQueryWaitsForThemToo() {
    loseHoldersOfASealedTableAfter(1_000);
  }

  private void loseHoldersOfASealedTableAfter(long ageMillis) {
    String program =
        REACH
            + """
            .decl other, both(x: number) .output both
            other(x + 1) :- reach(x), x < 9.
            other(x + 2) :- other(x), x < 99.
            both(x) :- other(x).
            both(y) :- both(x), edge(x, y), !other(y).
            """;
    long query = submit(LeaderFixture.ADA, request(program));
    sealWithCopies(query);
    while (!stage(query).plan().title().equals("other")) {
      seal(stage(query));
    }
    long index = cluster.state().all(CachedIndex.class).getFirst().table();
    assertFalse(stage(query).inputs().contains(index));
    cluster.pass(ageMillis);

    cluster.kill(3);
    cluster.unavailable.add(index);
    cluster.pass(10_000);
    assertTrue(cluster.state().hasTable(index));

    cluster.pass(25_000);
    assertFalse(cluster.state().hasTable(index));
  }
}
