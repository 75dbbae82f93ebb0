package org.accrete.language.planner;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.accrete.base.columns.Type;
import org.accrete.language.plan.Expression.Register;

/** Some columns of a relation, in ascending order, each with the variable that stands there. */
record Atom(String relation, List<Integer> columns, List<Register> variables) {
  /** The relation's leading columns. */
  static Atom of(String relation, List<Register> variables) {
    return new Atom(relation, Lists.upTo(variables.size()), variables);
  }

  static Atom of(String relation, Register... variables) {
    return of(relation, List.of(variables));
  }

  List<Type> types() {
    return variables.stream().map(Register::type).toList();
  }

  Register at(int column) {
    return variables.get(columns.indexOf(column));
  }

  List<Register> at(List<Integer> some) {
    return some.stream().map(this::at).toList();
  }

  /** The first column of each variable, all of which must be here. */
  List<Integer> columnsOf(List<Register> some) {
    return Lists.pick(columns, Lists.positions(variables, some));
  }

  Atom only(Predicate<Register> wanted) {
    List<Integer> kept = columns.stream().filter(column -> wanted.test(at(column))).toList();
    return new Atom(relation, kept, at(kept));
  }

  Atom rename(UnaryOperator<Register> renaming) {
    return new Atom(relation, columns, variables.stream().map(renaming).toList());
  }
}
