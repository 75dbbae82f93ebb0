package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import org.accrete.control.api.QueryReport;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.columns.Type;
import org.accrete.core.query.QueryState;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowOrigin;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A relation of ten million rows that an earlier release may have saved, and kept no record of. */
class OldSavesTest extends QueryScenario {
  private static final String READ = ".decl least(v: float, id: number) .input least .output least";

  @ParameterizedTest
  @EnumSource(names = {"PERHAPS_SAVED", "UNRECORDED", "PERHAPS_STALE"})
  void itsZerosAreExaminedUntilAQueryHasFoundThemSound(RowOrigin origin) {
    store(origin);
    long cancelled = submit(ADA, request(READ));
    assertTrue(examines(cancelled));
    cluster.ask(new LeaderRequest.Cancel(ADA, cancelled), LeaderReply.Queries.class);
    // A second row for another key would hide the two for zero.
    assertEquals(
        QueryState.COMPLETE, finishEmpty(submit(ADA, request(READ + " least(1.5, 7)."))).state());

    long complete = submit(ADA, request(READ));
    assertTrue(examines(complete));
    assertEquals(QueryState.COMPLETE, finishEmpty(complete).state());
    assertFalse(examines(submit(ADA, request(READ))));
  }

  @ParameterizedTest
  @EnumSource(names = {"PERHAPS_SAVED", "UNRECORDED", "PERHAPS_STALE"})
  void itIsNeverCalledFresh(RowOrigin origin) {
    store(origin);
    assertTrue(finishEmpty(submit(ADA, request(READ))).notes().getFirst().contains("may be stale"));
  }

  /** No stage derives a row, so no assertion fails. */
  private QueryReport finishEmpty(long query) {
    while (cluster.state().find(RunningStage.class, query).isPresent()) {
      RunningStage stage = stage(query);
      var stores = cluster.written(stage, stage.id(), 0, _ -> true);
      long epoch = cluster.state().epoch().number();
      cluster.decide(engine -> engine.sealed(stage.id(), epoch, stores, Set.of()));
    }
    return cluster.status(query);
  }

  private boolean examines(long query) {
    return cluster.state().get(SubmissionEntry.class, query).request().program().contains("-0.0");
  }

  private void store(RowOrigin origin) {
    cluster.loaded =
        new RelationSchema("least", List.of("v", "to"), List.of(Type.FLOAT, Type.NUMBER));
    cluster.load("sky", 10_000_000);
    DatasetEntry sky = cluster.state().find(DatasetEntry.class, "sky").orElseThrow();
    RepartitioningTest.takeOverAfter(
        cluster,
        List.of(sky.withRewritten(sky.find("least").orElseThrow().from(origin))),
        List.of());
  }
}
