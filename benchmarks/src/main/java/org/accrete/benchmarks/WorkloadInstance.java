package org.accrete.benchmarks;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.benchmarks.TimedRun.Phase;
import org.accrete.benchmarks.TimedRun.Verdict;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.DirectSolution;
import org.accrete.workloads.direct.OutputDigest;
import org.jspecify.annotations.Nullable;

/** A workload on particular data, with the direct algorithm's answer to hold all others to. */
record WorkloadInstance(
    Workload workload, GeneratorSpec spec, List<RowSource> sources, DirectSolution solution) {
  /** The first run is partly interpreted, which would flatter everyone else. */
  private static final int DIRECT_RUNS = 3;

  static WorkloadInstance of(Workload workload, GeneratorSpec spec) {
    List<RowSource> sources = spec.sources();
    DirectSolution solution = workload.solver.solve(sources, DIRECT_RUNS);
    // Gives the algorithm's arrays back to the system, for the nodes and the peers to use.
    System.gc();
    return new WorkloadInstance(workload, spec, sources, solution);
  }

  TimedRun direct() {
    return new TimedRun(
        workload.toString(),
        "one-thread",
        Phase.KEPT,
        solution.seconds(),
        solution.joined(),
        null,
        Verdict.UNCHECKED,
        "after "
            + BenchmarkReport.seconds(solution.preparationSeconds())
            + " s of preparation on all cores");
  }

  TimedRun judge(
      String system,
      Phase phase,
      double seconds,
      @Nullable Long joined,
      @Nullable Long sent,
      Map<String, OutputDigest> answers,
      String note) {
    boolean exact = answers.equals(solution.outputs());
    String difference =
        "got " + new TreeMap<>(answers) + " for " + new TreeMap<>(solution.outputs());
    return new TimedRun(
        workload.toString(),
        system,
        phase,
        seconds,
        joined,
        sent,
        exact ? Verdict.EXACT : Verdict.WRONG,
        exact ? note : (difference + " " + note).strip());
  }

  TimedRun unfinished(String system, Phase phase, double seconds, String why) {
    return new TimedRun(
        workload.toString(), system, phase, seconds, null, null, Verdict.UNFINISHED, why);
  }
}
