package org.accrete.compiler.planner.logical;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Step;

/** One condition of a {@link Clause}. A goal that would bind a bound variable tests it instead. */
public sealed interface Goal {
  record Match(Atom atom) implements Goal {}

  record Absent(Atom atom) implements Goal {}

  record Define(Register variable, Expression value) implements Goal {}

  record Test(Expression condition) implements Goal {}

  /** The bounds are from, to and perhaps a step. */
  record Range(Register variable, List<Register> bounds) implements Goal {}

  /**
   * An aggregate that is computed afresh for each binding of its group, for a recursion that alone
   * can tell what the groups are. Every other aggregate becomes a relation.
   *
   * @param value absent for a count
   * @param body reads only earlier strata, and has one solution for each that is to be counted. Its
   *     variables are its own, but for the group's
   */
  record Subquery(
      Step.Aggregate.Function function,
      Register result,
      Optional<Register> value,
      List<Goal> body,
      List<Register> group)
      implements Goal {
    public Subquery with(List<Goal> newBody) {
      return new Subquery(function, result, value, newBody, group);
    }

    /** Whether it holds, as zero, if its body has no solution. */
    public boolean hasDefault() {
      return function == Step.Aggregate.Function.COUNT || function == Step.Aggregate.Function.SUM;
    }
  }

  static Goal match(String relation, Register... variables) {
    return new Match(Atom.of(relation, variables));
  }

  static Goal absent(String relation, Register... variables) {
    return new Absent(Atom.of(relation, variables));
  }

  /** Passes one in a power of two of the keys, the same ones on every node. */
  static Goal oneIn(long count, List<Expression> key) {
    Expression lot =
        Expressions.numeric(ScalarOperator.BIT_AND, new Expression.Hash(key), count - 1);
    return new Test(Expressions.numeric(ScalarOperator.EQUAL, lot, 0));
  }

  /** The variables that must be bound first. */
  default List<Register> reads() {
    return switch (this) {
      case Match _ -> List.of();
      case Absent(Atom atom) -> atom.variables();
      case Define(_, Expression value) -> Expressions.variables(value);
      case Test(Expression condition) -> Expressions.variables(condition);
      case Range(_, List<Register> bounds) -> bounds;
      case Subquery subquery -> subquery.group();
    };
  }

  default List<Register> binds() {
    return switch (this) {
      case Match(Atom atom) -> atom.variables();
      case Define(Register variable, _) -> List.of(variable);
      case Range(Register variable, _) -> List.of(variable);
      case Subquery subquery -> List.of(subquery.result());
      case Absent _, Test _ -> List.of();
    };
  }

  default List<Register> variables() {
    return Lists.concat(reads(), binds());
  }

  default Optional<String> relation() {
    return tableAtom().map(Atom::relation);
  }

  /** The atom that it looks for, or looks not to find. */
  default Optional<Atom> tableAtom() {
    return switch (this) {
      case Match(Atom atom) -> Optional.of(atom);
      case Absent(Atom atom) -> Optional.of(atom);
      case Define _, Test _, Range _, Subquery _ -> Optional.empty();
    };
  }

  /** Its relation, or all those of its subquery. */
  default Stream<String> relationsRead() {
    return this instanceof Subquery subquery
        ? subquery.body().stream().flatMap(Goal::relationsRead)
        : relation().stream();
  }

  /** Whether the join order must place it. The others are evaluated as soon as they can be. */
  default boolean needsOrdering() {
    return !(this instanceof Define || this instanceof Test);
  }

  /** Whether it can make many rows of one. */
  default boolean multiplies() {
    return this instanceof Match || this instanceof Range;
  }

  default boolean canFail() {
    return switch (this) {
      case Define(_, Expression value) -> Expressions.canFail(value);
      case Test(Expression condition) -> Expressions.canFail(condition);
      case Subquery subquery ->
          subquery.function() == Step.Aggregate.Function.SUM
              || subquery.function() == Step.Aggregate.Function.MEAN
              || subquery.function() == Step.Aggregate.Function.STDDEV
              || subquery.body().stream().anyMatch(Goal::canFail);
      case Match _, Absent _, Range _ -> false;
    };
  }

  default Goal rename(UnaryOperator<Register> renaming) {
    return switch (this) {
      case Match(Atom atom) -> new Match(atom.rename(renaming));
      case Absent(Atom atom) -> new Absent(atom.rename(renaming));
      case Define(Register variable, Expression value) ->
          new Define(renaming.apply(variable), Expressions.rename(value, renaming));
      case Test(Expression condition) -> new Test(Expressions.rename(condition, renaming));
      case Range(Register variable, List<Register> bounds) ->
          new Range(renaming.apply(variable), bounds.stream().map(renaming).toList());
      case Subquery(var function, Register result, var value, var body, var group) ->
          new Subquery(
              function,
              renaming.apply(result),
              value.map(renaming),
              body.stream().map(goal -> goal.rename(renaming)).toList(),
              group.stream().map(renaming).toList());
    };
  }

  /** The same goal, with its relation renamed if it has one. */
  default Goal onRelation(UnaryOperator<String> renaming) {
    UnaryOperator<Atom> renamed =
        atom -> new Atom(renaming.apply(atom.relation()), atom.columns(), atom.variables());
    return switch (this) {
      case Match(Atom atom) -> new Match(renamed.apply(atom));
      case Absent(Atom atom) -> new Absent(renamed.apply(atom));
      case Subquery subquery ->
          subquery.with(subquery.body().stream().map(goal -> goal.onRelation(renaming)).toList());
      case Define _, Test _, Range _ -> this;
    };
  }

  /** Whether it is {@code v = a + b} or {@code v = a - b}, with no further operation. */
  default boolean isSingleSum() {
    return this instanceof Define(_, Expression.Apply(ScalarOperator operator, var operands, _))
        && (operator == ScalarOperator.ADD || operator == ScalarOperator.SUBTRACT)
        && operands.stream()
            .allMatch(each -> each instanceof Register || each instanceof Expression.Constant);
  }

  /**
   * Whether it is certain to hold, without an error, once the other goal does: {@code s = t + 1}
   * restates {@code t = s - 1}. The other goal binds all its variables, even those that cancel.
   */
  default boolean restates(Goal other) {
    return isSingleSum()
        && other instanceof Define
        && other.variables().containsAll(variables())
        && LinearForm.ofEquation(this)
            .flatMap(own -> LinearForm.ofEquation(other).filter(own::isSameEquation))
            .isPresent();
  }

  /** The goals in groups that share no variable, each in the order given. */
  static List<List<Goal>> connectedParts(List<Goal> goals) {
    List<List<Goal>> parts = new ArrayList<>();
    List<Goal> left = goals;
    while (!left.isEmpty()) {
      Set<Register> variables = new HashSet<>(left.getFirst().variables());
      for (int before = -1; variables.size() > before; ) {
        before = variables.size();
        left.stream()
            .map(Goal::variables)
            .filter(some -> !Collections.disjoint(variables, some))
            .forEach(variables::addAll);
      }
      Goal first = left.getFirst();
      Predicate<Goal> joined =
          goal -> goal.equals(first) || !Collections.disjoint(variables, goal.variables());
      parts.add(left.stream().filter(joined).toList());
      left = left.stream().filter(joined.negate()).toList();
    }
    return parts;
  }

  /**
   * The goals that are reached from some variables, without passing through those at the border.
   */
  static List<Goal> connectedTo(List<Register> start, List<Goal> goals, List<Register> border) {
    Set<Register> reached = new HashSet<>(Lists.without(start, border));
    Predicate<Goal> isReached = goal -> !Collections.disjoint(reached, goal.variables());
    for (int before = -1; reached.size() > before; ) {
      before = reached.size();
      goals.stream()
          .filter(isReached)
          .forEach(goal -> reached.addAll(Lists.without(goal.variables(), border)));
    }
    return goals.stream().filter(isReached).toList();
  }

  /** Those of the goals that can be evaluated, in some order, with nothing else bound. */
  static List<Goal> evaluable(List<Goal> goals) {
    List<Goal> reached = new ArrayList<>();
    List<Goal> waiting = goals;
    Set<Register> bound = new HashSet<>();
    for (int before = -1; reached.size() > before; ) {
      before = reached.size();
      List<Goal> later = new ArrayList<>();
      waiting.forEach(goal -> (bound.containsAll(goal.reads()) ? reached : later).add(goal));
      reached.subList(before, reached.size()).forEach(goal -> bound.addAll(goal.binds()));
      waiting = later;
    }
    return reached;
  }

  static List<Register> boundBy(List<Goal> goals) {
    return List.copyOf(boundSet(goals));
  }

  /** The same, for asking about many variables. */
  static Set<Register> boundSet(List<Goal> goals) {
    Set<Register> bound = LinkedHashSet.newLinkedHashSet(goals.size());
    for (Goal goal : goals) {
      bound.addAll(goal.binds());
    }
    return bound;
  }
}
