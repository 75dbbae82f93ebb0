package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.CanonicalForm;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * A rule often binds an aggregate's groups by repeating its body, as in {@code edge(x, _), n =
 * count : { edge(x, _) }}. The aggregate's relation has exactly those groups. So the clause that
 * reads it does not need the repetition, and the clause for an empty group never holds.
 */
final class DropRestatedGroups implements Pass {
  /** The goals that it removes cannot fail, and hold whenever the aggregate's atom does. */
  @Override
  public boolean preservesErrors() {
    return true;
  }

  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    Map<String, Definition> aggregates = new HashMap<>();
    List<Definition> changed = new ArrayList<>();
    for (LogicalProgram.Stratum stratum : program.strata()) {
      Definition first = stratum.definitions().getFirst();
      if ((stratum.isPlain() || !stratum.isRecursive()) && !aggregates.isEmpty()) {
        stratum.definitions().stream()
            .map(each -> each.rewriteClauses(clause -> rewrite(clause, aggregates, statistics)))
            .forEach(changed::add);
      }
      if (!stratum.isRecursive()
          && (first.aggregatesEveryGroup() || (stratum.isPlain() && first.merge() != Merge.SET))
          && first.clauses().size() == 1
          && !statistics.mayFail(first)) {
        aggregates.put(first.name(), first);
      }
    }
    return program.with(changed);
  }

  private static List<Clause> rewrite(
      Clause clause, Map<String, Definition> aggregates, ProgramStatistics statistics) {
    List<Goal> body = clause.body();
    for (Goal use : clause.body()) {
      Definition aggregate = use.relation().map(aggregates::get).orElse(null);
      Optional<List<Goal>> repetition =
          aggregate == null ? Optional.empty() : repetition(clause, use, aggregate, statistics);
      if (repetition.isPresent() && use instanceof Goal.Absent) {
        return List.of();
      } else if (repetition.isPresent() && body.contains(use)) {
        body = Lists.without(body, repetition.get());
      }
    }
    return List.of(clause.with(clause.head(), body));
  }

  /** Goals that are the aggregate's body, and share only its group with the rest of the clause. */
  private static Optional<List<Goal>> repetition(
      Clause clause, Goal use, Definition aggregate, ProgramStatistics statistics) {
    Atom atom = use.tableAtom().orElseThrow();
    List<Integer> columns = aggregate.groupColumns();
    if (!atom.columns().containsAll(columns)
        || (use instanceof Goal.Absent && !atom.columns().equals(columns))) {
      return Optional.empty();
    }
    Clause rows = aggregate.clauses().getFirst();
    String groups =
        CanonicalForm.of(
            Normalize.normalize(rows.deriving("", rows.head().at(columns)), statistics));
    Atom group = Atom.of("", atom.at(columns));
    return Lists.ofKind(Goal.Match.class, clause.body()).stream()
        .filter(match -> rows.relationsRead().contains(match.atom().relation()))
        .map(match -> connectedTo(match, clause.body(), group.variables()))
        .filter(part ->
            Collections.disjoint(
                Lists.without(Goal.boundBy(part), group.variables()), clause.head().variables()))
        .filter(part -> CanonicalForm.of(clause.with(group, part)).equals(groups))
        .findFirst();
  }

  /** The goals that are reached from one by variables outside the group. */
  private static List<Goal> connectedTo(Goal first, List<Goal> goals, List<Register> group) {
    return group.containsAll(first.variables())
        ? List.of(first)
        : Goal.connectedTo(first.variables(), goals, group);
  }
}
