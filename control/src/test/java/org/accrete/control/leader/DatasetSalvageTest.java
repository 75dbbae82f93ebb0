package org.accrete.control.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.state.Baseline;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetRecord;
import org.accrete.control.state.LostDecisions;
import org.accrete.control.state.RecipeEntry;
import org.accrete.core.query.QueryState;
import org.accrete.core.table.Part;
import org.junit.jupiter.api.Test;

/** The log ends while a query reads a table that was later replaced. */
class DatasetSalvageTest extends QueryScenario {
  @Test
  void nothingGoesOnFromWhatTheLostDecisionsReplaced() {
    finish(
        submit(
            LeaderFixture.ADA,
            new QueryRequest(
                "s", "p.dl", REACH, Optional.of("sky"), Map.of(), Optional.of("sky"), 0, 0)));
    long heir = cluster.load("other", 1_000);
    long query = submit(LeaderFixture.ADA, request(REACH));
    DatasetEntry sky = cluster.state().find(DatasetEntry.class, "sky").orElseThrow();
    List<CatalogueEntry> later =
        List.of(
            sky.withRewritten(sky.find("edge").orElseThrow().in(List.of(heir))),
            new RecipeEntry(
                cluster.state().recipes().getFirst(),
                new Baseline(Map.of("a", List.of()), Map.of())));
    Part file = new Part(999, 0, DatasetRecord.FIRST_ORDINAL, 1, 8, 0);
    cluster.answerFiles.put(file, new DatasetRecord.Contents("sky", 1_000, 4, later).encode());
    cluster.unknownRecords = List.of(file);
    cluster.unavailable.add(edges);
    RepartitioningTest.takeOverAfter(
        cluster, List.of(new LostDecisions(999, 2_000, 1_000)), List.of());
    cluster.pass(1_000);

    assertTrue(
        cluster.state().find(DatasetEntry.class, "sky").orElseThrow().tables().contains(heir));
    assertEquals(
        List.of(Baseline.NONE, QueryState.FAILED),
        List.of(
            cluster.state().all(RecipeEntry.class).getFirst().baseline(),
            cluster.status(query).state()));
  }
}
