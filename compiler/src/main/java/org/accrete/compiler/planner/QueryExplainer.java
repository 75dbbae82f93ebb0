package org.accrete.compiler.planner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Statistics;

/** Plans a whole query without running it, by imagining each stage sealed at its estimated size. */
final class QueryExplainer {
  private static final long ROWS_IN_A_DATA_SET = 1_000_000;
  private static final long ROWS_WITH_A_QUERY = 10;

  /** Some strata repeat until their results say stop, which estimates never do. */
  private static final int MOST_STAGES = 60;

  private final Map<String, List<Table>> stored;
  private final Map<String, Table> sealed;
  private final StringBuilder text = new StringBuilder();
  private long nextTable = 1L << 62;

  private QueryExplainer(PlanningContext context) {
    stored = new HashMap<>(context.stored());
    sealed = new HashMap<>(context.sealed());
  }

  static String of(Program program, PlanningContext context) {
    QueryExplainer explanation = new QueryExplainer(context);
    explanation.assumeInputs(program, context);
    return explanation.describe(program, context);
  }

  private void assumeInputs(Program program, PlanningContext context) {
    long rows = stored.isEmpty() ? ROWS_IN_A_DATA_SET : ROWS_WITH_A_QUERY;
    for (Relation input : program.inputs()) {
      String name = input.name();
      if (!stored.containsKey(name)
          && !context.supplied().containsKey(name)
          && program.factsOf(name).isEmpty()) {
        Statistics size = imagine(input.types(), rows);
        stored.put(
            name,
            List.of(new Table(nextTable++, input.types(), new Route.Anywhere(), List.of(), size)));
        text.append("%s was not given, so it is taken to have %d rows.\n".formatted(name, rows));
      }
    }
  }

  private String describe(Program program, PlanningContext real) {
    text.append("%d partitions on %d nodes.".formatted(real.partitions(), real.nodes()))
        .append(" Each stage is planned again when the sizes before it are known.\n");
    LogicalPlan plan = new LogicalPlan(program, imagined(real));
    OptimizerPrinter optimizer = new OptimizerPrinter(program, plan);
    if (real.saving().isPresent()) {
      SavePlanner save = new SavePlanner(program, plan, false, Optional.empty());
      if (save.continues()) {
        return save.explain() + optimizer.warnings();
      }
      text.insert(0, save.explain());
    }
    text.append(optimizer.warnings()).append(optimizer.passes());
    for (int number = 1; number <= MOST_STAGES + program.rules().size() * 4; number++) {
      Worklist worklist = plan.worklist();
      if (worklist.needAll(plan.answers())) {
        return text.toString();
      }
      StageBuilder stage = worklist.stage();
      if (plan.steppedIn(worklist).stream().anyMatch(each -> each.finishedSteps() > 1)) {
        break;
      }
      text.append("\nstage ").append(number).append(": ");
      text.append(new StagePrinter(program, stage).render());
      seal(stage);
    }
    return text.append("\nand so on.\n").toString();
  }

  /** It sees each table that is imagined later. */
  private PlanningContext imagined(PlanningContext real) {
    return new PlanningContext(
        real.partitions(),
        real.nodes(),
        stored,
        real.supplied(),
        sealed,
        Set.of(),
        real.hubs(),
        real.observedRows(),
        real.mostDerivedRows(),
        real.thresholds(),
        real.saving());
  }

  private void seal(StageBuilder stage) {
    List<Store> stores = stage.plan().stores();
    for (int index = 0; index < stores.size(); index++) {
      Store store = stores.get(index);
      if (store.seal().isPresent()) {
        Statistics size = imagine(store.sealedTypes(), stage.expectedRows(index));
        sealed.put(store.seal().get().name(), Table.sealed(nextTable++, store, size));
      }
    }
  }

  private static Statistics imagine(List<Type> types, long rows) {
    List<Statistics.ColumnBounds> bounds =
        types.stream().map(type -> imaginedBounds(type, rows)).toList();
    return new Statistics(rows, 0, List.of(), List.of(), bounds);
  }

  /** Values are taken to be ordinary ones, from 0 to the number of rows. */
  private static Statistics.ColumnBounds imaginedBounds(Type type, long rows) {
    long greatest = type == Type.FLOAT ? Double.doubleToLongBits((double) rows) : rows;
    return new Statistics.ColumnBounds(type.sortable(0), type.sortable(greatest));
  }
}
