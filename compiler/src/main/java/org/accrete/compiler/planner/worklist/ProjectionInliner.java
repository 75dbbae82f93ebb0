package org.accrete.compiler.planner.worklist;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Store.Merge;

/** Finds the relations that need no stage. */
final class ProjectionInliner {
  private ProjectionInliner() {}

  /** The relation as columns of finished ones, if its clauses do no more than select those. */
  static Optional<RelationStats> of(
      Definition definition, Map<String, RelationStats> inputs, PlanningContext context) {
    boolean plain = definition.merge() == Merge.SET && definition.form() instanceof Definition.Free;
    if (definition.form() instanceof Definition.Stored
        || !(plain || definition.clauses().isEmpty())) {
      return Optional.empty();
    }
    List<RelationSource> sources = new ArrayList<>();
    List<List<Integer>> swaps = new ArrayList<>();
    for (Clause clause : definition.clauses()) {
      Atom atom = clause.projected().orElse(null);
      if (atom == null) {
        return Optional.empty();
      }
      List<Integer> columns = atom.columnsOf(clause.head().variables());
      RelationStats input = inputs.get(atom.relation());
      if (input != null) {
        input.rowSources().forEach(source -> sources.add(source.select(columns)));
      } else if (atom.relation().equals(definition.name()) && swaps.isEmpty() && isSwap(columns)) {
        swaps.add(columns);
      } else {
        return Optional.empty();
      }
    }
    for (List<Integer> columns : swaps) {
      List.copyOf(sources).forEach(source -> sources.add(source.select(columns)));
    }
    return Optional.of(
        new RelationStats(definition.name(), definition.sealedTypes(), sources, context));
  }

  /** Whether selecting the columns twice changes nothing, so that once reaches the fixpoint. */
  private static boolean isSwap(List<Integer> columns) {
    return Lists.pick(columns, columns).equals(Lists.upTo(columns.size()));
  }
}
