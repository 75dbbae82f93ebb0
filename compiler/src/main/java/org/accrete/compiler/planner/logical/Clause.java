package org.accrete.compiler.planner.logical;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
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

  /** Gives the head every row of one relation that is in none of the others. */
  public static Clause difference(String head, String all, List<String> others, List<Type> types) {
    Clause copy = copying(head, all, types);
    return copy.and(
        others.stream()
            .map(each -> new Goal.Absent(Atom.of(each, copy.head.variables())))
            .toArray(Goal[]::new));
  }

  public Clause and(Goal... more) {
    return with(head, Lists.concat(body, List.of(more)));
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
        variable ->
            renamed.computeIfAbsent(
                variable, _ -> others.like(variables.name(variable), variable.type()));
    List<Goal> goals = new ArrayList<>();
    body.forEach(goal -> goals.add(goal.rename(renaming)));
    for (int column : use.columns()) {
      goals.add(new Goal.Define(use.at(column), renaming.apply(head.at(column))));
    }
    return goals;
  }

  public Clause ofRule(int number) {
    return new Clause(number, variables, head, body);
  }

  /** With its relations renamed, the head's included. */
  public Clause onRelations(UnaryOperator<String> renaming) {
    return with(
        Atom.of(renaming.apply(head.relation()), head.variables()),
        body.stream().map(goal -> goal.onRelation(renaming)).toList());
  }

  /** Makes one variable of any two that must be equal, and keeps the older. */
  public Clause unified() {
    Map<Register, Register> replacements = new HashMap<>();
    UnaryOperator<Register> renaming =
        variable -> {
          Register current = variable;
          while (replacements.containsKey(current)) {
            current = replacements.get(current);
          }
          return current;
        };
    List<Goal> rest = new ArrayList<>();
    for (Goal goal : body) {
      if (goal instanceof Goal.Define(Register left, Register right)) {
        List<Register> both =
            Stream.of(left, right)
                .map(renaming)
                .distinct()
                .sorted(Comparator.comparingInt(Register::index))
                .toList();
        both.stream().skip(1).forEach(younger -> replacements.put(younger, both.getFirst()));
      } else {
        rest.add(goal);
      }
    }
    return rest.size() == body.size()
        ? this
        : with(head.rename(renaming), rest.stream().map(goal -> goal.rename(renaming)).toList());
  }

  /** How often each variable occurs, in the head too. */
  public Map<Register, Integer> uses() {
    Map<Register, Integer> uses = new HashMap<>();
    head.variables().forEach(variable -> uses.merge(variable, 1, Integer::sum));
    body.forEach(
        goal -> goal.variables().forEach(variable -> uses.merge(variable, 1, Integer::sum)));
    return uses;
  }

  public Clause withoutUnusedColumns() {
    Map<Register, Integer> uses = uses();
    Predicate<Register> used = variable -> uses.getOrDefault(variable, 0) > 1;
    return with(
        head,
        body.stream()
            .map(goal ->
                goal instanceof Goal.Match(Atom atom) ? new Goal.Match(atom.only(used)) : goal)
            .toList());
  }

  /**
   * Whether the columns go from the atom to the same ones of the head, and nothing else looks at
   * them.
   */
  public boolean onlyPassesOn(Atom atom, List<Integer> columns) {
    Map<Register, Integer> uses = uses();
    return columns.stream()
        .allMatch(column ->
            atom.has(column, head.at(column)) && uses.getOrDefault(head.at(column), 0) == 2);
  }

  /** Whether it only tests, and computes from, the rows of one atom. */
  public boolean isFilter() {
    return joins() == 1
        && atoms().size() == 1
        && body.stream().filter(Goal::needsOrdering).count() == 1;
  }

  /**
   * Whether values of these head columns lead to its rows by a key. If not, a recursion that asked
   * for one value at a time would go through a whole relation or range for each.
   */
  public boolean isLookedUpBy(List<Integer> columns) {
    Goal given = new Goal.Match(Atom.of("", head.at(columns)));
    List<Goal> computed = body.stream().filter(goal -> !goal.reads().isEmpty()).toList();
    List<Register> known = Goal.boundBy(Goal.evaluable(Lists.plus(computed, given)));
    return joins() == 0
        || atoms().stream().anyMatch(atom -> !Collections.disjoint(atom.variables(), known));
  }

  public List<String> relationsRead() {
    return body.stream().flatMap(Goal::relationsRead).distinct().toList();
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
  public List<Register> liveVariables(List<Goal> done, List<Goal> later) {
    Set<Register> needed = new HashSet<>(head.variables());
    later.forEach(goal -> needed.addAll(goal.variables()));
    return Goal.boundBy(done).stream().filter(needed::contains).toList();
  }

  /** The goals that come before these, deriving the variables that are still needed. */
  public Clause prefix(String relation, List<Goal> later) {
    List<Goal> done = Lists.without(body, later);
    return with(Atom.of(relation, liveVariables(done, later)), done);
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
