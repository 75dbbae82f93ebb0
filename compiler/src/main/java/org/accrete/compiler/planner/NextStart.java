package org.accrete.compiler.planner;

import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.StructuralIdentity;
import org.accrete.compiler.planner.lowering.RecursionStep;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.table.Statistics.ColumnBounds;

/**
 * Finds where a recursion goes on once its last steps are empty, however far ahead that is.
 *
 * @param starts a derived table, whose column names steps that may have rows
 */
record NextStart(RelationStats starts, int column, Worklist worklist) {

  /** Passes on the first that comes after this step, if any does. False until that is known. */
  boolean after(RecursionStep last, LongConsumer found) {
    if (starts.rows() == 0) {
      return true;
    }
    ColumnBounds bounds = starts.bounds(column).orElseThrow();
    if (last.number() >= Type.NUMBER.sortable(bounds.greatest()) && last.count() > 0) {
      return true;
    } else if (last.number() < Type.NUMBER.sortable(bounds.least()) || last.count() == 0) {
      found.accept(Type.NUMBER.sortable(bounds.least()));
      return true;
    }
    Optional<RelationStats> least = worklist.need(defineLeastAfter(last.number()));
    least
        .filter(rows -> rows.rows() > 0)
        .map(rows -> Type.NUMBER.sortable(rows.bounds(0).orElseThrow().least()))
        .ifPresent(step -> found.accept(Math.max(step, last.number() + 1)));
    return least.isPresent();
  }

  private String defineLeastAfter(long step) {
    Clause copy = Clause.copying("", starts.name(), starts.types());
    Register counter = copy.head().at(column);
    Clause later =
        copy.with(Atom.of("", counter), copy.body())
            .and(new Goal.Test(Expressions.numeric(ScalarOperator.GREATER, counter, step)));
    String name = StructuralIdentity.of("next step in " + starts.name(), later);
    return worklist.define(
        Definition.of(Merge.MIN, List.of(later.deriving(name, List.of(counter)))).stored());
  }
}
