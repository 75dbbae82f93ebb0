package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.CanonicalForm;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;

/**
 * Turns round a closure that adds up whole numbers along its paths, so that it passes on the end
 * that is asked for. {@code path(x, z, n + w) :- edge(x, y, w), path(y, z, n)} has the same rows as
 * {@code path(x, z, n + w) :- path(x, y, n), edge(y, z, w)}, if both start from {@code path(x, y,
 * w) :- edge(x, y, w)}. Floats are left alone, since their sum depends on its order.
 */
final class PathSums {
  private PathSums() {}

  /** Empty unless the stratum is such a closure, whose steps change just these of its columns. */
  static Optional<LogicalProgram.Stratum> passingOn(
      List<Integer> from, LogicalProgram.Stratum stratum, ProgramStatistics statistics) {
    Definition relation = stratum.definitions().getFirst();
    List<Clause> steps = relation.clauses().stream().filter(stratum::isRecursive).toList();
    List<Clause> exits = Lists.without(relation.clauses(), steps);
    List<Integer> rest = Lists.without(Lists.upTo(relation.types().size()), from);
    if (stratum.definitions().size() > 1
        || steps.isEmpty()
        || relation.merge() == Merge.COUNT
        || rest.size() != from.size() + 1) {
      return Optional.empty();
    }
    for (int sum : rest) {
      List<Integer> to = Lists.minus(rest, sum);
      List<Integer> order = Lists.plus(Lists.concat(from, to), sum);
      List<Clause> links =
          steps.stream()
              .flatMap(step -> link(step, from, to, sum).stream())
              .map(link -> Normalize.normalize(link, statistics))
              .toList();
      if (links.size() == steps.size()
          && relation.keyColumns().containsAll(to)
          && CanonicalForm.of(links)
              .equals(
                  CanonicalForm.of(
                      exits.stream()
                          .map(exit -> exit.deriving("", exit.head().at(order)))
                          .toList()))) {
        List<Clause> appending =
            exits.stream().map(exit -> appending(exit, from, to, sum)).toList();
        return Optional.of(
            new LogicalProgram.Stratum(List.of(relation.with(Lists.concat(exits, appending)))));
      }
    }
    return Optional.empty();
  }

  /** Derives the two ends of the link that a step puts before a path, and what it adds. */
  private static Optional<Clause> link(Clause step, List<Integer> from, List<Integer> to, int sum) {
    List<Goal.Match> recursive = step.matches(List.of(step.head().relation()));
    Atom path = recursive.getFirst().atom();
    if (recursive.size() > 1
        || !path.columns().equals(step.head().columns())
        || !step.onlyPassesOn(path, to)) {
      return Optional.empty();
    }
    Map<Register, Integer> uses = step.uses();
    for (Goal goal : step.body()) {
      if (goal
              instanceof
              Goal.Define(
                  Register total,
                  Expression.Apply(ScalarOperator operator, var terms, Type type))
          && operator == ScalarOperator.ADD
          && type != Type.FLOAT
          && step.head().has(sum, total)
          && terms.contains(path.at(sum))
          && uses.getOrDefault(total, 0) == 2
          && uses.getOrDefault(path.at(sum), 0) == 2) {
        List<Goal> body =
            Lists.plus(
                Lists.without(step.body(), List.of(goal, recursive.getFirst())),
                new Goal.Define(total, Lists.minus(terms, path.at(sum)).getFirst()));
        List<Register> row = Lists.plus(Lists.concat(step.head().at(from), path.at(from)), total);
        return Optional.of(step.with(Atom.of("", row), body))
            .filter(_ ->
                Goal.evaluable(body).size() == body.size() && Goal.boundBy(body).containsAll(row));
      }
    }
    return Optional.empty();
  }

  /** The step that puts an exit's link after a path. */
  private static Clause appending(Clause exit, List<Integer> from, List<Integer> to, int sum) {
    Atom link = exit.head();
    List<Register> shorter = new ArrayList<>(link.variables());
    List<Register> longer = new ArrayList<>(link.variables());
    for (int at = 0; at < from.size(); at++) {
      Register start = exit.variables().named("start", link.at(from.get(at)).type());
      shorter.set(from.get(at), start);
      longer.set(from.get(at), start);
      shorter.set(to.get(at), link.at(from.get(at)));
    }
    Type type = link.at(sum).type();
    shorter.set(sum, exit.variables().fresh(type));
    longer.set(sum, exit.variables().fresh(type));
    Goal adding =
        new Goal.Define(
            longer.get(sum),
            new Expression.Apply(
                ScalarOperator.ADD, List.of(shorter.get(sum), link.at(sum)), type));
    return exit.with(
        Atom.of(link.relation(), List.copyOf(longer)),
        Lists.concat(
            exit.body(),
            List.of(new Goal.Match(Atom.of(link.relation(), List.copyOf(shorter))), adding)));
  }
}
