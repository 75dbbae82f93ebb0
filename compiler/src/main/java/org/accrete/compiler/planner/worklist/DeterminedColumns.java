package org.accrete.compiler.planner.worklist;

import java.util.ArrayList;
import java.util.List;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Expression.Register;

/**
 * An aggregate's rows have every column that tells its matches apart. Beside a unique key, the
 * other columns of that relation tell nothing more, so they need not be sent, nor read unless a
 * test or the value needs them. Those that join other atoms stay, since a plan may scan by them.
 *
 * <p>It is no logical pass, since an append may end the proof, and the names by which views and
 * saved aggregates are followed must not change then.
 */
public final class DeterminedColumns {
  private DeterminedColumns() {}

  /** As many rows, with the same leading columns and, if they have a value, the same last one. */
  public static Definition drop(
      Definition rows, int groupColumns, boolean hasValue, Worklist worklist) {
    if (rows.clauses().size() != 1) {
      return rows;
    }
    Clause clause = rows.clauses().getFirst();
    List<Register> head = new ArrayList<>(clause.head().variables());
    List<Register> witnesses = head.subList(groupColumns, head.size() - (hasValue ? 1 : 0));
    for (Goal.Match match : Lists.ofKind(Goal.Match.class, clause.body())) {
      Atom atom = match.atom();
      List<Register> joined =
          Lists.minus(clause.body(), match).stream()
              .filter(Goal::needsOrdering)
              .flatMap(goal -> goal.variables().stream())
              .toList();
      worklist
          .known(atom.relation())
          .flatMap(RelationStats::uniqueKey)
          .filter(atom.columns()::containsAll)
          .map(atom::at)
          .filter(head::containsAll)
          .ifPresent(key ->
              witnesses.removeAll(Lists.without(atom.variables(), Lists.concat(key, joined))));
    }
    if (head.size() == rows.types().size()) {
      return rows;
    }
    Clause narrow = clause.deriving(rows.name(), List.copyOf(head)).withoutUnusedColumns();
    return new Definition(
        rows.name(),
        narrow.head().types(),
        rows.merge(),
        rows.form(),
        List.of(narrow),
        rows.method());
  }
}
