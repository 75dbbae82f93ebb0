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
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.benchmarks.TimedRun.Phase;
import org.accrete.benchmarks.TimedRun.Verdict;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.workloads.direct.OutputDigest;
import org.junit.jupiter.api.Test;

class BenchmarkReportTest {
  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
  private final PrintStream out = new PrintStream(printed, true, UTF_8);
  private final BenchmarkReport report = new BenchmarkReport(new Terminal(out, out, false, true));

  private void add(String workload, String system, Phase phase, double seconds, Verdict verdict) {
    report.add(new TimedRun(workload, system, phase, seconds, null, null, verdict, ""));
  }

  @Test
  void theLastLineIsTheGeometricMeanOfAccretesMediansWithALoss() {
    for (double seconds : new double[] {1, 30, 2}) {
      add("a", TimedRun.ACCRETE, Phase.LOST, seconds, Verdict.EXACT);
    }
    add("b", TimedRun.ACCRETE, Phase.LOST, 7, Verdict.EXACT);
    add("b", TimedRun.ACCRETE, Phase.LOST, 9, Verdict.EXACT);
    add("b", TimedRun.ACCRETE, Phase.MISSED, 0.1, Verdict.EXACT);
    add("b", "duckdb", Phase.LOST, 600, Verdict.UNFINISHED);
    report.finish(List.of(Phase.LOST));
    assertTrue(printed.toString(UTF_8).endsWith("worst run: 30.00 s\n  geometric mean: 4.00 s\n"));
  }

  @Test
  void aWrongAnswerFromAnyoneLeavesNoMean() {
    add("a", TimedRun.ACCRETE, Phase.KEPT, 1, Verdict.EXACT);
    add("a", "duckdb", Phase.KEPT, 1, Verdict.WRONG);
    assertThrows(CommandFailure.class, () -> report.finish(List.of(Phase.KEPT)));
    assertFalse(printed.toString(UTF_8).contains("geometric"));
  }

  @Test
  void norDoesAQueryThatFailed() {
    add("a", TimedRun.ACCRETE, Phase.KEPT, 1, Verdict.UNFINISHED);
    assertThrows(CommandFailure.class, () -> report.finish(List.of(Phase.KEPT)));
  }

  @Test
  void anAnswerMustMatchInRowsDigestAndRelations() {
    WorkloadInstance instance =
        new WorkloadInstance(
            Workload.COMPONENTS,
            Workload.COMPONENTS.spec(1, 100, Map.of()),
            Optional.empty(),
            false);
    OutputDigest right = Objects.requireNonNull(instance.expected().get("component"));
    List<Map<String, OutputDigest>> answers =
        List.of(
            Map.of("component", right),
            Map.of("component", new OutputDigest(right.rows() + 1, right.digest())),
            Map.of("component", new OutputDigest(right.rows(), right.digest() + 1)),
            Map.of());
    assertEquals(
        List.of(Verdict.EXACT, Verdict.WRONG, Verdict.WRONG, Verdict.WRONG),
        answers.stream()
            .map(answer -> instance.judge("x", Phase.KEPT, 1, null, null, answer, "").verdict())
            .toList());
  }

  @Test
  void dataTooLargeToSolveHereIsHeldToItsFirstRun() {
    WorkloadInstance instance =
        new WorkloadInstance(
            Workload.COMPONENTS,
            Workload.COMPONENTS.spec(1, 30_000_000_000L, Map.of()),
            Optional.empty(),
            false);
    assertEquals(
        List.of(Verdict.CONSISTENT, Verdict.CONSISTENT, Verdict.WRONG),
        Stream.of(7, 7, 8)
            .map(digest -> Map.of("component", new OutputDigest(1, digest)))
            .map(answer -> instance.judge("x", Phase.FIRST, 1, null, null, answer, "").verdict())
            .toList());
  }
}
