package org.accrete.language.planner.rewrite;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.language.plan.Store.Merge;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Definition;
import org.accrete.language.planner.clause.Goal;
import org.accrete.language.planner.clause.Lists;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.worklist.Simplifier;
import org.accrete.language.planner.worklist.Worklist;

/** Gives a recursion a {@link JoinIndex}, or {@link KeptCounts}, wherever one pays. */
public final class KeptJoins {
  private final Worklist worklist;
  private final List<String> growing;
  private final long seeds;
  private final Map<String, Definition> samples = new LinkedHashMap<>();
  private boolean decided = true;

  private KeptJoins(List<Definition> group, Worklist worklist) {
    this.worklist = worklist;
    growing = group.stream().map(Definition::name).toList();
    seeds =
        group.stream()
            .flatMap(definition -> definition.clauses().stream())
            .filter(clause -> clause.matches(growing).isEmpty())
            .flatMap(clause -> clause.relationsRead().stream())
            .flatMap(name -> worklist.known(name).stream())
            .mapToLong(Extent::rows)
            .sum();
  }

  /** Defines the group with what pays, or needs what will tell if it does. */
  public static void define(List<Definition> group, Worklist worklist) {
    KeptJoins joins = new KeptJoins(group, worklist);
    List<Definition> rewritten = group.stream().map(joins::rewrite).toList();
    if (joins.decided) {
      Bypass.define(Lists.concat(rewritten, joins.samples.values()), worklist);
      worklist.needAll(joins.samples.keySet());
    }
  }

  private Definition rewrite(Definition definition) {
    List<JoinIndex> kept = new ArrayList<>();
    List<Clause> others = new ArrayList<>();
    for (Clause clause : definition.clauses()) {
      worthKeeping(clause).ifPresentOrElse(kept::add, () -> others.add(clause));
    }
    Optional<Definition> counted =
        definition.merge() == Merge.COUNT
                && !kept.isEmpty()
                && others.stream().allMatch(each -> worklist.copiesNothing(each, growing))
            ? KeptCounts.define(definition, kept, worklist)
            : Optional.empty();
    return counted.orElseGet(
        () -> definition.with(Lists.concat(others, kept.stream().map(JoinIndex::define).toList())));
  }

  private Optional<JoinIndex> worthKeeping(Clause written) {
    Clause clause = Simplifier.withoutUnusedColumns(Simplifier.unify(written));
    List<Goal.Match> fired = clause.matches(growing);
    if (fired.size() != 1) {
      return Optional.empty();
    }
    JoinIndex join = new JoinIndex(worklist, clause, fired.getFirst());
    JoinIndex.Verdict verdict =
        join.decide(
            seeds,
            sample ->
                samples.putIfAbsent(
                    sample.head().relation(),
                    Definition.of(Merge.SET, List.of(sample)).kept(join.sources())));
    decided &= verdict != JoinIndex.Verdict.WAIT;
    return Optional.of(join).filter(_ -> verdict == JoinIndex.Verdict.KEEP);
  }
}
