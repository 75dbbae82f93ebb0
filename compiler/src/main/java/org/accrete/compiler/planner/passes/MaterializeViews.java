package org.accrete.compiler.planner.passes;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.incremental.ViewMaintenance;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.logical.StructuralIdentity;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;

/**
 * Caches, for all later queries, a join of a data set's relations that a recursion looks into: the
 * merger tree that lineage walks, for example. Such a view is named after its definition and the
 * tables that it reads, so any program that needs the same rows finds it. After an append {@link
 * ViewMaintenance} extends it. {@code accrete views} lists and drops them.
 */
final class MaterializeViews implements Pass {
  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    Set<String> readByRecursion =
        program.strata().stream()
            .filter(stratum -> stratum.isPlain() && stratum.isRecursive())
            .flatMap(stratum -> stratum.clauses().stream().filter(stratum::isRecursive))
            .flatMap(clause -> clause.relationsRead().stream())
            .collect(toSet());
    List<Definition> changed = new ArrayList<>();
    for (Definition relation : program.needed()) {
      if (readByRecursion.contains(relation.name())
          && !program.answers().contains(relation.name())
          && qualifies(relation, statistics)) {
        viewOf(relation, program, statistics)
            .ifPresent(view -> changed.addAll(List.of(view, reading(view, relation))));
      }
    }
    return program.with(changed);
  }

  private static Definition reading(Definition view, Definition relation) {
    return Definition.of(
        Merge.SET, List.of(Clause.copying(relation.name(), view.name(), relation.sealedTypes())));
  }

  /** Whether a join of large inputs has been cached, though perhaps before some appends. */
  static boolean exists(Definition relation, LogicalProgram program, ProgramStatistics statistics) {
    return viewOf(relation, program, statistics)
        .filter(view ->
            statistics.isCached(view.name()) || ViewMaintenance.isCheap(view, program, statistics))
        .isPresent();
  }

  private static boolean qualifies(Definition relation, ProgramStatistics statistics) {
    List<String> read = relation.relationsRead();
    return !read.isEmpty()
        && relation.clauses().stream()
            .allMatch(clause ->
                isJoinWithoutConstants(clause)
                    && joinsOnlyLargeInputs(clause, statistics)
                    && HoistInvariantJoins.growsLittle(
                        clause.body(), statistics.largest(read), statistics));
  }

  private static boolean joinsOnlyLargeInputs(Clause clause, ProgramStatistics statistics) {
    return Lists.without(clause.body(), LookupTables.in(clause, List.of(), statistics)).stream()
        .flatMap(Goal::relationsRead)
        .allMatch(statistics::isLargeInput);
  }

  /** A view for each threshold that anyone tried would fill the cache. */
  private static boolean isJoinWithoutConstants(Clause clause) {
    return clause.body().stream().filter(goal -> goal.relation().isPresent()).count() > 1
        && clause.body().stream()
            .allMatch(goal ->
                goal.relation().isPresent()
                    || (goal instanceof Goal.Define && !goal.reads().isEmpty()));
  }

  /** A count is grouped as it is sealed, so that the view is the table that the stage writes. */
  private static Optional<Definition> viewOf(
      Definition relation, LogicalProgram program, ProgramStatistics statistics) {
    boolean counts = relation.merge() == Merge.COUNT;
    Definition view =
        counts
            ? Definition.of(Merge.SET, relation.clauses())
                .by(
                    new Definition.GroupBy(
                        relation.keyColumns().size(), Reduction.Function.COUNT, Type.NUMBER))
            : relation;
    List<String> read =
        relation.relationsRead().stream().filter(statistics::isLargeInput).sorted().toList();
    String label =
        (counts ? "counts over " : "join of ") + RelationNames.label(String.join(" and ", read));
    return ViewIdentity.of(view, program, statistics)
        .map(identity -> cached(view, identity, label));
  }

  private static Definition cached(Definition view, ViewIdentity identity, String label) {
    String digest = StructuralIdentity.digest(identity.digest() + view.form());
    String name = RelationStats.CACHED_PREFIX + digest + "." + label;
    Seal.Role role = new Seal.Cached(identity.sources(), identity.state());
    return view.renamedTo(name, view.clauses())
        .as(
            view.form() instanceof Definition.Keyed keyed
                ? new Definition.Keyed(role, keyed.keyColumns(), keyed.route(), keyed.reduction())
                : new Definition.Stored(role));
  }
}
