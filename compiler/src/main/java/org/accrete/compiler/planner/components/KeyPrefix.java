package org.accrete.compiler.planner.components;

import java.util.List;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Step;

/**
 * The leading columns that tell separate graphs apart, such as a snapshot's number. Every relation
 * of a components problem starts with them, and every rule passes them on unchanged. So clauses and
 * pipelines are written as if there were none, and this adds them.
 *
 * @param variables hold the columns' values in a clause or a pipeline
 */
record KeyPrefix(List<Register> variables) {
  boolean isEmpty() {
    return variables.isEmpty();
  }

  List<Type> types(List<Type> own) {
    return Lists.concat(variables.stream().map(Register::type).toList(), own);
  }

  /** These columns, after the prefix's. */
  List<Integer> columns(List<Integer> own) {
    return Lists.concat(Lists.upTo(variables.size()), shifted(own));
  }

  Atom atom(Atom own) {
    return new Atom(
        own.relation(), columns(own.columns()), Lists.concat(variables, own.variables()));
  }

  Goal goal(Goal own) {
    return switch (own) {
      case Goal.Match(Atom atom) -> new Goal.Match(atom(atom));
      case Goal.Absent(Atom atom) -> new Goal.Absent(atom(atom));
      default -> own;
    };
  }

  List<Binding> bindings(List<Binding> own) {
    List<Binding> keys =
        IntStream.range(0, variables.size())
            .mapToObj(column -> new Binding(column, variables.get(column).index()))
            .toList();
    return Lists.concat(keys, shiftedBindings(own));
  }

  Step step(Step own) {
    return switch (own) {
      case Step.Exists(long table, var key, int found) ->
          new Step.Exists(table, registers(key), found);
      case Step.Emit(int store, var values) -> new Step.Emit(store, registers(values));
      default -> own;
    };
  }

  private List<Integer> registers(List<Integer> own) {
    return Lists.concat(variables.stream().map(Register::index).toList(), own);
  }

  private List<Integer> shifted(List<Integer> columns) {
    return columns.stream().map(column -> column + variables.size()).toList();
  }

  private List<Binding> shiftedBindings(List<Binding> own) {
    return own.stream()
        .map(binding -> new Binding(binding.column() + variables.size(), binding.register()))
        .toList();
  }
}
