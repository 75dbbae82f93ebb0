package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.compiler.planner.analysis.ClauseBounds;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.query.Cancellation;

/**
 * Removes differences of spelling, so that later passes see one form of each rule: equal variables
 * become one, and goals that cannot change the result go. A relation that is made symmetric by a
 * rule such as {@code link(y, x) :- link(x, y)} stops being recursive.
 */
final class Normalize implements Pass {
  /** It removes no goal that can fail, and only such others as hold for every binding. */
  @Override
  public boolean preservesErrors() {
    return true;
  }

  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    LogicalProgram normal =
        program.rewriteClauses(clause -> List.of(normalize(clause, statistics)));
    RelationNames names = normal.newNames();
    return normal.with(
        normal.strata().stream()
            .filter(stratum -> stratum.isPlain() && stratum.definitions().size() == 1)
            .flatMap(stratum -> withoutSymmetricRecursion(stratum, names).stream())
            .toList());
  }

  /** Reads only relations that the statistics cover. */
  static Clause normalize(Clause written, ProgramStatistics statistics) {
    Cancellation.check();
    Clause clause = withSharedValues(written.unified(), statistics);
    ClauseBounds bounds = statistics.bounds(clause.body());
    List<Goal> body =
        clause.body().stream()
            .distinct()
            .filter(goal -> !(goal instanceof Goal.Test(var test) && bounds.implies(test)))
            .toList();
    clause = clause.with(clause.head(), body);
    for (Clause before = null; !clause.equals(before); ) {
      before = clause;
      clause = withoutRedundantGoals(clause.withoutUnusedColumns(), bounds.mayFail());
    }
    return clause;
  }

  /** Makes one variable of those that are given the same value, as two uses of a constant are. */
  private static Clause withSharedValues(Clause clause, ProgramStatistics statistics) {
    boolean mayFail = statistics.mayFail(clause);
    Map<Expression, Register> holders = new HashMap<>();
    List<Goal> equalities = new ArrayList<>();
    for (Goal.Define define : Lists.ofKind(Goal.Define.class, clause.body())) {
      Register first = holders.computeIfAbsent(define.value(), _ -> define.variable());
      if (!first.equals(define.variable()) && !(mayFail && define.canFail())) {
        equalities.add(new Goal.Define(define.variable(), first));
      }
    }
    return clause.with(clause.head(), Lists.concat(clause.body(), equalities)).unified();
  }

  private static Clause withoutRedundantGoals(Clause clause, boolean mayFail) {
    Map<Register, Integer> uses = clause.uses();
    List<Goal> body = new ArrayList<>(clause.body());
    for (Goal goal : clause.body()) {
      boolean redundant =
          switch (goal) {
            case Goal.Match(Atom atom) ->
                body.stream()
                        .filter(
                            other -> other instanceof Goal.Match(Atom wider) && wider.implies(atom))
                        .count()
                    > 1;
            case Goal.Define(Register variable, _) ->
                uses.getOrDefault(variable, 0) == 1 && !(mayFail && goal.canFail());
            default -> false;
          };
      if (redundant) {
        body.remove(goal);
      }
    }
    return clause.with(clause.head(), List.copyOf(body));
  }

  /** The other clauses derive one direction, and the relation is that both ways round. */
  private static List<Definition> withoutSymmetricRecursion(
      LogicalProgram.Stratum stratum, RelationNames names) {
    Definition relation = stratum.definitions().getFirst();
    List<Clause> recursive = stratum.clauses().stream().filter(stratum::isRecursive).toList();
    if (relation.merge() != Merge.SET || recursive.size() != 1 || !isSwap(recursive.getFirst())) {
      return List.of();
    }
    String oneWay = names.next("%s one way", relation.name());
    Clause swap = recursive.getFirst();
    return List.of(
        relation.renamedTo(oneWay, Lists.minus(relation.clauses(), swap)),
        relation.with(
            List.of(
                Clause.copying(relation.name(), oneWay, relation.types()),
                swap.with(swap.head(), List.of(swap.body().getFirst().onRelation(_ -> oneWay))))));
  }

  /** Whether it only moves columns, in a way that doing it twice undoes. */
  static boolean isSwap(Clause clause) {
    return clause
        .projected()
        .map(atom -> atom.columnsOf(clause.head().variables()))
        .filter(columns -> Lists.pick(columns, columns).equals(Lists.upTo(columns.size())))
        .isPresent();
  }
}
