package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Store;

/**
 * Lets a small query keep a check that looks at all of some stored relations, such as that every id
 * of one is in another. Whether that part of the check's body has a solution is the same for every
 * query, so it becomes a cached view of one row or none. The part itself then runs only if the
 * check is about to find a row.
 *
 * @param checks the relations that should be empty. Those with no columns are treated alike
 * @param isLarge whether a stored relation is too large to scan
 */
public record CacheStoredChecks(List<String> checks, Predicate<RelationStats> isLarge) {
  /** The views that it adds have no columns, and are {@linkplain Seal.Cached cached}. */
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    List<Definition> changed = new ArrayList<>();
    for (Definition relation : program.needed()) {
      if (checks.contains(relation.name()) || relation.types().isEmpty()) {
        Definition guarded =
            relation.rewriteClauses(clause -> List.of(guard(clause, program, statistics, changed)));
        changed.add(guarded);
      }
    }
    return program.with(changed);
  }

  private Clause guard(
      Clause clause, LogicalProgram program, ProgramStatistics statistics, List<Definition> views) {
    List<Goal> body = clause.body();
    for (List<Goal> part : Goal.connectedParts(clause.body())) {
      if (!scansOnlyStoredRows(part, statistics) || statistics.mayFail(clause)) {
        continue;
      }
      Definition test =
          Definition.of(Store.Merge.SET, List.of(clause.with(Atom.of("stored check"), part)));
      ViewIdentity identity = ViewIdentity.of(test, program, statistics).orElse(null);
      if (identity != null) {
        String name =
            RelationStats.CACHED_PREFIX
                + identity.digest()
                + ".check of "
                + RelationNames.label(String.join(" and ", test.relationsRead()));
        views.add(test.renamedTo(name, test.clauses()).cached(identity.sources()));
        boolean onlyTests = Collections.disjoint(Goal.boundBy(part), clause.head().variables());
        body = Lists.plus(onlyTests ? Lists.without(body, part) : body, Goal.match(name));
      }
    }
    return clause.with(clause.head(), body);
  }

  /** A constant may be the key of an index, and then there is no scan. */
  private boolean scansOnlyStoredRows(List<Goal> part, ProgramStatistics statistics) {
    List<Optional<RelationStats>> read =
        part.stream()
            .flatMap(Goal::relationsRead)
            .map(name -> statistics.input(name).filter(RelationStats::isShared))
            .toList();
    return !Goal.boundBy(part).isEmpty()
        && read.stream().allMatch(Optional::isPresent)
        && read.stream().flatMap(Optional::stream).anyMatch(isLarge)
        && part.stream().noneMatch(goal -> goal instanceof Goal.Define && goal.reads().isEmpty());
  }
}
