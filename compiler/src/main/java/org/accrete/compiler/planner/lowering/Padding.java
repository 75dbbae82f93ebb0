package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;

/** Lets rows of different types share columns. Those that a row does not need hold zero. */
final class Padding {
  private Padding() {}

  /** The fewest columns that have room for each of the rows. */
  static List<Type> covering(List<List<Type>> rows) {
    List<Type> columns = new ArrayList<>();
    for (Type type : Type.values()) {
      int most = rows.stream().mapToInt(row -> Collections.frequency(row, type)).max().orElse(0);
      columns.addAll(Collections.nCopies(most, type));
    }
    return columns;
  }

  /** The column of each of a row's values. */
  static List<Integer> places(List<Type> columns, List<Type> row) {
    return Lists.upTo(row.size()).stream()
        .map(at ->
            columns.indexOf(row.get(at)) + Collections.frequency(row.subList(0, at), row.get(at)))
        .toList();
  }

  /** The row in those columns. The goals gain the definitions of its zeros. */
  static List<Register> fill(
      List<Type> columns, List<Register> row, Variables variables, List<Goal> goals) {
    List<Integer> places = places(columns, row.stream().map(Register::type).toList());
    List<Register> filled = new ArrayList<>();
    for (Type type : columns) {
      int at = places.indexOf(filled.size());
      filled.add(at < 0 ? variables.fresh(type) : row.get(at));
      if (at < 0) {
        goals.add(new Goal.Define(filled.getLast(), Expressions.zero(type)));
      }
    }
    return filled;
  }
}
