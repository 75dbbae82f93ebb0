package org.accrete.control.query;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Statistics;
import org.junit.jupiter.api.Test;

class TaskedStagesTest {
  private static final long MANY = PlannerThresholds.DEFAULT.taskRows();

  @Test
  void onlyALargeStageRunsAsTasks() {
    assertTrue(runsAsTasks(MANY, 9));
    assertFalse(runsAsTasks(MANY - 1, 200));
  }

  @Test
  void aSmallClusterKeepsTheExchangeForLonger() {
    assertFalse(runsAsTasks(8 * 150_000_000L, 8));
    assertTrue(runsAsTasks(8 * 600_000_000L, 8));
  }

  @Test
  void amongNodesThatAreNotAllLinkedOnlyAHugeStageRunsAsTasks() {
    assertTrue(runsAsTasks(MANY, 256));
    assertFalse(runsAsTasks(2_000_000_000L, 1_000));
    assertTrue(runsAsTasks(20_000_000_000L, 1_000));
  }

  private static boolean runsAsTasks(long rows, int nodes) {
    List<Type> types = List.of(Type.NUMBER);
    List<Integer> key = List.of(0);
    Table input = new Table(1, types, new Route.Anywhere(), List.of(), Statistics.counted(rows));
    Seal seal = new Seal("copy", key, new Seal.Temporary(), Optional.empty());
    Store copy =
        new Store(
            "copy",
            types,
            Store.Merge.COLLECT,
            new Route.Hashed(key),
            List.of(),
            Optional.of(seal));
    Pipeline scan =
        new Pipeline(
            0,
            types,
            new Source.Scan(1, false, List.of(new Binding(0, 0))),
            List.of(new Step.Emit(0, key)));
    PlanningContext planned =
        new PlanningContext(
            6 * nodes,
            nodes,
            Map.of(),
            Map.of(),
            Map.of(),
            Set.of(),
            List.of(),
            Map.of(),
            0,
            PlannerThresholds.DEFAULT);
    return TaskedStages.choose(
            new StagePlan("copy", List.of(input), List.of(copy), List.of(scan)), planned)
        .runsAsTasks();
  }
}
