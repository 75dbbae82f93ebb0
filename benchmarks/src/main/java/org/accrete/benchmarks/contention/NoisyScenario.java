package org.accrete.benchmarks.contention;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.benchmarks.KnownAnswers;
import org.accrete.benchmarks.series.MachineSampler;
import org.accrete.benchmarks.series.SeriesStep;
import org.accrete.benchmarks.series.StepRecord;
import org.accrete.benchmarks.series.StepRunner;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.api.ClusterStatus.Member;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.OutputDigest;

/** Times each step of the main job calm, and then under the stops of a {@link NoiseSchedule}. */
final class NoisyScenario {
  private static final Duration TIME_LIMIT = Duration.ofMinutes(30);
  private static final Duration TIME_TO_COPY = Duration.ofMinutes(2);
  private static final int FEWEST_NODES = 4;
  private static final int WARM_UP_SHRINKAGE = 4;

  /** The noise ends after so many calm times, so that every step ends and is checked. */
  private static final double LONGEST_RATIO = 6;

  private final ScenarioContext context;
  private final StepRunner runner;
  private final List<SeriesStep> steps;
  private final List<ProcessHandle> nodes = new ArrayList<>();

  NoisyScenario(ScenarioContext context) {
    this.context = context;
    runner =
        new StepRunner(context.client(), context.testbed().terminal(), TIME_LIMIT, TIME_TO_COPY);
    steps = SeriesStep.MAIN_JOB.stream().filter(context::includes).map(SeriesStep::named).toList();
  }

  void run() throws IOException, InterruptedException {
    List<Member> members = context.testbed().awaitHealth();
    if (context.testbed().processes().isEmpty() || members.size() < FEWEST_NODES) {
      throw CommandFailure.badInput("this scenario needs four or more nodes on this machine");
    } else if (steps.isEmpty()) {
      throw CommandFailure.badInput("--programs matches none of " + SeriesStep.MAIN_JOB);
    }
    members.forEach(member -> nodes.add(ProcessHandle.of(member.pid()).orElseThrow()));
    pin(members.getFirst().threads());
    context.note("noisy", "%d nodes, seed %d", nodes.size(), context.seed());
    sweep(Math.ceilDiv(context.rows(), WARM_UP_SHRINKAGE), 0);
    double ratio =
        Math.exp(
            sweep(context.rows(), context.repeats()).stream()
                .mapToDouble(Math::log)
                .average()
                .orElseThrow());
    context.note("geometric mean of the ratios", "%.2f", ratio);
  }

  /** Returns the ratios. With no repeats it only runs each step, calm. */
  private List<Double> sweep(long rows, int repeats) throws IOException, InterruptedException {
    List<Double> ratios = new ArrayList<>();
    String loaded = "";
    for (SeriesStep step : steps) {
      GeneratorSpec data = step.workload().spec(context.seed(), rows, Map.of());
      String load = SeriesStep.loadOf(step.workload());
      if (!step.isLoad() && !loaded.equals(load)) {
        time(SeriesStep.named(load), data, Map.of(), List.of());
      }
      loaded = load;
      Map<String, OutputDigest> expected =
          step.isLoad() ? Map.of() : new KnownAnswers(null).require(step.workload(), data);
      for (int repeat = 0; repeat < Math.max(1, repeats); repeat++) {
        StepRecord calm = time(step, data, expected, List.of()).record();
        if (repeats > 0) {
          long seed = Objects.hash(context.seed(), step.name(), repeat);
          List<NoiseSchedule.Stop> stops =
              NoiseSchedule.draw(seed, nodes.size(), LONGEST_RATIO * calm.seconds());
          ratios.add(compare(calm, time(step, data, expected, stops)));
        }
      }
    }
    runner.dropData();
    return ratios;
  }

  /** {@code stoppedShare} is of all nodes' time. */
  private record Timed(StepRecord record, double stoppedShare) {}

  private Timed time(
      SeriesStep step,
      GeneratorSpec data,
      Map<String, OutputDigest> expected,
      List<NoiseSchedule.Stop> stops)
      throws InterruptedException {
    runner.prepare(step, data);
    context.testbed().awaitHealth();
    long beganNanos = System.nanoTime();
    NoisePlayer noise = new NoisePlayer(nodes, stops);
    StepRecord record;
    try (noise) {
      record = runner.run(step, data, expected).record();
    }
    if (!record.succeeded()) {
      throw new CommandFailure(CommandFailure.FAILED, record.summary());
    }
    double seconds = (System.nanoTime() - beganNanos) / 1e9;
    return new Timed(record, noise.stoppedSeconds() / seconds / nodes.size());
  }

  private double compare(StepRecord calm, Timed noisy) {
    double ratio = noisy.record().seconds() / calm.seconds();
    context.note(
        calm.step(),
        "%.1f s calm, %.1f noisy: %.2fx%s where %.2fx was taken away; %d and %d epochs; %s",
        calm.seconds(),
        noisy.record().seconds(),
        ratio,
        ratio > LONGEST_RATIO ? " (it OUTLASTED the noise)" : "",
        1 / (1 - noisy.stoppedShare()),
        calm.epochs(),
        noisy.record().epochs(),
        noisy.record().outcome());
    return ratio;
  }

  /** Without cores of their own, the other nodes would speed up whenever one is stopped. */
  private void pin(int threads) throws IOException, InterruptedException {
    int[] cores = MachineSampler.processorsOf(Path.of("/proc/self")).stream().toArray();
    if (cores.length < threads * nodes.size()) {
      context.note("noisy", "%d cores are too few, so the nodes share them", cores.length);
      return;
    }
    for (int node = 0; node < nodes.size(); node++) {
      String own =
          IntStream.range(node * threads, (node + 1) * threads)
              .mapToObj(core -> Integer.toString(cores[cores.length - 1 - core]))
              .collect(Collectors.joining(","));
      ProcessBuilder taskset =
          new ProcessBuilder("taskset", "-apc", own, Long.toString(nodes.get(node).pid()))
              .redirectOutput(ProcessBuilder.Redirect.DISCARD);
      // It fails if a thread ends meanwhile, and misses those that begin meanwhile.
      int first = taskset.start().waitFor();
      if (taskset.start().waitFor() != 0 && first != 0) {
        throw new IOException("`" + String.join(" ", taskset.command()) + "` failed");
      }
    }
  }
}
