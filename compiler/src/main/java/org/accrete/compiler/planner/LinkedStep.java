package org.accrete.compiler.planner;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.Interval;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * A recursive clause of a {@code min} or {@code max} relation that reads the relation once, and
 * whose finished relations alone say from which key to which a value passes.
 *
 * @param source the recursive atom
 * @param link the goals that bind both keys without the value
 * @param computing the other goals, which only compute with the value and test it
 */
record LinkedStep(Clause clause, Atom source, List<Goal> link, List<Goal> computing) {
  static Optional<LinkedStep> of(Clause clause) {
    List<Goal.Match> recursive = clause.matches(List.of(clause.head().relation()));
    if (recursive.size() != 1
        || clause.rule() == Clause.NO_RULE
        || !recursive.getFirst().atom().columns().equals(clause.head().columns())) {
      return Optional.empty();
    }
    List<Goal> rest = Lists.minus(clause.body(), recursive.getFirst());
    List<Goal> link = Goal.evaluable(rest);
    LinkedStep step =
        new LinkedStep(clause, recursive.getFirst().atom(), link, Lists.without(rest, link));
    List<Register> bound = Goal.boundBy(link);
    return Optional.of(step)
        .filter(_ ->
            bound.containsAll(step.from())
                && bound.containsAll(keyOf(clause.head()))
                && !bound.contains(step.value())
                && step.computing.stream().noneMatch(Goal::needsOrdering));
  }

  List<Register> from() {
    return keyOf(source);
  }

  Register value() {
    return source.variables().getLast();
  }

  /** The clause's head, whose value is not bound yet, and its link. */
  Clause linkClause() {
    return clause.with(clause.head(), link);
  }

  /** What tells apart the links to one key, as far as their offers can differ. */
  List<Register> identity() {
    List<Register> read =
        Lists.concat(
            Lists.concat(from(), clause.head().variables()),
            computing.stream().flatMap(goal -> goal.variables().stream()).toList());
    return Lists.without(Goal.boundBy(link), keyOf(clause.head())).stream()
        .filter(read::contains)
        .toList();
  }

  /** Whether it does arithmetic on the value, by which a value of 1 could become a better one. */
  boolean mayImprove(Merge merge, ProgramStatistics statistics) {
    Type type = value().type();
    Expression one = type == Type.FLOAT ? Expressions.real(1) : new Expression.Constant(1, type);
    List<Goal> body = Lists.concat(Lists.plus(link, new Goal.Define(value(), one)), computing);
    Interval offers = statistics.bounds(body).of(clause.head().variables().getLast());
    return computing.stream().anyMatch(Goal::canFail)
        && (merge == Merge.MIN ? offers.low() < 1 : offers.high() > 1);
  }

  private static List<Register> keyOf(Atom atom) {
    return atom.variables().subList(0, atom.variables().size() - 1);
  }
}
