package org.accrete.compiler.planner.passes;

import java.util.List;
import java.util.Map;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.query.Cancellation;

/**
 * Proves from the rules that every value of one column is also in another. If each {@code reach(g,
 * x)} began at a {@code seed(g)}, then a rule that has both atoms does not need the second.
 */
record InclusionProof(LogicalProgram program) {
  /** A proof follows a value back through no more relations than this. */
  private static final int MOST_DEPTH = 4;

  private record Column(String relation, int position) {}

  /** Without each atom whose only variable is shared with just one other atom, which implies it. */
  Clause withoutImpliedAtoms(Clause clause) {
    Map<Register, Integer> uses = clause.uses();
    Clause rest = clause;
    for (Atom atom : clause.atoms()) {
      if (atom.columns().size() == 1 && uses.getOrDefault(atom.variables().getFirst(), 0) == 2) {
        Clause without = rest.with(rest.head(), Lists.minus(rest.body(), new Goal.Match(atom)));
        Column target = new Column(atom.relation(), atom.columns().getFirst());
        if (comesFrom(atom.variables().getFirst(), without, target, List.of())) {
          rest = without;
        }
      }
    }
    return rest;
  }

  private boolean comesFrom(Register variable, Clause clause, Column target, List<Column> assumed) {
    Cancellation.check();
    return clause.atoms().stream()
        .flatMap(atom ->
            atom.only(variable::equals).columns().stream()
                .map(position -> new Column(atom.relation(), position)))
        .anyMatch(column -> isIncluded(column, target, assumed));
  }

  /** By induction, so the columns that are being proved may be assumed. A merged value may go. */
  private boolean isIncluded(Column column, Column target, List<Column> assumed) {
    Definition relation = program.find(column.relation()).orElse(null);
    if (relation != null && !relation.groupColumns().contains(column.position())) {
      return false;
    } else if (column.equals(target) || assumed.contains(column)) {
      return true;
    }
    return relation != null
        && relation.method() instanceof Definition.Fixpoint
        && assumed.size() < MOST_DEPTH
        && relation.clauses().stream()
            .allMatch(clause ->
                comesFrom(
                    clause.head().at(column.position()),
                    clause,
                    target,
                    Lists.plus(assumed, column)));
  }
}
