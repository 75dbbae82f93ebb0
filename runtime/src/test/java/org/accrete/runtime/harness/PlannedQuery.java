package org.accrete.runtime.harness;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.program.Program;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Values;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;
import org.accrete.runtime.harness.FakeCoordinators.Event;
import org.accrete.runtime.harness.FakeCoordinators.Rewound;
import org.accrete.runtime.harness.FakeCoordinators.Sealed;

/** Takes a program through all its stages, as the planner plans them. */
final class PlannedQuery {
  static final int NODES = 3;
  static final int PARTITIONS = 9;

  /**
   * With these a few rows get the plans of billions: exchanges, sliced hubs, partial aggregates.
   */
  static final PlannerThresholds AS_IF_LARGE = new PlannerThresholds(0, 8, 2, 2, 4, 1);

  private static final long LONGEST_STAGE_NANOS = 300_000_000_000L;

  long quotaBytes = Long.MAX_VALUE;

  private final EngineCluster cluster;
  private final Map<String, Table> sealed = new TreeMap<>();
  private final Set<EvaluationError> errors = new LinkedHashSet<>();

  PlannedQuery(EngineCluster cluster) {
    this.cluster = cluster;
  }

  /** Gives the sorted answer. {@code trouble} hears the number of each stage as it begins. */
  String run(Program program, PlannerThresholds thresholds, IntConsumer trouble) {
    for (int stages = 0; ; stages++) {
      PlanningContext context =
          new PlanningContext(
              PARTITIONS,
              NODES,
              Map.of(),
              Map.of(),
              sealed,
              errors,
              List.of(),
              Map.of(),
              0,
              thresholds);
      switch (Planner.next(program, context)) {
        case NextAction.Run next -> {
          cluster.coordinators.start(next.stage(), quotaBytes);
          trouble.accept(stages);
          finishStage();
        }
        case NextAction.Done done -> {
          return print(done.answers());
        }
        case NextAction.Fail failure -> {
          return failure.reason() + "\n";
        }
      }
    }
  }

  private void finishStage() {
    long endNanos = cluster.nanos() + LONGEST_STAGE_NANOS;
    List<Event> events = cluster.coordinators.events;
    while (events.stream().allMatch(Rewound.class::isInstance) && cluster.nanos() < endNanos) {
      cluster.tick();
    }
    events.removeIf(Rewound.class::isInstance);
    assertEquals(1, events.size(), events::toString);
    Sealed result = assertInstanceOf(Sealed.class, events.getFirst(), events::toString);
    events.clear();
    errors.addAll(result.errors());
    result
        .stores()
        .forEach((number, written) -> {
          Store store = result.stage().plan().stores().get(number);
          Seal seal = store.seal().orElseThrow();
          long id = result.stage().firstTable() + number;
          sealed.put(seal.name(), Table.sealed(id, store, written.statistics()));
        });
  }

  private String print(Map<String, Table> answers) {
    List<String> facts = new ArrayList<>();
    answers.forEach((relation, table) -> {
      for (RowBlock block : cluster.tables.rows(table.id())) {
        for (int row = 0; row < block.rows(); row++) {
          StringJoiner fact = new StringJoiner(", ", relation + "(", ")\n");
          for (int column = 0; column < block.types().size(); column++) {
            fact.add(
                Values.print(
                    block.types().get(column), block.columns()[column][row], block.symbols()));
          }
          facts.add(fact.toString());
        }
      }
    });
    return facts.stream().sorted().collect(Collectors.joining());
  }
}
