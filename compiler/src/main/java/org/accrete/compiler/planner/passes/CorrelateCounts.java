package org.accrete.compiler.planner.passes;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Step;

/**
 * Counts a stored relation's rows where a clause asks for their number, if each group is a few rows
 * under the key by which it is stored. A check that ids are unique has that shape. Reading the rows
 * costs no more than looking up their count, so a relation of all the counts would be wasted.
 */
final class CorrelateCounts implements Pass {
  private static final int FEW_ROWS = 4;

  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    Map<String, Definition> counts = new HashMap<>();
    program.needed().stream()
        .filter(each -> countsFewStoredRows(each, statistics))
        .forEach(each -> counts.put(each.name(), each));
    return program.with(
        program.strata().stream()
            .filter(stratum -> !counts.isEmpty() && stratum.isPlain() && !stratum.isRecursive())
            .map(stratum ->
                stratum
                    .definitions()
                    .getFirst()
                    .rewriteClauses(clause -> List.of(rewrite(clause, counts, statistics))))
            .toList());
  }

  private static boolean countsFewStoredRows(Definition relation, ProgramStatistics statistics) {
    if (!(relation.method() instanceof Definition.GroupBy(_, var function, _))
        || function != Reduction.Function.COUNT
        || relation.clauses().size() != 1) {
      return false;
    }
    Clause rows = relation.clauses().getFirst();
    if (!rows.isFilter() || rows.canFail()) {
      return false;
    }
    Atom atom = rows.atoms().getFirst();
    List<Register> group = rows.head().at(relation.groupColumns());
    RelationStats input = statistics.input(atom.relation()).orElse(null);
    return input != null
        && input.rows() > statistics.thresholds().broadcastRows()
        && atom.columns().size() == input.types().size()
        && rows.head().variables().containsAll(atom.variables())
        && !Lists.hasRepeats(group)
        && input
            .storedKey()
            .filter(atom.only(group::contains).columns()::containsAll)
            .filter(key ->
                Math.max((double) input.rows() / input.distinct(key), input.typicalGroupSize(key))
                    <= FEW_ROWS)
            .isPresent();
  }

  private static Clause rewrite(
      Clause clause, Map<String, Definition> counts, ProgramStatistics statistics) {
    List<Goal> body = clause.body();
    for (Goal use : clause.body()) {
      Definition count = use.relation().map(counts::get).orElse(null);
      if (count != null && isAskedForOneGroup(use, count, body) && !statistics.mayFail(clause)) {
        body = Lists.concat(Lists.minus(body, use), correlated(use, count, clause.variables()));
      }
    }
    return clause.with(clause.head(), body);
  }

  private static boolean isAskedForOneGroup(Goal use, Definition count, List<Goal> body) {
    Atom atom = use.tableAtom().orElseThrow();
    List<Integer> group = count.groupColumns();
    boolean readsCount =
        use instanceof Goal.Match && atom.columns().equals(Lists.plus(group, group.size()));
    return (readsCount || atom.columns().equals(group))
        && Goal.boundBy(Goal.evaluable(Lists.minus(body, use))).containsAll(atom.at(group));
  }

  private static List<Goal> correlated(Goal use, Definition count, Variables variables) {
    Atom atom = use.tableAtom().orElseThrow();
    Clause rows = count.clauses().getFirst();
    List<Integer> group = count.groupColumns();
    Map<Register, Register> renamed = new HashMap<>();
    group.forEach(column -> renamed.put(rows.head().at(column), atom.at(column)));
    List<Goal> body =
        rows.body().stream()
            .map(goal ->
                goal.rename(variable ->
                    renamed.computeIfAbsent(variable, _ -> variables.fresh(variable.type()))))
            .toList();
    Register result =
        atom.columns().size() > group.size()
            ? atom.variables().getLast()
            : variables.fresh(Type.NUMBER);
    return List.of(
        new Goal.Subquery(
            Step.Aggregate.Function.COUNT, result, Optional.empty(), body, atom.at(group)),
        new Goal.Test(
            Expressions.numeric(
                use instanceof Goal.Match ? ScalarOperator.GREATER : ScalarOperator.LESS_OR_EQUAL,
                result,
                0)));
  }
}
