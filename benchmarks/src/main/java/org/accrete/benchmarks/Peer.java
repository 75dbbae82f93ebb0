package org.accrete.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.benchmarks.Run.Sort;
import org.accrete.workloads.direct.Answer;

/** Another system that an analyst might pick, on as many cores as the whole cluster has. */
interface Peer {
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
  Times time(Question question, Path input, Path output, int runs)
      throws IOException, InterruptedException;

  default void compete(Question question, Path input, Path output, int runs, Report report)
      throws IOException, InterruptedException {
    Times times = time(question, input, output, runs);
    List<Double> seconds = times.seconds();
    if (!seconds.isEmpty()) {
      report.add(Run.load(question.workload(), name(), seconds.getFirst(), "into memory"));
    }
    if (times.trouble().isPresent()) {
      Sort sort = seconds.isEmpty() ? Sort.LOAD : seconds.size() == 1 ? Sort.FIRST : Sort.KEPT;
      report.add(question.unfinished(name(), sort, times.wasted(), times.trouble().get()));
      return;
    }
    Map<String, Answer> answers = WorkloadFiles.answers(output, question);
    for (int run = 1; run < seconds.size(); run++) {
      Sort sort = run == 1 ? Sort.FIRST : Sort.KEPT;
      report.add(question.judge(name(), sort, seconds.get(run), null, null, answers, ""));
    }
  }
}
