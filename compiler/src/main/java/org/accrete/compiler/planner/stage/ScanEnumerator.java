package org.accrete.compiler.planner.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.IndexCatalogue;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Table;

/**
 * The ways to start a clause by scanning one of its atoms: the relation itself, or an index of it.
 */
record ScanEnumerator(
    Clause clause,
    Goal.Match match,
    RelationStats stats,
    IndexCatalogue indexes,
    ToDoubleFunction<Index> buildCosts,
    Function<Goal, Optional<Double>> selectivity) {
  List<PartialPlan> all() {
    Atom atom = match.atom();
    List<PartialPlan> partials = new ArrayList<>();
    for (Index index : indexes.available(stats)) {
      if (index.columns().containsAll(atom.columns())
          && !(index.table().route() instanceof Route.Everywhere)) {
        partials.add(scan(index, 0));
      }
    }
    PartialPlan direct = new PartialPlan(clause, start(atom, (double) stats.rows()), selectivity);
    direct.startFrom(match, Optional.empty(), (stage, bindings) -> stage.scan(stats, bindings));
    partials.add(direct);
    if (stats.isShared()
        && stats.distinct(atom.columns()) * AccessPathEnumerator.MANY_REPEATS < stats.rows()) {
      Index projection =
          IndexCatalogue.hashed(stats, atom.columns(), atom.columns(), atom.columns());
      // Several workers each send every distinct row.
      double sending =
          projection.rows() * AccessPathEnumerator.MANY_REPEATS * AccessPathEnumerator.BUILD_COST;
      partials.add(
          scan(
              projection,
              buildCosts.applyAsDouble(projection) + (clause.joins() == 1 ? sending : 0)));
    }
    if (stats.rows() > indexes.largeRows()) {
      for (Index grouped : GroupLocalJoin.forSelfJoin(clause, match, stats, indexes.largeRows())) {
        partials.add(scan(grouped, buildCosts.applyAsDouble(grouped)));
      }
    }
    return partials;
  }

  private PartialPlan scan(Index index, double buildCost) {
    Table table = index.table();
    boolean keysOnly =
        index.key().containsAll(match.atom().columns())
            && table.key().size() < table.types().size();
    double rows = keysOnly && !index.key().contains(-1) ? index.keys() : index.rows();
    PartialPlan partial =
        new PartialPlan(clause, start(match.atom(), rows).addCost(buildCost), selectivity);
    partial.use(index);
    if (!keysOnly && match.atom().columns().containsAll(index.key())) {
      partial.comeInRunsOf(match.atom().at(index.key()));
    }
    partial.startFrom(
        match,
        table.route() instanceof Route.Hashed(List<Integer> key)
            ? Optional.of(index.inRelation(key))
            : Optional.empty(),
        (_, bindings) -> List.of(new Source.Scan(table.id(), keysOnly, index.translate(bindings))));
    return partial;
  }

  private CostEstimate start(Atom atom, double rows) {
    CostEstimate cost = CostEstimate.of(rows);
    for (int column : atom.columns()) {
      cost = cost.reading(atom.at(column), stats, column);
    }
    return cost;
  }
}
