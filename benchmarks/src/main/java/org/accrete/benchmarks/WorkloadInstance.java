package org.accrete.benchmarks;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.benchmarks.TimedRun.Phase;
import org.accrete.benchmarks.TimedRun.Verdict;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.DirectSolution;
import org.accrete.workloads.direct.OutputDigest;
import org.jspecify.annotations.Nullable;

/**
 * A workload on particular data, and the answer that every run is held to: the generator's if it
 * knows one, else the direct algorithm's if the input fits this machine, else the first run's.
 */
final class WorkloadInstance {
  /** The first run is partly interpreted, which would flatter everyone else. */
  private static final int DIRECT_RUNS = 3;

  private static final int DIRECT_BYTES_PER_ROW = 24;

  private final Workload workload;
  private final GeneratorSpec spec;
  private final List<RowSource> sources;
  private final Optional<DirectSolution> solution;
  private final boolean independent;
  private Optional<Map<String, OutputDigest>> expected;

  /** With {@code timesDirect}, the direct algorithm runs even if its answer is not needed. */
  WorkloadInstance(
      Workload workload,
      GeneratorSpec spec,
      Optional<Map<String, OutputDigest>> known,
      boolean timesDirect) {
    this.workload = workload;
    this.spec = spec;
    sources = spec.sources();
    expected = known;
    boolean fits = spec.rows() < Runtime.getRuntime().maxMemory() / DIRECT_BYTES_PER_ROW;
    solution =
        timesDirect || (expected.isEmpty() && fits)
            ? Optional.of(workload.solver.solve(sources, DIRECT_RUNS))
            : Optional.empty();
    expected = expected.or(() -> solution.map(DirectSolution::outputs));
    independent = expected.isPresent();
    // Gives the algorithm's arrays back to the system, for the nodes and the peers to use.
    System.gc();
  }

  Workload workload() {
    return workload;
  }

  GeneratorSpec spec() {
    return spec;
  }

  List<RowSource> sources() {
    return sources;
  }

  /** By output relation. Empty until some run has been judged, if no other answer is known. */
  Map<String, OutputDigest> expected() {
    return expected.orElse(Map.of());
  }

  /** The direct algorithm's time, if it ran. */
  Optional<TimedRun> direct() {
    return solution.map(solved ->
        judge(
            "one-thread",
            Phase.KEPT,
            solved.seconds(),
            solved.joined(),
            null,
            solved.outputs(),
            "after "
                + BenchmarkReport.seconds(solved.preparationSeconds())
                + " s of preparation on all cores"));
  }

  TimedRun judge(
      String system,
      Phase phase,
      double seconds,
      @Nullable Long joined,
      @Nullable RowCost perRow,
      Map<String, OutputDigest> answers,
      String note) {
    expected = expected.or(() -> Optional.of(answers));
    boolean right = answers.equals(expected());
    String difference = "got " + new TreeMap<>(answers) + " for " + new TreeMap<>(expected());
    return new TimedRun(
        workload.toString(),
        system,
        phase,
        seconds,
        joined,
        perRow,
        right ? (independent ? Verdict.EXACT : Verdict.CONSISTENT) : Verdict.WRONG,
        right ? note : (difference + " " + note).strip());
  }

  TimedRun unfinished(String system, Phase phase, double seconds, String why) {
    return new TimedRun(
        workload.toString(), system, phase, seconds, null, null, Verdict.UNFINISHED, why);
  }
}
