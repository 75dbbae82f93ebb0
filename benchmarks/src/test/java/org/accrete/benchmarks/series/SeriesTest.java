package org.accrete.benchmarks.series;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.accrete.benchmarks.Benchmark;
import org.accrete.benchmarks.series.MachineLimits.Measure;
import org.accrete.benchmarks.series.StepRecord.Outcome;
import org.accrete.cli.local.LocalClusterConfig;
import org.accrete.cli.local.PortRegistry;
import org.accrete.cli.local.TemporaryCluster;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.Client;
import org.accrete.client.api.ClusterStatus.Member;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QuerySubmission;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The subcommands of a series, small, on processes of this machine. */
@EnabledOnOs(OS.LINUX)
class SeriesTest {
  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
  private final PrintStream out = new PrintStream(printed, true, UTF_8);
  @TempDir private Path record;

  @Test
  void aSeriesChecksEachAnswerAndItsTableHasTheSamples(@TempDir Path answers) throws IOException {
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Member node = start(cluster).cluster().nodes().getFirst();
      String series = "series --seed 1 --rows 20k --answers " + answers + access(cluster);
      SeriesFolder folder = new SeriesFolder(record);
      try (MachineSampler _ = new MachineSampler(node.pid(), "lo", folder.newSamples(node.id()))) {
        expect(0, series + " --steps load-deep-forest,deep-paths");
        try (Stream<Path> files = Files.list(answers)) {
          Path known = files.findFirst().orElseThrow();
          Files.writeString(known, Files.readString(known).replace("\"rows\":", "\"rows\":1"));
        }
        expect(1, series + " --steps deep-paths.again,deep-components");
      }
      assertEquals(
          List.of(Outcome.LOADED, Outcome.EXACT, Outcome.WRONG, Outcome.EXACT),
          folder.steps().stream().map(StepRecord::outcome).toList());
      printed.reset();
      expect(0, "report");
      assertEquals(
          4, printed.toString(UTF_8).lines().filter(row -> row.contains("1 of 1")).count());
      MachineSamples samples = folder.samples().getFirst();
      assertEquals(node.id(), samples.machine());
      assertTrue(samples.growth(Counter.COMPUTING, 0, Long.MAX_VALUE) > 0);
    }
  }

  @Test
  void aMachineStopsItsOwnNodeOnceTheStepHasBegun() throws IOException, InterruptedException {
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Client client = start(cluster);
      CompletableFuture<Integer> machine =
          inBackground(
              "machine --address 127.0.0.1:1 --lose-in deep-paths.lost --lose-after 0%s -- sleep 900"
                  .formatted(access(cluster)));
      SeriesFolder folder = new SeriesFolder(record);
      for (int tries = 0; !printed.toString(UTF_8).contains("Stopped") && !machine.isDone(); ) {
        ProgramText marker =
            new ProgramText(SeriesStep.named("deep-paths.lost").marker(), StepRunner.MARKER);
        client.submit(
            new QuerySubmission("try" + tries++, marker, null, null, null, null, null, null));
        Thread.sleep(500);
      }
      assertEquals(1, folder.losses().size(), () -> printed.toString(UTF_8));
      ProcessHandle stopped =
          ProcessHandle.current()
              .children()
              .filter(child -> child.info().commandLine().orElse("").endsWith("sleep 900"))
              .findFirst()
              .orElseThrow();
      while (!Files.readString(Path.of("/proc/" + stopped.pid() + "/stat")).contains(") T ")) {
        Thread.sleep(10);
      }
      stopped.destroyForcibly();
      machine.join();
    }
  }

  @Test
  void analystsAskUntilTheirStepEndsAndEveryAnswerIsChecked() throws IOException {
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Client client = start(cluster);
      ProgramText marker =
          new ProgramText(SeriesStep.named("deep-paths.asked").marker(), StepRunner.MARKER);
      String step =
          client
              .submit(new QuerySubmission("step", marker, null, null, null, null, null, null))
              .id();
      String[] words =
          ("analysts --during deep-paths.asked --haloes 60k --alone 1 --rate 5" + access(cluster))
              .split(" ");
      CompletableFuture<Integer> analysts =
          CompletableFuture.supplyAsync(() -> Benchmark.run(out, out, words));
      while (!printed.toString(UTF_8).contains("Asking") && !analysts.isDone()) {
        LockSupport.parkNanos(10_000_000);
      }
      client.forget(step);

      assertEquals(0, analysts.join(), () -> printed.toString(UTF_8));
      assertTrue(
          printed.toString(UTF_8).matches("(?s).*Beside deep-paths.asked.*with stages: [1-9].*"),
          () -> printed.toString(UTF_8));
      assertEquals(List.of(), client.datasets());
    }
  }

  @Test
  void everyMachineMeasuresEveryLimit() throws IOException {
    List<String> machines =
        PortRegistry.reserve(3, record).stream().map(port -> "127.0.0.1:" + port).toList();
    String limits = "limits --bytes 1M --machines " + String.join(",", machines) + " --address ";
    machines.stream()
        .map(machine -> inBackground(limits + machine))
        .toList()
        .forEach(exit -> assertEquals(0, exit.join(), () -> printed.toString(UTF_8)));
    List<MachineLimits> measured = new SeriesFolder(record).limits();
    assertEquals(machines, measured.stream().map(MachineLimits::machine).toList());
    measured.forEach(each -> assertEquals(Measure.values().length, each.figures().size()));
  }

  @Test
  void mistakesAreRefusedBeforeAnythingRuns() {
    expect(2, "series --seed 1 --rows 1k --steps deep-pahts");
    expect(2, "limits --machines 127.0.0.1:1,127.0.0.1:2 --address 127.0.0.1:3");
    expect(2, "machine --address 127.0.0.1:1 --interface none -- true");
    expect(2, "machine --address 127.0.0.1:1 --lose-in deep-paths -- true");
    expect(2, "report");
  }

  private Client start(TemporaryCluster cluster) throws IOException {
    return cluster.startProcesses(
        1,
        new LocalClusterConfig.Settings(1, 512 << 20, 0, 1, 0, false, List.of(), null, 0, 0, 0),
        new Terminal(out, out, false, true));
  }

  private static String access(TemporaryCluster cluster) throws IOException {
    var folder = cluster.processes().folder();
    return " --cluster http://%s --credentials %s"
        .formatted(folder.config().addresses().getFirst(), folder.credentials());
  }

  private void expect(int exitCode, String arguments) {
    assertEquals(exitCode, inBackground(arguments).join(), () -> printed.toString(UTF_8));
  }

  private CompletableFuture<Integer> inBackground(String arguments) {
    String[] words = arguments.replaceFirst("^\\w+", "$0 --record " + record).split(" ");
    return CompletableFuture.supplyAsync(
        () -> Benchmark.run(out, out, words), task -> Thread.ofPlatform().daemon().start(task));
  }
}
