package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import org.accrete.control.api.QueryReport;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.DatasetEntry;
import org.accrete.core.query.QueryState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A data set changes while a query that is to be saved in it runs. */
class SlowSaveTest extends QueryScenario {
  private static final String QUICK = ".decl reach(x: number) .output reach reach(1).";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDataSetThatWasLoadedAnewIsLeftAlone(boolean derivedAnew) {
    long slow = submit(ADA, saving("slow", "sky", REACH));
    drop(Optional.empty());
    cluster.load("sky", 10);
    if (derivedAnew) {
      save("sky", REACH);
    }
    cluster.replaceLeader();

    assertSavesNothing(slow, "data set sky was dropped while the query ran");
  }

  @Test
  void aDataSetThatWasDroppedStaysDropped() {
    long slow = submit(ADA, saving("slow", "sky", REACH));
    drop(Optional.empty());

    assertSavesNothing(slow, "data set sky was dropped");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sky", "new"})
  void aRelationThatWasSavedMeanwhileIsLeftAlone(String dataset) {
    long slow = submit(ADA, saving("slow", dataset, REACH));
    save(dataset, QUICK);

    assertSavesNothing(slow, "reach in data set " + dataset + " was changed");
  }

  @Test
  void aRelationThatWasDroppedStaysDropped() {
    save("sky", REACH);
    long slow = submit(ADA, saving("slow", "sky", REACH));
    drop(Optional.of("reach"));

    assertSavesNothing(slow, "reach in data set sky was changed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sky", "new"})
  void changesOfOtherRelationsDoNotCount(String dataset) {
    long slow = submit(ADA, saving("slow", dataset, REACH));
    save(dataset, QUICK.replace("reach", "other"));

    assertEquals(QueryState.COMPLETE, finish(slow).state());
    assertTrue(
        cluster.state().find(DatasetEntry.class, dataset).orElseThrow().find("reach").isPresent());
  }

  private void save(String dataset, String program) {
    assertEquals(
        QueryState.COMPLETE, finish(submit(ADA, saving("quick", dataset, program))).state());
  }

  private void drop(Optional<String> relation) {
    cluster.ask(new LeaderRequest.Drop(ADA, "drop", "sky", relation), LeaderReply.Done.class);
  }

  private void assertSavesNothing(long query, String reason) {
    List<DatasetEntry> before = cluster.state().all(DatasetEntry.class);
    QueryReport ended = finish(query);
    cluster.pass(60_000);

    assertEquals(before, cluster.state().all(DatasetEntry.class));
    assertEquals(QueryState.FAILED, ended.state());
    assertTrue(ended.reason().contains(reason), ended.reason());
    LeaderReply.Outputs answer =
        cluster.ask(new LeaderRequest.FindResult(query), LeaderReply.Outputs.class);
    assertEquals(10_000_000, answer.result().relations().getFirst().rows());
  }
}
