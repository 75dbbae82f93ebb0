package org.accrete.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.benchmarks.TimedRun.Phase;
import org.accrete.compiler.Compiler;
import org.accrete.workloads.direct.OutputDigest;

/** Another system that an analyst might pick, on as many cores as the whole cluster has. */
interface PeerEngine {
  /**
   * How long things took.
   *
   * @param seconds the load, and then each query that finished
   * @param trouble why there are no more, unless the last answer has been written
   */
  record Times(List<Double> seconds, Optional<String> trouble, double wasted) {}

  String name();

  boolean canAnswer(Workload workload);

  /**
   * Loads the input folder's files, runs the query so many times, and writes its last answer as
   * Parquet, in a folder for each relation inside {@code output}. Writing is not timed.
   */
  Times time(WorkloadInstance instance, Path input, Path output, int runs)
      throws IOException, InterruptedException;

  default void compete(
      WorkloadInstance instance, Path input, Path output, int runs, BenchmarkReport report)
      throws IOException, InterruptedException {
    Times times = time(instance, input, output, runs);
    List<Double> seconds = times.seconds();
    if (!seconds.isEmpty()) {
      report.add(
          TimedRun.load(instance.workload(), name(), seconds.getFirst(), null, "into memory"));
    }
    if (times.trouble().isPresent()) {
      Phase phase = seconds.isEmpty() ? Phase.LOAD : seconds.size() == 1 ? Phase.FIRST : Phase.KEPT;
      report.add(instance.unfinished(name(), phase, times.wasted(), times.trouble().get()));
      return;
    }
    Map<String, OutputDigest> answers =
        WorkloadFiles.answers(
            output,
            Compiler.compile("", instance.workload().program().text()),
            instance.expected().keySet());
    for (int run = 1; run < seconds.size(); run++) {
      Phase phase = run == 1 ? Phase.FIRST : Phase.KEPT;
      report.add(instance.judge(name(), phase, seconds.get(run), null, null, answers, ""));
    }
  }
}
