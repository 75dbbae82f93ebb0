package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Simplifier;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;

/**
 * Solves {@code later = earlier + 1} for {@code earlier}, where a recursion knows the later one
 * first. As written it could only be tested, after a join on the other columns had read a
 * particle's every snapshot; solved, it is part of the key.
 *
 * <p>The sum is then never computed, so this is done only once it is known that no row can make it
 * overflow. If the difference overflows, no row matches, and the rule's audit finds no fault.
 */
public final class EqualitySolving {
  private final Worklist worklist;
  private final List<String> growing;
  private boolean decided = true;

  private EqualitySolving(Worklist worklist, List<String> growing) {
    this.worklist = worklist;
    this.growing = growing;
  }

  /** The group with such equations solved; empty while overflow is being ruled out. */
  public static Optional<List<Definition>> apply(List<Definition> group, Worklist worklist) {
    EqualitySolving equalitySolving =
        new EqualitySolving(worklist, group.stream().map(Definition::name).toList());
    List<Definition> solved =
        group.stream()
            .map(each -> each.with(each.clauses().stream().map(equalitySolving::solve).toList()))
            .toList();
    return equalitySolving.decided ? Optional.of(solved) : Optional.empty();
  }

  private Clause solve(Clause written) {
    Clause clause = Simplifier.unify(written);
    List<Goal> body = new ArrayList<>();
    for (Goal goal : clause.body()) {
      body.add(goal instanceof Goal.Define shift ? solve(clause, shift).orElse(goal) : goal);
    }
    return body.equals(clause.body()) ? written : clause.with(clause.head(), body);
  }

  private Optional<Goal> solve(Clause clause, Goal.Define shift) {
    if (!(shift.value() instanceof Expression.Apply(var operator, var operands, var type)
        && (operator == ScalarOperator.ADD || operator == ScalarOperator.SUBTRACT)
        && type != Type.FLOAT
        && operands.getFirst() instanceof Register unknown
        && operands.getLast() instanceof Expression.Constant step
        && holding(clause, shift.variable()).stream().anyMatch(atom -> isNear(clause, atom))
        && holding(clause, unknown).stream().noneMatch(atom -> isNear(clause, atom)))) {
      return Optional.empty();
    }
    ScalarOperator opposite =
        operator == ScalarOperator.ADD ? ScalarOperator.SUBTRACT : ScalarOperator.ADD;
    Expression inverse = new Expression.Apply(opposite, List.of(shift.variable(), step), type);
    return holding(clause, unknown).stream()
        .findFirst()
        .filter(atom -> isLargeAndSafe(clause, atom.columnsOf(List.of(unknown)), atom, shift))
        .map(_ -> new Goal.Define(unknown, inverse));
  }

  private static List<Atom> holding(Clause clause, Register variable) {
    return Lists.ofKind(Goal.Match.class, clause.body()).stream()
        .map(Goal.Match::atom)
        .filter(atom -> atom.variables().contains(variable))
        .toList();
  }

  /** Whether the atom is a growing relation's, or is joined directly with one. */
  private boolean isNear(Clause clause, Atom atom) {
    return clause.matches(growing).stream()
        .anyMatch(fired -> !Collections.disjoint(fired.binds(), atom.variables()));
  }

  private boolean isLargeAndSafe(
      Clause clause, List<Integer> column, Atom atom, Goal.Define shift) {
    RelationStats rows = worklist.known(atom.relation()).orElse(null);
    if (rows == null
        || !rows.isShared()
        || rows.rows() <= worklist.context().thresholds().largeRows()) {
      return false;
    }
    Expression sum = Expressions.rename(shift.value(), each -> new Register(0, each.type()));
    String name = RelationStats.cachedName(rows.identity() + column + sum) + ".faults";
    Goal values = new Goal.Match(new Atom(atom.relation(), column, atom.at(column)));
    Goal overflows = new Goal.Test(new Expression.ErrorCode(shift.value()));
    Definition faults =
        Definition.of(Merge.SET, List.of(clause.with(Atom.of(name), List.of(values, overflows))));
    Optional<RelationStats> found = worklist.need(worklist.define(faults.cached(rows.sources())));
    decided &= found.isPresent();
    return found.filter(each -> each.rows() == 0).isPresent();
  }
}
