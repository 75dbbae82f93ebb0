package org.accrete.runtime.harness;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.Compiler;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each program in {@code src/test/resources/queries}, as the planner plans it, and compares
 * its answer with the file beside it. Between them they use the joins, aggregates and stores that
 * transcripts do not.
 */
final class PlannedQueriesTest {
  private static final int NODES = 3;
  private static final int PARTITIONS = 9;
  private static final long LONGEST_STAGE_NANOS = 300_000_000_000L;

  /**
   * With these a few rows get the plans of billions: exchanges, sliced hubs, partial aggregates.
   */
  private static final PlannerThresholds AS_IF_LARGE = new PlannerThresholds(0, 8, 2, 2, 4, 1);

  /** What the query runs into. None of it may change the answer. */
  enum Trouble {
    NONE,
    LARGE_DATA,
    A_CRASH_IN_EACH_STAGE,
    CRASHES_WITH_MEMORY_SHORT
  }

  private final EngineCluster cluster =
      new EngineCluster(NODES, 2, PARTITIONS, (_, _, _, _) -> List.of());
  private final Map<String, Table> sealed = new TreeMap<>();
  private final Set<EvaluationError> errors = new LinkedHashSet<>();

  static Stream<Arguments> cases() throws IOException {
    return TestFiles.names("queries", ".dl").stream()
        .flatMap(name -> Stream.of(Trouble.values()).map(trouble -> Arguments.of(name, trouble)));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void answers(String name, Trouble trouble) throws IOException {
    Program program = Compiler.compile(name + ".dl", TestFiles.read("queries/" + name + ".dl"));
    cluster
        .nodes()
        .forEach(node -> node.memory.isShort = trouble == Trouble.CRASHES_WITH_MEMORY_SHORT);

    String answer = run(program, trouble);

    TestFiles.expect("queries/" + name + ".expected", answer);
    cluster.requireNoMemoryInUse();
  }

  /** As in a relation of many appends, each of which is an input with operators of its own. */
  @Test
  void aStageOfManyInputsKeepsNoVectorsForThoseThatItHasRead() {
    cluster.heapBytes = 1 << 20;
    IntStream.range(0, NODES).forEach(node -> cluster.restart(Names.node(node)));
    String tests =
        IntStream.rangeClosed(1, 100)
            .mapToObj(", x != -%d"::formatted)
            .collect(Collectors.joining());
    String rules =
        IntStream.range(0, 200)
            .mapToObj(
                rule -> "a(x) :- x = range(%d, %d)%s.\n".formatted(2 * rule, 2 * rule + 2, tests))
            .collect(Collectors.joining("", ".decl a(x: number) .output a\n", ""));

    assertEquals(400, run(Compiler.compile("many.dl", rules), Trouble.NONE).lines().count());
  }

  private String run(Program program, Trouble trouble) {
    PlannerThresholds thresholds =
        trouble == Trouble.NONE ? PlannerThresholds.DEFAULT : AS_IF_LARGE;
    boolean crashes = trouble != Trouble.NONE && trouble != Trouble.LARGE_DATA;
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
          cluster.coordinators.start(next.stage(), Long.MAX_VALUE);
          if (crashes) {
            crashSoon(stages);
          }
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

  /** Each stage loses another node, at another moment of its first milliseconds. */
  private void crashSoon(int stages) {
    for (int tick = 0; tick < 3 + 7 * stages % 20 && cluster.coordinators.isRunning(); tick++) {
      cluster.tick();
    }
    cluster.restart(Names.node(NODES - 1 - stages % NODES));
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
          sealed.put(
              seal.name(),
              new Table(id, store.sealedTypes(), store.route(), seal.key(), written.statistics()));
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
