package org.accrete.compiler.planner.incremental;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;

/**
 * Tells from the first deltas that much of a program's result will be replaced, as when it follows
 * the haloes of the last snapshot. Deleting a row and deriving another costs several times what a
 * fresh run pays for a row. Only time depends on this, never an answer.
 *
 * @param former by relation, the rows that were kept
 */
record WholesaleChange(
    LogicalProgram program,
    ProgramStatistics statistics,
    Map<String, List<RelationSource.OfTable>> former,
    Workspace workspace) {
  /** A relation is replaced if it loses one row in so many. */
  private static final int ROWS_PER_LOST_ROW = 4;

  /** A fresh run costs less if such relations have one in so many of all the rows. */
  private static final int ROWS_PER_REPLACED_ROW = 8;

  /** Why a fresh run would cost less, if the deltas so far show that. */
  Optional<String> reason() {
    Set<String> replaced = new LinkedHashSet<>();
    Set<String> costly = new LinkedHashSet<>();
    for (LogicalProgram.Stratum stratum : program.strata()) {
      List<Clause> seeds =
          stratum.clauses().stream().filter(clause -> !stratum.isRecursive(clause)).toList();
      boolean losesSeeds =
          !seeds.isEmpty() && seeds.stream().allMatch(each -> restsOn(each, replaced, stratum));
      for (String name : stratum.results()) {
        Optional<Delta> delta = workspace.find(name);
        if (delta.map(each -> isMuch(workspace.rows(each.lost()), name)).orElse(losesSeeds)
            || (losesSeeds && !former.containsKey(name))) {
          replaced.add(name);
        }
        if (replaced.contains(name) || isMuch(workspace.suspects(name), name)) {
          costly.add(name);
        }
      }
    }
    double all =
        Maintenance.inputsOf(program, statistics).stream().mapToDouble(RelationStats::rows).sum()
            + former.keySet().stream().mapToDouble(this::rows).sum();
    double ahead =
        costly.stream()
            .filter(name -> workspace.find(name).isEmpty())
            .mapToDouble(this::rows)
            .sum();
    return costly.stream()
        .findFirst()
        .filter(_ -> ahead * statistics.thresholds().requiredRatio(ROWS_PER_REPLACED_ROW) > all)
        .map(name ->
            "much of " + StageBuilder.displayName(name) + " changes, with all that follows");
  }

  /** A recursion is not disturbed by the values of groups, if it reads only the groups. */
  private boolean restsOn(Clause seed, Set<String> replaced, LogicalProgram.Stratum stratum) {
    return seed.withoutUnusedColumns().matches(replaced).stream()
        .map(Goal.Match::atom)
        .anyMatch(atom -> !stratum.isRecursive() || !readsOnlyGroups(atom));
  }

  private boolean readsOnlyGroups(Atom atom) {
    Definition relation = program.definition(atom.relation());
    return relation.groupColumns().size() < relation.sealedTypes().size()
        && relation.groupColumns().containsAll(atom.columns());
  }

  private boolean isMuch(long some, String relation) {
    double before =
        former.containsKey(relation)
            ? rows(relation)
            : workspace
                .find(relation)
                .map(delta -> (double) workspace.rows(delta.before()))
                .orElse(0.0);
    return before > 0
        && (double) some * statistics.thresholds().requiredRatio(ROWS_PER_LOST_ROW) > before;
  }

  /** With those that have tombstones; an estimate if none were kept. */
  private double rows(String relation) {
    List<RelationSource.OfTable> kept = former.get(relation);
    return kept == null
        ? statistics.rows(relation)
        : kept.stream().mapToDouble(RelationSource::rows).sum();
  }
}
