package org.accrete.compiler.planner.logical;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;

/** Some columns of a relation, in ascending order, each with the variable that stands there. */
public record Atom(String relation, List<Integer> columns, List<Register> variables) {
  /** The relation's leading columns. */
  public static Atom of(String relation, List<Register> variables) {
    return new Atom(relation, Lists.upTo(variables.size()), variables);
  }

  public static Atom of(String relation, Register... variables) {
    return of(relation, List.of(variables));
  }

  public List<Type> types() {
    return variables.stream().map(Register::type).toList();
  }

  public Register at(int column) {
    return variables.get(columns.indexOf(column));
  }

  public List<Register> at(List<Integer> some) {
    return some.stream().map(this::at).toList();
  }

  public boolean has(int column, Register variable) {
    return columns.contains(column) && at(column).equals(variable);
  }

  /** Whether the other holds whenever this does, because it has only some of these arguments. */
  public boolean implies(Atom other) {
    return relation.equals(other.relation)
        && other.columns.stream().allMatch(column -> has(column, other.at(column)));
  }

  /** The first column of each variable, all of which must be here. */
  public List<Integer> columnsOf(List<Register> some) {
    return Lists.pick(columns, Lists.positions(variables, some));
  }

  public Atom only(Predicate<Register> wanted) {
    return onlyColumns(column -> wanted.test(at(column)));
  }

  public Atom onlyColumns(Predicate<Integer> wanted) {
    List<Integer> kept = columns.stream().filter(wanted).toList();
    return new Atom(relation, kept, at(kept));
  }

  public Atom rename(UnaryOperator<Register> renaming) {
    return new Atom(relation, columns, variables.stream().map(renaming).toList());
  }
}
