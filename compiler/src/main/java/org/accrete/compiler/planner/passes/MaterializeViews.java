package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Simplifier;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Store.Merge;

/**
 * Gives a recursion a {@link MaterializedJoinView}, or {@link MaterializedCountView}, wherever one
 * pays.
 */
public final class MaterializeViews {
  private final Worklist worklist;
  private final List<String> growing;
  private final long seeds;
  private final Map<String, Definition> samples = new LinkedHashMap<>();
  private boolean decided = true;

  private MaterializeViews(List<Definition> group, Worklist worklist) {
    this.worklist = worklist;
    growing = group.stream().map(Definition::name).toList();
    seeds =
        group.stream()
            .flatMap(definition -> definition.clauses().stream())
            .filter(clause -> clause.matches(growing).isEmpty())
            .flatMap(clause -> clause.relationsRead().stream())
            .flatMap(name -> worklist.known(name).stream())
            .mapToLong(RelationStats::rows)
            .sum();
  }

  /** Defines the group with what pays, or needs what will tell if it does. */
  public static void define(List<Definition> group, Worklist worklist) {
    MaterializeViews joins = new MaterializeViews(group, worklist);
    List<Definition> rewritten = group.stream().map(joins::rewrite).toList();
    if (joins.decided) {
      InlineRelations.define(Lists.concat(rewritten, joins.samples.values()), worklist);
      worklist.needAll(joins.samples.keySet());
    }
  }

  private Definition rewrite(Definition definition) {
    List<MaterializedJoinView> kept = new ArrayList<>();
    List<Clause> others = new ArrayList<>();
    for (Clause clause : definition.clauses()) {
      worthKeeping(clause).ifPresentOrElse(kept::add, () -> others.add(clause));
    }
    Optional<Definition> counted =
        definition.merge() == Merge.COUNT
                && !kept.isEmpty()
                && others.stream().allMatch(each -> worklist.copiesNothing(each, growing))
            ? MaterializedCountView.define(definition, kept, worklist)
            : Optional.empty();
    return counted.orElseGet(() ->
        definition.with(
            Lists.concat(others, kept.stream().map(MaterializedJoinView::define).toList())));
  }

  private Optional<MaterializedJoinView> worthKeeping(Clause written) {
    Clause clause = Simplifier.withoutUnusedColumns(Simplifier.unify(written));
    List<Goal.Match> fired = clause.matches(growing);
    if (fired.size() != 1) {
      return Optional.empty();
    }
    MaterializedJoinView join = new MaterializedJoinView(worklist, clause, fired.getFirst());
    MaterializedJoinView.Verdict verdict =
        join.decide(
            seeds,
            sample ->
                samples.putIfAbsent(
                    sample.head().relation(),
                    Definition.of(Merge.SET, List.of(sample)).cached(join.sources())));
    decided &= verdict != MaterializedJoinView.Verdict.WAIT;
    return Optional.of(join).filter(_ -> verdict == MaterializedJoinView.Verdict.KEEP);
  }
}
