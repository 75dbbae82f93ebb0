package org.accrete.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.client.api.Json;
import org.accrete.workloads.GeneratorSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The whole command, small: real processes, DuckDB and the direct algorithms must all agree. */
class BenchmarkTest {
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final ByteArrayOutputStream err = new ByteArrayOutputStream();

  private void benchmark(int exitCode, String arguments) {
    assertEquals(
        exitCode,
        Benchmark.run(
            new PrintStream(out, true, UTF_8),
            new PrintStream(err, true, UTF_8),
            arguments.split(" ")),
        () -> out.toString(UTF_8) + err.toString(UTF_8));
  }

  @Test
  void everyWorkloadIsAnsweredExactlyByAll() {
    String all =
        Stream.of(Workload.values()).map(Workload::toString).collect(Collectors.joining(","));
    benchmark(
        0,
        "--seed 1 --rows 4k --set snapshots=10 --nodes 2 --threads 1 --memory 512M --loss none"
            + " --repeats 1 --peers duckdb,direct --text --json --workloads "
            + all);
    List<TimedRun> exact =
        out.toString(UTF_8)
            .lines()
            .filter(line -> line.contains("\"verdict\""))
            .map(line -> Json.decode(TimedRun.class, line.getBytes(UTF_8)))
            .filter(run -> run.verdict() == TimedRun.Verdict.EXACT)
            .toList();
    assertEquals(5 * Workload.values().length, exact.size(), "two each of two systems, one direct");
    assertTrue(
        exact.stream()
            .filter(run -> run.system().equals(TimedRun.ACCRETE))
            .map(run -> Objects.requireNonNull(run.perRow()))
            .allMatch(cost -> cost.networkBytes() > 0 && cost.diskBytes() > 0));
  }

  /** A scenario stops the command at its first wrong answer. */
  @Test
  void everyScenarioIsAnsweredExactly() {
    benchmark(
        0,
        "--rows 20k --nodes 2 --threads 1 --memory 512M --loss none --repeats 1"
            + " --scenarios hubs,waste,lookups,crowd,wide-rows");
  }

  /** The comparison stops the command at the first variant whose answer differs. */
  @Test
  void respellingsAndPassesChangeNoAnswer() {
    benchmark(
        0,
        "--rows 20k --nodes 2 --threads 1 --memory 512M --loss none --repeats 1 --optimiser"
            + " respellings,passes --programs lineage|progenitors|cited-by-few|cliques");
    assertTrue(out.toString(UTF_8).contains("without magic-sets"), out.toString(UTF_8));
  }

  @Test
  void keptAnswersAreReadBackForTheSameDataOnly(@TempDir Path folder) throws IOException {
    benchmark(0, "--answers-only --seed 1 --rows 20k --set snapshots=10 --answers " + folder);
    try (Stream<Path> files = Files.list(folder)) {
      assertEquals(3, files.count());
    }
    for (String snapshots : List.of("10", "11")) {
      GeneratorSpec spec = Workload.LINEAGE.spec(1, 20_000, Map.of("snapshots", snapshots));
      assertEquals(
          new KnownAnswers(null).of(Workload.LINEAGE, spec),
          new KnownAnswers(folder).of(Workload.LINEAGE, spec));
    }
  }

  @Test
  void anOptionThatNoWorkloadTakesIsRefused() {
    benchmark(2, "--workloads lineage --hub 5");
  }
}
