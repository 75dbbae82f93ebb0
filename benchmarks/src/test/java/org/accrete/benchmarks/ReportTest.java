package org.accrete.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.accrete.benchmarks.Run.Sort;
import org.accrete.benchmarks.Run.Verdict;
import org.accrete.cli.terminal.Failure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.workloads.direct.Answer;
import org.junit.jupiter.api.Test;

class ReportTest {
  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
  private final PrintStream out = new PrintStream(printed, true, UTF_8);
  private final Report report = new Report(new Terminal(out, out, false, true));

  private void add(String workload, String system, Sort sort, double seconds, Verdict verdict) {
    report.add(new Run(workload, system, sort, seconds, null, null, verdict, ""));
  }

  @Test
  void theLastLineIsTheGeometricMeanOfAccretesMediansWithALoss() {
    for (double seconds : new double[] {1, 30, 2}) {
      add("a", Run.ACCRETE, Sort.LOST, seconds, Verdict.EXACT);
    }
    add("b", Run.ACCRETE, Sort.LOST, 7, Verdict.EXACT);
    add("b", Run.ACCRETE, Sort.LOST, 9, Verdict.EXACT);
    add("b", Run.ACCRETE, Sort.MISSED, 0.1, Verdict.EXACT);
    add("b", "duckdb", Sort.LOST, 600, Verdict.UNFINISHED);
    report.finish(List.of(Sort.LOST));
    assertTrue(printed.toString(UTF_8).endsWith("worst run: 30.00 s\n  geometric mean: 4.00 s\n"));
  }

  @Test
  void aWrongAnswerFromAnyoneLeavesNoMean() {
    add("a", Run.ACCRETE, Sort.KEPT, 1, Verdict.EXACT);
    add("a", "duckdb", Sort.KEPT, 1, Verdict.WRONG);
    assertThrows(Failure.class, () -> report.finish(List.of(Sort.KEPT)));
    assertFalse(printed.toString(UTF_8).contains("geometric"));
  }

  @Test
  void norDoesAQueryThatFailed() {
    add("a", Run.ACCRETE, Sort.KEPT, 1, Verdict.UNFINISHED);
    assertThrows(Failure.class, () -> report.finish(List.of(Sort.KEPT)));
  }

  @Test
  void anAnswerMustMatchInRowsDigestAndRelations() {
    Question question =
        Question.of(Workload.COMPONENTS, Workload.COMPONENTS.recipe(1, 100, Map.of()));
    Answer right = Objects.requireNonNull(question.solution().outputs().get("component"));
    List<Map<String, Answer>> answers =
        List.of(
            Map.of("component", right),
            Map.of("component", new Answer(right.rows() + 1, right.digest())),
            Map.of("component", new Answer(right.rows(), right.digest() + 1)),
            Map.of());
    assertEquals(
        List.of(Verdict.EXACT, Verdict.WRONG, Verdict.WRONG, Verdict.WRONG),
        answers.stream()
            .map(answer -> question.judge("x", Sort.KEPT, 1, null, null, answer, "").verdict())
            .toList());
  }
}
