package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.core.plan.Expression.Register;

/**
 * The few values that one atom can ask of some columns of its relation.
 *
 * @param columns ascending; never one that is merged or aggregated
 * @param clause derives the values, from some of the goals beside the atom
 * @param rows how many it is expected to derive
 */
record Demand(String relation, List<Integer> columns, Clause clause, double rows) {

  /** Joining a recursion is worth it for a relation this many times larger than its inputs. */
  private static final int EXPANDING = 4;

  /** Only so many goals are tried, the most selective first. */
  private static final int MOST_GOALS = 8;

  /** Empty unless the goals beside the atom are expected to leave it few values. */
  static Optional<Demand> of(
      MagicSets.Use use, LogicalProgram.Stratum read, ProgramStatistics statistics) {
    List<Goal> candidates = new ArrayList<>(candidates(use, read, statistics));
    Optional<Demand> starts =
        candidates.stream()
            .flatMap(goal -> ofAnyStart(goal, use, read, statistics).stream())
            .findFirst();
    if (starts.isPresent()) {
      return starts;
    }
    List<Goal> chosen = new ArrayList<>();
    double most =
        statistics.seeds(read) / statistics.thresholds().requiredRatio(Heuristics.SELECTIVE_RATIO);
    while (chosen.size() < MOST_GOALS) {
      List<Register> bound = Goal.boundBy(chosen);
      Optional<Goal> next =
          candidates.stream()
              .filter(goal -> bound.containsAll(goal.reads()))
              .min(
                  Comparator.comparingDouble(
                      goal -> statistics.estimate(Lists.plus(chosen, goal)).rows()));
      if (next.isEmpty()) {
        break;
      }
      candidates.remove(next.get());
      chosen.add(next.get());
      Optional<Demand> demand =
          from(chosen, use, read, statistics).filter(each -> each.rows() <= most);
      if (demand.isPresent()) {
        return from(withTests(chosen, candidates), use, read, statistics).or(() -> demand);
      }
    }
    return Optional.empty();
  }

  /** A test of values that are at hand costs nothing, and can only lessen the demand. */
  private static List<Goal> withTests(List<Goal> chosen, List<Goal> others) {
    List<Register> bound = Goal.boundBy(chosen);
    return Lists.concat(
        chosen,
        others.stream()
            .filter(goal -> goal instanceof Goal.Test && bound.containsAll(goal.reads()))
            .toList());
  }

  /**
   * In {@code found(y) :- start(x), reaches(x, y)} it does not matter which start reaches a vertex.
   * {@link RemoveUnusedColumns} can then drop that column of the copy, which pays for any number of
   * starts.
   */
  private static Optional<Demand> ofAnyStart(
      Goal goal, MagicSets.Use use, LogicalProgram.Stratum read, ProgramStatistics statistics) {
    if (!(goal instanceof Goal.Match(Atom starts))
        || starts.columns().size() != 1
        || !(use.goal() instanceof Goal.Match)
        || !read.isRecursive()
        || read.definitions().size() > 1) {
      return Optional.empty();
    }
    Register start = starts.variables().getFirst();
    List<Integer> column = use.atom().only(start::equals).columns();
    boolean isDropped =
        !column.isEmpty()
            && read.definitions().getFirst().groupColumns().containsAll(column)
            && use.clause().uses().getOrDefault(start, 0) == 2
            && read.clauses().stream()
                .allMatch(clause ->
                    clause.isLookedUpBy(column)
                        && !clause.relationsRead().contains(starts.relation())
                        && clause.matches(read.names()).stream()
                            .allMatch(previous -> clause.onlyPassesOn(previous.atom(), column)));
    return isDropped
        ? Optional.of(
            new Demand(
                use.atom().relation(),
                column,
                use.clause().with(Atom.of("", start), List.of(goal)),
                statistics.estimate(List.of(goal)).rows()))
        : Optional.empty();
  }

  /** The values of the given columns alone. */
  Demand only(List<Integer> some) {
    List<Register> values = Lists.pick(clause.head().variables(), Lists.positions(columns, some));
    return new Demand(relation, some, clause.deriving("", values), rows);
  }

  /**
   * The goals that hold for every binding in which the atom matters, even one that goes on to fail.
   * Those of the reader's own recursion would make the copy part of it, so the copy must then be a
   * set that is read positively.
   */
  private static List<Goal> candidates(
      MagicSets.Use use, LogicalProgram.Stratum read, ProgramStatistics statistics) {
    boolean mayJoinRecursion =
        use.goal() instanceof Goal.Match
            && use.stratum().isPlain()
            && read.definitions().stream().allMatch(Definition::isPlainSet)
            && (read.isRecursive()
                || statistics.rows(use.atom().relation())
                    > EXPANDING * statistics.largest(read.inputs()));
    boolean mayFail = statistics.mayFail(use.clause());
    return use.clause().body().stream()
        .filter(goal ->
            switch (goal) {
              case Goal.Match(Atom atom) ->
                  !read.contains(atom.relation())
                      && (mayJoinRecursion || !use.stratum().contains(atom.relation()));
              case Goal.Absent _, Goal.Subquery _ -> false;
              case Goal.Define _, Goal.Test _, Goal.Range _ -> !(mayFail && goal.canFail());
            })
        .toList();
  }

  private static Optional<Demand> from(
      List<Goal> goals,
      MagicSets.Use use,
      LogicalProgram.Stratum read,
      ProgramStatistics statistics) {
    Definition relation = read.definition(use.atom().relation());
    List<Integer> columns =
        use.atom().only(Goal.boundBy(goals)::contains).columns().stream()
            .filter(relation.groupColumns()::contains)
            .toList();
    List<Register> values = use.atom().at(columns);
    List<Goal> body =
        Goal.connectedParts(goals).stream()
            .filter(part -> !Collections.disjoint(Goal.boundBy(part), values))
            .flatMap(List::stream)
            .toList();
    double rows = statistics.estimate(body).distinct(values);
    double all = statistics.cardinality(relation.name()).distinct(columns);
    Clause clause = use.clause().with(Atom.of("", values), body).withoutUnusedColumns();
    return !columns.isEmpty()
            && (!use.stratum().isRecursive(clause)
                || relation.clauses().stream().allMatch(each -> each.isLookedUpBy(columns)))
            && rows * statistics.thresholds().requiredRatio(Heuristics.SELECTIVE_RATIO) <= all
        ? Optional.of(new Demand(relation.name(), columns, clause, rows))
        : Optional.empty();
  }
}
