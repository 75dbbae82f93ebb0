package org.accrete.control.query;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import org.accrete.control.api.QueryReport;
import org.accrete.core.query.QueryState;
import org.accrete.core.query.SaveState;
import org.accrete.core.time.Activity;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.runtime.port.StageUsage;
import org.junit.jupiter.api.Test;

class QueryPhasesTest {
  @Test
  void thePhasesCoverTheWholeQuery() {
    QueryReport query =
        query(QueryState.COMPLETE, 100, stage("a", 2, 40, 10), stage("b", 45, 35, 0.2));
    assertEquals(
        List.of(
            "0 queueing and planning",
            "2000 a",
            "32000 sealing a",
            "42000 between stages",
            "45000 b",
            "80000 the answer's last copies"),
        starts(query));
    assertEquals(100_000, QueryPhases.of(query, 130).millis());
    assertEquals(
        Activity.WAITING_FOR_COPY, QueryPhases.of(query, 130).phases().getLast().waitsFor());
    assertEquals(25, query.secondsBetweenStages());
  }

  @Test
  void aRebuildCountsWithTheStageThatAwaitedIt() {
    QueryReport query =
        query(QueryState.RUNNING, 10.05, stage("lost parts", 3, 2, 0), stage("a", 0, 10, 0));
    assertEquals(List.of("0 a"), starts(query));
    assertEquals(0.05, query.secondsBetweenStages());
  }

  @Test
  void aQueryWithoutAStageHasOnlyQueued() {
    assertEquals(List.of("0 queueing and planning"), starts(query(QueryState.QUEUED, 3)));
  }

  private static List<String> starts(QueryReport query) {
    return QueryPhases.of(query, query.seconds()).phases().stream()
        .map(phase -> phase.fromMillis() + " " + phase.title())
        .toList();
  }

  private static QueryReport.Stage stage(String title, double at, double seconds, double sealing) {
    return new QueryReport.Stage(
        title,
        at,
        seconds,
        true,
        0,
        List.of(),
        List.of(),
        StageUsage.NONE,
        Optional.empty(),
        sealing);
  }

  private static QueryReport query(QueryState state, double seconds, QueryReport.Stage... stages) {
    return new QueryReport(
        1,
        "ann",
        "p",
        Optional.empty(),
        0,
        state,
        "",
        SaveState.NOT_ASKED,
        seconds,
        0,
        0,
        ResourceUsage.NONE,
        List.of(),
        List.of(),
        List.of(stages),
        Optional.empty(),
        List.of());
  }
}
