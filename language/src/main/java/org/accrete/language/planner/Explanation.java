package org.accrete.language.planner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.base.columns.Type;
import org.accrete.base.table.Statistics;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Seal;
import org.accrete.language.plan.Store;
import org.accrete.language.plan.Table;
import org.accrete.language.planner.stage.StageBuilder;
import org.accrete.language.program.Program;
import org.accrete.language.program.Relation;

/** Plans a whole query without running it, by imagining each stage sealed at its estimated size. */
final class Explanation {
  private static final long ROWS_IN_A_DATA_SET = 1_000_000;
  private static final long ROWS_WITH_A_QUERY = 10;

  /** Some strata repeat until their results say stop, which estimates never do. */
  private static final int MOST_STAGES = 60;

  private final Map<String, List<Table>> stored;
  private final Map<String, Table> sealed;
  private final StringBuilder text = new StringBuilder();
  private long nextTable = 1L << 62;

  private Explanation(Situation situation) {
    stored = new HashMap<>(situation.stored());
    sealed = new HashMap<>(situation.sealed());
  }

  static String of(Program program, Situation situation) {
    Explanation explanation = new Explanation(situation);
    explanation.assumeInputs(program, situation);
    return explanation.describe(program, situation);
  }

  private void assumeInputs(Program program, Situation situation) {
    long rows = stored.isEmpty() ? ROWS_IN_A_DATA_SET : ROWS_WITH_A_QUERY;
    for (Relation input : program.inputs()) {
      String name = input.name();
      if (!stored.containsKey(name)
          && !situation.supplied().containsKey(name)
          && program.factsOf(name).isEmpty()) {
        stored.put(name, List.of(imagine(input.types(), new Route.Anywhere(), List.of(), rows)));
        text.append("%s was not given, so it is taken to have %d rows.\n".formatted(name, rows));
      }
    }
  }

  private String describe(Program program, Situation real) {
    text.append("%d partitions on %d nodes.".formatted(real.partitions(), real.nodes()))
        .append(" Each stage is planned again when the sizes before it are known.\n");
    Situation imagined =
        new Situation(
            real.partitions(),
            real.nodes(),
            stored,
            real.supplied(),
            sealed,
            Set.of(),
            real.hubs(),
            real.thresholds());
    for (int number = 1; number <= MOST_STAGES + program.rules().size() * 4; number++) {
      Optional<StageBuilder> stage = Planner.stage(program, imagined);
      if (stage.isEmpty()) {
        return text.toString();
      }
      text.append("\nstage ").append(number).append(": ");
      text.append(new StageText(program, stage.get()).render());
      seal(stage.get());
    }
    return text.append("\nand so on.\n").toString();
  }

  private void seal(StageBuilder stage) {
    List<Store> stores = stage.plan().stores();
    for (int index = 0; index < stores.size(); index++) {
      Store store = stores.get(index);
      if (store.seal().isPresent()) {
        Seal seal = store.seal().get();

        sealed.put(
            seal.name(),
            imagine(store.sealedTypes(), store.route(), seal.key(), stage.expectedRows(index)));
      }
    }
  }

  private Table imagine(List<Type> types, Route route, List<Integer> key, long rows) {
    return new Table(nextTable++, types, route, key, Statistics.counted(rows));
  }
}
