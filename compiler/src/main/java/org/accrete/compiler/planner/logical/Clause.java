package org.accrete.compiler.planner.logical;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;

/**
 * A rule as the planner works on it: atoms hold nothing but variables, and aggregates have become
 * relations of their own.
 *
 * @param rule the number of the rule that it came from, or {@link #NO_RULE}
 */
public record Clause(int rule, Variables variables, Atom head, List<Goal> body) {
  public static final int NO_RULE = -1;

  /** Gives the head every row of the other relation. */
  public static Clause copying(String head, String other, List<Type> types) {
    Variables variables = new Variables();
    List<Register> row = variables.fresh(types);
    return new Clause(
        NO_RULE, variables, Atom.of(head, row), List.of(new Goal.Match(Atom.of(other, row))));
  }

  public Clause with(Atom newHead, List<Goal> newBody) {
    return new Clause(rule, variables, newHead, newBody);
  }

  public Clause deriving(String relation, List<Register> row) {
    return with(Atom.of(relation, row), body);
  }

  /**
   * The body, in fresh variables of another clause, as it would stand there for a use of the head.
   */
  public List<Goal> inPlaceOf(Atom use, Variables others) {
    Map<Register, Register> renamed = new HashMap<>();
    UnaryOperator<Register> renaming =
        variable -> renamed.computeIfAbsent(variable, _ -> others.fresh(variable.type()));
    List<Goal> goals = new ArrayList<>();
    body.forEach(goal -> goals.add(goal.rename(renaming)));
    for (int column : use.columns()) {
      goals.add(new Goal.Define(use.at(column), renaming.apply(head.at(column))));
    }
    return goals;
  }

  public List<String> relationsRead() {
    return body.stream().flatMap(goal -> goal.relation().stream()).distinct().toList();
  }

  public List<Atom> atoms() {
    return Lists.ofKind(Goal.Match.class, body).stream().map(Goal.Match::atom).toList();
  }

  /** Whether some goal has an operation that fails on some values. */
  public boolean canFail() {
    return body.stream().anyMatch(Goal::canFail);
  }

  /** How many of its goals can make many rows of one. */
  public long joins() {
    return body.stream().filter(Goal::multiplies).count();
  }

  /** The variables that some goals bind, and that the later ones or the head need. */
  public List<Register> passed(List<Goal> done, List<Goal> later) {
    Set<Register> needed = new HashSet<>(head.variables());
    later.forEach(goal -> needed.addAll(goal.variables()));
    return Goal.boundBy(done).stream().filter(needed::contains).toList();
  }

  /** The atoms that are matched against any of these relations. */
  public List<Goal.Match> matches(Collection<String> relations) {
    return Lists.ofKind(Goal.Match.class, body).stream()
        .filter(match -> relations.contains(match.atom().relation()))
        .toList();
  }

  /** The one atom whose columns the head only selects and reorders, if that is all it does. */
  public Optional<Atom> projected() {
    return body.size() == 1
            && body.getFirst() instanceof Goal.Match(Atom atom)
            && atom.variables().stream().distinct().count() == atom.columns().size()
        ? Optional.of(atom)
        : Optional.empty();
  }
}
