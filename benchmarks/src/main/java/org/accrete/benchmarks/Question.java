package org.accrete.benchmarks;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.base.rows.RowSource;
import org.accrete.benchmarks.Run.Sort;
import org.accrete.benchmarks.Run.Verdict;
import org.accrete.workloads.Recipe;
import org.accrete.workloads.direct.Answer;
import org.accrete.workloads.direct.Solution;
import org.jspecify.annotations.Nullable;

/** A workload on particular data, with the direct algorithm's answer to hold all others to. */
record Question(Workload workload, Recipe recipe, List<RowSource> sources, Solution solution) {
  /** The first run is partly interpreted, which would flatter everyone else. */
  private static final int DIRECT_RUNS = 3;

  static Question of(Workload workload, Recipe recipe) {
    List<RowSource> sources = recipe.sources();
    Solution solution = workload.direct.solve(sources, DIRECT_RUNS);
    // Gives the algorithm's arrays back to the system, for the nodes and the peers to use.
    System.gc();
    return new Question(workload, recipe, sources, solution);
  }

  Run direct() {
    return new Run(
        workload.toString(),
        "one-thread",
        Sort.KEPT,
        solution.seconds(),
        solution.joined(),
        null,
        Verdict.UNCHECKED,
        "after "
            + Report.seconds(solution.preparationSeconds())
            + " s of preparation on all cores");
  }

  Run judge(
      String system,
      Sort sort,
      double seconds,
      @Nullable Long joined,
      @Nullable Long sent,
      Map<String, Answer> answers,
      String note) {
    boolean exact = answers.equals(solution.outputs());
    String difference =
        "got " + new TreeMap<>(answers) + " for " + new TreeMap<>(solution.outputs());
    return new Run(
        workload.toString(),
        system,
        sort,
        seconds,
        joined,
        sent,
        exact ? Verdict.EXACT : Verdict.WRONG,
        exact ? note : (difference + " " + note).strip());
  }

  Run unfinished(String system, Sort sort, double seconds, String why) {
    return new Run(workload.toString(), system, sort, seconds, null, null, Verdict.UNFINISHED, why);
  }
}
