package org.accrete.compiler.planner.analysis;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;

/** The few values that a recursion starts from, weighed by the rows that they have in an input. */
public final class SeedWeight {
  /** Fewer sampled rows than this could be chance. */
  private static final int FEWEST_HITS = 3;

  private final ProgramStatistics statistics;
  private final Set<Long> values = new HashSet<>();

  /** It knows the seeds that are constants, or come straight from a short input. */
  public SeedWeight(LogicalProgram.Stratum stratum, ProgramStatistics statistics) {
    this.statistics = statistics;
    for (Clause clause : stratum.clauses()) {
      if (!stratum.isRecursive(clause)) {
        clause.body().forEach(goal -> add(goal, clause.head().variables()));
      }
    }
  }

  private void add(Goal goal, List<Register> head) {
    if (goal instanceof Goal.Define(Register variable, Expression.Constant constant)
        && head.contains(variable)) {
      values.add(constant.bits());
    } else if (goal instanceof Goal.Match(Atom atom)) {
      statistics
          .input(atom.relation())
          .filter(input -> input.rows() <= Heuristics.LOOKUP_KEYS)
          .stream()
          .flatMap(input -> atom.only(head::contains).columns().stream().map(input::sampleOf))
          .flatMapToLong(Arrays::stream)
          .forEach(values::add);
    }
  }

  /** So many of the column's average keys have as many rows. It is 0 if a sample cannot tell. */
  public double inAverageKeys(String relation, int column) {
    return statistics
        .input(relation)
        .map(input -> {
          long[] sample = input.sampleOf(column);
          long hits = Arrays.stream(sample).filter(values::contains).count();
          return hits < FEWEST_HITS ? 0 : input.distinct(List.of(column)) * hits / sample.length;
        })
        .orElse(0.0);
  }
}
