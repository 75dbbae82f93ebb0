package org.accrete.control.data;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Recipe;
import org.accrete.control.leadership.ManualClock;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.SaveTarget;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.query.QueryState;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowOrigin;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.junit.jupiter.api.Test;

/** A data set of format 3, whose relations all have version 0, is appended to. */
class UnrecordedSavesTest {
  private static final SimulationLoad RUN =
      new SimulationLoad(
          new SimulationRecord("GADGET-4", 1, List.of(), true, Map.of(), List.of(), List.of()),
          List.of());

  private final WorkingState workingState = UncommittedState.of(new ManualClock());
  private final List<DatasetEntry.StoredRelation> relations = new ArrayList<>();

  @Test
  void newSnapshotsMakeWhatWasSavedStale() {
    assertEquals(
        List.of("trees", "gathered", "empty", "pairs", "on-record"), staleAfter(Optional.of(RUN)));
  }

  @Test
  void otherAppendsMakeEverySavedRelationStale() {
    assertEquals(
        List.of("trees", "gathered", "empty", "pairs", "on-record"), staleAfter(Optional.empty()));
  }

  @Test
  void soDoesAnInputThatIsDroppedAndLoadedAgain() {
    store("trees", new Route.Hashed(List.of(0)), List.of(0), 0);
    DatasetEntry box =
        DatasetEntry.empty("box", "ada", 0).without("edge", workingState.issueVersion());
    long version = workingState.issueVersion();
    store("edge", new Route.Anywhere(), List.of(), 0);
    relations.add(relations.removeLast().createdAt(version));
    assertEquals(
        List.of("trees"), staleAfterLoad(box.with(relations, version), 1, Optional.empty()));
  }

  @Test
  void anAppendOfNoRowsConfirmsThatOneRelationIsUpToDate() {
    staleAfter(Optional.empty());
    DatasetEntry box = workingState.state().find(DatasetEntry.class, "box").orElseThrow();
    assertEquals(
        List.of("gathered", "empty", "pairs", "on-record"),
        staleAfterLoad(
            box.with(box.relations(), workingState.issueVersion()), 2, Optional.empty()));
  }

  @Test
  void aQueryThatRanThroughTheUpgradeDependsOnTheRelationsOfItsTables() {
    store("edge", new Route.Anywhere(), List.of(), 0);
    workingState.put(DatasetEntry.empty("box", "ada", 0).with(relations, 0));
    SubmissionEntry submission = saving(Map.of("link", relations.getFirst().tables()));

    assertEquals(
        List.of(new Recipe.Input("box", "edge", 0)),
        UnrecordedSaves.recipeOf(workingState.state(), submission, 1).inputs());
  }

  @Test
  void aRepartitionedTableIsJudgedByItsParts() {
    storeRepartitioned("sealed", 0, 0);
    storeRepartitioned("blocks", 0, 1);
    storeRepartitioned("either", 0);
    workingState.put(DatasetEntry.empty("box", "ada", 0).with(relations, 0));
    OlderFormats.upgrade(workingState);

    DatasetEntry box = workingState.state().find(DatasetEntry.class, "box").orElseThrow();
    assertEquals(
        List.of(RowOrigin.PERHAPS_SAVED, RowOrigin.LOADED, RowOrigin.UNRECORDED),
        Stream.of("sealed", "blocks", "either")
            .map(name -> box.find(name).orElseThrow().origin())
            .toList());
  }

  private void storeRepartitioned(String name, int... ordinals) {
    store(name, new Route.Anywhere(), List.of(), 0);
    Table table = workingState.state().table(relations.getLast().tables().getFirst());
    workingState.putTable(
        new Table(
            table.id(),
            table.types(),
            table.route(),
            table.key(),
            table.statistics(),
            Optional.empty(),
            Optional.empty(),
            List.of(),
            false),
        IntStream.range(0, ordinals.length)
            .mapToObj(at -> new Part(table.id(), at, ordinals[at], 1, 1, 0))
            .toList());
  }

  private static SubmissionEntry saving(Map<String, List<Long>> stored) {
    QueryRequest request =
        new QueryRequest("id", "p.dl", "", Optional.empty(), Map.of(), Optional.of("box"), 0, 0);
    return new SubmissionEntry(
        1,
        Caller.OPERATOR,
        request,
        0,
        0,
        stored,
        List.of(),
        SaveTarget.NONE,
        List.of(),
        List.of(),
        List.of());
  }

  private List<String> staleAfter(Optional<SimulationLoad> origin) {
    long version = workingState.issueVersion();
    store("member", new Route.Hashed(List.of(0)), List.of(0), version);
    store("loaded", new Route.Anywhere(), List.of(), 0);
    store("trees", new Route.Hashed(List.of(0)), List.of(0), 0);
    store("gathered", new Route.Anywhere(), List.of(0), 0);
    store("empty", new Route.Hashed(List.of(0)), List.of(0), 0, 0);
    store("pairs", new Route.Hashed(List.of(0, 1)), List.of(0, 1), 0);
    store("on-record", new Route.Hashed(List.of(0)), List.of(0), 0);
    Map<String, Long> answers = Map.of("on-record", relations.getLast().tables().getFirst());
    workingState.put(saving(Map.of()));
    workingState.put(new QueryOutcome(1, QueryState.COMPLETE, "", 0, answers, 1, List.of()));
    return staleAfterLoad(DatasetEntry.empty("box", "ada", 0).with(relations, version), 0, origin);
  }

  private List<String> staleAfterLoad(
      DatasetEntry box, int relation, Optional<SimulationLoad> origin) {
    workingState.put(box);
    OlderFormats.upgrade(workingState);
    List<RelationSchema> appended = List.of(relations.get(relation).schema());

    UnrecordedSaves.outdate(
        workingState,
        box.with(relations.stream().filter(each -> each.created() == 0).toList(), 0),
        new LoadRequest("id", "box", appended, true, List.of(), false, origin, Map.of()));
    Staleness staleness = new Staleness(workingState.state());
    return relations.stream()
        .map(DatasetEntry.StoredRelation::name)
        .filter(name -> staleness.reason("box", name).isPresent())
        .toList();
  }

  private void store(String name, Route route, List<Integer> key, long version) {
    store(name, route, key, version, 5);
  }

  private void store(String name, Route route, List<Integer> key, long version, long rows) {
    RelationSchema schema = RelationSchema.ofNumbers(name, "x");
    long table = workingState.issueTables(1);
    workingState.putTable(
        new Table(table, schema.types(), route, key, Statistics.counted(rows)), List.of());
    relations.add(
        new DatasetEntry.StoredRelation(
            schema,
            List.of(table),
            0,
            version,
            0,
            Optional.empty(),
            false,
            List.of(),
            Optional.empty()));
  }
}
