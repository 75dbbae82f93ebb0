package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.CanonicalForm;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.passes.MagicSets.Use;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * Gives a linear recursion a {@code min} or {@code max} column, if its readers want only the least
 * or only the greatest value there.
 *
 * <p>If the recursion passes that column on, it can simply be merged. If it passes the others on,
 * as {@code reach(s, z) :- reach(s, y), edge(y, z)} does, the best vertex that each vertex reaches
 * is passed backwards along the edges instead, once for all starts.
 */
final class PushDownExtremes implements Pass {
  /** A column of which only the best value for each value of the others matters. */
  private record Extreme(int column, Merge merge) {}

  @Override
  public LogicalProgram apply(LogicalProgram original, ProgramStatistics statistics) {
    LogicalProgram program = original;
    Map<String, List<Use>> uses = Use.allIn(program);
    for (LogicalProgram.Stratum written : original.strata().reversed()) {
      Definition relation = written.definitions().getFirst();
      if (!isLinearRecursion(written) || !relation.isPlainSet()) {
        continue;
      }
      List<Use> outside = Use.fromOutside(written, uses);
      RelationNames names = program.newNames();
      Optional<Extreme> extreme =
          relation.keyColumns().stream()
              .flatMap(column -> wantedBy(outside, column).stream())
              .findFirst();
      List<Definition> merged =
          extreme
              .filter(_ -> !statistics.mayFail(relation))
              .map(each -> merged(written, each, names, statistics))
              .orElse(List.of());
      if (!merged.isEmpty()) {
        UnaryOperator<Goal> reading =
            goal -> reading(goal, relation, merged.getFirst().name(), extreme.orElseThrow());
        List<Definition> readers =
            outside.stream()
                .map(Use::reader)
                .distinct()
                .map(reader ->
                    reader.rewriteClauses(clause ->
                        List.of(
                            clause.with(
                                clause.head(), clause.body().stream().map(reading).toList()))))
                .toList();
        program = program.with(Lists.concat(merged, readers));
        uses = Use.allIn(program);
      }
    }
    return program;
  }

  private static boolean isLinearRecursion(LogicalProgram.Stratum stratum) {
    return stratum.isRecursive()
        && stratum.definitions().size() == 1
        && stratum.clauses().stream().anyMatch(clause -> !stratum.isRecursive(clause))
        && stratum.clauses().stream()
            .allMatch(clause -> clause.matches(stratum.names()).size() <= 1);
  }

  /** Present if every use that has the column only offers it to a merged column of one kind. */
  private static Optional<Extreme> wantedBy(List<Use> uses, int column) {
    List<Use> reading = uses.stream().filter(use -> use.atom().columns().contains(column)).toList();
    return Stream.of(Merge.MIN, Merge.MAX)
        .filter(_ -> !reading.isEmpty() && uses.stream().allMatch(Use::isOrdinary))
        .filter(merge -> reading.stream().allMatch(use -> onlyOffers(use, column, merge)))
        .map(merge -> new Extreme(column, merge))
        .findFirst();
  }

  private static boolean onlyOffers(Use use, int column, Merge merge) {
    Register value = use.atom().at(column);
    return use.goal() instanceof Goal.Match
        && use.reader().merge() == merge
        && use.clause().head().variables().getLast().equals(value)
        && use.clause().uses().getOrDefault(value, 0) == 2;
  }

  /** The merged relation and then its helper, or nothing if there is no way that pays. */
  private static List<Definition> merged(
      LogicalProgram.Stratum stratum,
      Extreme extreme,
      RelationNames names,
      ProgramStatistics statistics) {
    Definition relation = stratum.definitions().getFirst();
    List<Integer> order = order(relation, extreme);
    List<Clause> steps = relation.clauses().stream().filter(stratum::isRecursive).toList();
    String name = names.next("best of %s", relation.name());
    if (steps.stream()
        .allMatch(step -> step.onlyPassesOn(previous(step), List.of(extreme.column())))) {
      return List.of(
          Definition.of(
              extreme.merge(),
              relation.clauses().stream()
                  .map(clause ->
                      clause.with(
                          Atom.of(name, clause.head().at(order)),
                          clause.body().stream()
                              .map(goal -> reading(goal, relation, name, extreme))
                              .toList()))
                  .toList()));
    }
    List<Integer> others = Lists.minus(order, extreme.column());
    // The steps depend on these, so each of their values is a graph of its own.
    List<Integer> keys =
        others.stream()
            .filter(column ->
                !steps.stream()
                    .allMatch(step -> step.onlyPassesOn(previous(step), List.of(column))))
            .toList();
    List<Integer> vertex = Lists.plus(keys, extreme.column());
    if (!stratum.invariantColumns().equals(others)
        || keys.equals(others)
        || !steps.stream()
            .allMatch(
                step -> isWorthReversing(step, vertex, statistics.seeds(stratum), statistics))) {
      return List.of();
    }
    String reached = names.next("best reached by %s", relation.name());
    List<Clause> backwards = new ArrayList<>();
    List<Clause> results = new ArrayList<>();
    for (Clause clause : relation.clauses()) {
      List<Register> to = clause.head().at(vertex);
      Register best = clause.variables().named("best", to.getLast().type());
      List<Goal> onwards =
          Lists.plus(link(clause), new Goal.Match(Atom.of(reached, Lists.plus(to, best))));
      backwards.add(ownValue(clause, reached, to));
      if (steps.contains(clause)) {
        backwards.add(
            clause.with(Atom.of(reached, Lists.plus(previous(clause).at(vertex), best)), onwards));
      } else {
        results.add(
            clause.with(Atom.of(name, Lists.plus(clause.head().at(others), best)), onwards));
      }
    }
    return List.of(
        Definition.of(extreme.merge(), results),
        Definition.of(extreme.merge(), CanonicalForm.distinct(backwards)));
  }

  private static Clause ownValue(Clause clause, String reached, List<Register> vertex) {
    return clause
        .with(Atom.of(reached, Lists.plus(vertex, vertex.getLast())), link(clause))
        .withoutUnusedColumns();
  }

  /** A recursion from a few starts may visit far less than all the edges. */
  private static boolean isWorthReversing(
      Clause step, List<Integer> vertex, double starts, ProgramStatistics statistics) {
    List<Goal> link = link(step);
    return previous(step).columns().containsAll(vertex)
        && Goal.evaluable(link).size() == link.size()
        && Goal.boundBy(link)
            .containsAll(Lists.concat(previous(step).at(vertex), step.head().at(vertex)))
        && !statistics.bounds(link).mayFail()
        && starts
            >= statistics.estimate(link).rows()
                * statistics.thresholds().requiredRatio(1)
                / Heuristics.LOOKUP_RATIO
        && starts > statistics.thresholds().requiredRatio(Heuristics.LOOKUP_KEYS);
  }

  private static Atom previous(Clause step) {
    return step.matches(List.of(step.head().relation())).getFirst().atom();
  }

  /** All goals but the recursive one. */
  private static List<Goal> link(Clause clause) {
    return Lists.without(
        clause.body(), List.<Goal>copyOf(clause.matches(List.of(clause.head().relation()))));
  }

  private static List<Integer> order(Definition relation, Extreme extreme) {
    return Lists.plus(Lists.minus(relation.keyColumns(), extreme.column()), extreme.column());
  }

  private static Goal reading(Goal goal, Definition relation, String merged, Extreme extreme) {
    if (!goal.relation().equals(Optional.of(relation.name()))) {
      return goal;
    }
    Atom atom = goal.tableAtom().orElseThrow();
    List<Integer> order = order(relation, extreme);
    List<Integer> read = order.stream().filter(atom.columns()::contains).toList();
    Atom moved = new Atom(merged, Lists.positions(order, read), atom.at(read));
    return goal instanceof Goal.Match ? new Goal.Match(moved) : new Goal.Absent(moved);
  }
}
