package org.accrete.control.query;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.LongStream;
import org.accrete.core.plan.StagePlan;
import org.junit.jupiter.api.Test;

final class QueryAdmissionTest {
  private static final StagePlan STAGE = new StagePlan("stage", List.of(), List.of(), List.of());

  @Test
  void queriesWhoseSmallStagesWereSlowStillNeedAPlaceForAHeavyOne() {
    List<ActiveQuery> runs =
        LongStream.range(0, 10).mapToObj(id -> SpaceAdmissionTest.query(id, "ada")).toList();
    assertEquals(10, admitted(runs, 0));
    runs.forEach(run -> run.requeued = true);
    assertEquals(8, admitted(runs, 2 * ServiceClass.SMALL_MILLIS));
  }

  private static long admitted(List<ActiveQuery> runs, long nowMillis) {
    return runs.stream().filter(run -> QueryAdmission.admit(run, STAGE, runs, nowMillis)).count();
  }
}
