package org.accrete.compiler.planner.order;

import java.util.List;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.logical.StructuralIdentity;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.compiler.planner.worklist.ReductionPlanner;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Window;

/**
 * Defines the relations by which ordered groups are computed. Each is named after its structure, so
 * several quantiles of one body share most of theirs.
 *
 * @param relation the one that they help to derive
 */
record Helpers(Worklist worklist, String relation) {
  /** Returns the name of the set that the clauses derive. */
  String set(String purpose, List<Clause> clauses) {
    return worklist.define(named(purpose, clauses, ""));
  }

  /** Returns the name of a relation of the leading columns, a number and an error code. */
  String reduced(String purpose, List<Clause> clauses, int columns, Reduction.Function function) {
    Definition rows = named(purpose, clauses, function + " by " + columns);
    worklist.defineOnceInputsExist(
        rows, () -> new ReductionPlanner(rows, columns, worklist).define(function, Type.NUMBER));
    return rows.name();
  }

  /** Returns the name of what the window makes of the set. Each group is in one partition. */
  String windowed(String purpose, List<Clause> clauses, Window.RunningTotal window) {
    return worklist.define(
        named(purpose, clauses, window.toString()).as(new Definition.Windowed(window)));
  }

  /** A clause over a new supply of variables, whose head gets its name when it is defined. */
  static Clause clause(Variables variables, List<Register> head, Goal... body) {
    return new Clause(Clause.NO_RULE, variables, Atom.of("", head), List.of(body));
  }

  static Goal match(String relation, List<Register> group, Register... rest) {
    return new Goal.Match(Atom.of(relation, Lists.concat(group, List.of(rest))));
  }

  private Definition named(String purpose, List<Clause> clauses, String method) {
    List<String> structure =
        clauses.stream()
            .map(each -> StructuralIdentity.of("", each.deriving("", each.head().variables())))
            .toList();
    String name =
        purpose
            + " of "
            + RelationNames.label(relation)
            + RelationNames.SUFFIX
            + StructuralIdentity.digest(method + structure);
    return Definition.of(Merge.SET, clauses).renamedTo(name, clauses);
  }
}
