package org.accrete.compiler.planner.order;

import java.util.List;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/** Derives a relation by {@link Definition.RunningTotal}. */
public final class RunningTotalPlanner {
  private RunningTotalPlanner() {}

  /** Defines the relation, or needs what that must wait for. */
  public static void define(Definition relation, Definition.RunningTotal total, Worklist worklist) {
    if (relation.clauses().isEmpty()) {
      worklist.define(relation.by(new Definition.Fixpoint()));
      return;
    }
    OrderedGroups.ofFirst(relation.clauses(), total, new Helpers(worklist, relation.name()))
        .ifPresent(groups -> {
          List<Register> rest =
              groups.variables.fresh(
                  relation.types().subList(total.columns(), relation.types().size()));
          Goal numbered =
              groups.totals(List.of(), Expressions.number(0), total.limit()).match(rest);
          Atom head = Atom.of(relation.name(), Lists.concat(groups.group, rest));
          Clause copy = new Clause(Clause.NO_RULE, groups.variables, head, List.of(numbered));
          worklist.define(Definition.of(Merge.SET, List.of(copy)).as(relation.form()));
        });
  }
}
