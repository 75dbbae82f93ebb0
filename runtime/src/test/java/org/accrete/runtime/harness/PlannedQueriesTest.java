package org.accrete.runtime.harness;

import static org.accrete.runtime.harness.PlannedQuery.NODES;
import static org.accrete.runtime.harness.PlannedQuery.PARTITIONS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.program.Program;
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
  /** What the query runs into. None of it may change the answer. */
  enum Trouble {
    NONE,
    LARGE_DATA,
    A_CRASH_IN_EACH_STAGE,
    CRASHES_WITH_MEMORY_SHORT
  }

  private final EngineCluster cluster =
      new EngineCluster(NODES, 2, PARTITIONS, (_, _, _, _) -> List.of());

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
    boolean crashes = trouble != Trouble.NONE && trouble != Trouble.LARGE_DATA;
    return new PlannedQuery(cluster)
        .run(
            program,
            trouble == Trouble.NONE ? PlannerThresholds.DEFAULT : PlannedQuery.AS_IF_LARGE,
            crashes ? this::crashSoon : _ -> {});
  }

  /** Each stage loses another node, at another moment of its first milliseconds. */
  private void crashSoon(int stages) {
    for (int tick = 0; tick < 3 + 7 * stages % 20 && cluster.coordinators.isRunning(); tick++) {
      cluster.tick();
    }
    cluster.restart(Names.node(NODES - 1 - stages % NODES));
  }
}
