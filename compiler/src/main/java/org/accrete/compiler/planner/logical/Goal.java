package org.accrete.compiler.planner.logical;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/** One condition of a {@link Clause}. A goal that would bind a bound variable tests it instead. */
public sealed interface Goal {
  record Match(Atom atom) implements Goal {}

  record Absent(Atom atom) implements Goal {}

  record Define(Register variable, Expression value) implements Goal {}

  record Test(Expression condition) implements Goal {}

  /** The bounds are from, to and perhaps a step. */
  record Range(Register variable, List<Register> bounds) implements Goal {}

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
    };
  }

  default List<Register> binds() {
    return switch (this) {
      case Match(Atom atom) -> atom.variables();
      case Define(Register variable, _) -> List.of(variable);
      case Range(Register variable, _) -> List.of(variable);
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
      case Define _, Test _, Range _ -> Optional.empty();
    };
  }

  /** Whether it can make many rows of one. */
  default boolean multiplies() {
    return this instanceof Match || this instanceof Range;
  }

  default boolean canFail() {
    return switch (this) {
      case Define(_, Expression value) -> Expressions.canFail(value);
      case Test(Expression condition) -> Expressions.canFail(condition);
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
    };
  }

  /** Those of the goals that can be evaluated, in some order, with nothing else bound. */
  static List<Goal> evaluable(List<Goal> goals) {
    List<Goal> reached = new ArrayList<>();
    List<Goal> waiting = new ArrayList<>(goals);
    int before = -1;
    while (reached.size() > before) {
      before = reached.size();
      List<Register> bound = boundBy(reached);
      waiting.stream().filter(goal -> bound.containsAll(goal.reads())).forEach(reached::add);
      waiting.removeAll(reached);
    }
    return reached;
  }

  static List<Register> boundBy(List<Goal> goals) {
    return goals.stream().flatMap(goal -> goal.binds().stream()).distinct().toList();
  }
}
