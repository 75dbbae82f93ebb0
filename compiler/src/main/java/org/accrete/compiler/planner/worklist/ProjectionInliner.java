package org.accrete.compiler.planner.worklist;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;

/** Finds the relations that need no stage. */
final class ProjectionInliner {
  private ProjectionInliner() {}

  /** The relation as columns of finished ones, if its clauses do no more than select those. */
  static Optional<RelationStats> of(
      Definition definition, Map<String, RelationStats> inputs, PlanningContext context) {
    boolean plain = definition.merge() == Merge.SET && definition.form() instanceof Definition.Free;
    if (definition.form() instanceof Definition.Stored
        || definition.role() instanceof Seal.Cached
        || !(plain || definition.clauses().isEmpty())) {
      return Optional.empty();
    }
    List<RelationSource> sources = new ArrayList<>();

    for (Clause clause : definition.clauses()) {
      Atom atom = clause.projected().orElse(null);
      if (atom == null) {
        return Optional.empty();
      }
      List<Integer> columns = atom.columnsOf(clause.head().variables());
      RelationStats input = inputs.get(atom.relation());
      if (input != null) {
        input.rowSources().forEach(source -> sources.add(source.select(columns)));
      } else {
        return Optional.empty();
      }
    }
    return Optional.of(
        new RelationStats(definition.name(), definition.sealedTypes(), sources, context));
  }
}
