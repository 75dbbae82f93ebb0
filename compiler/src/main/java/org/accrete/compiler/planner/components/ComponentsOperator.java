package org.accrete.compiler.planner.components;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;

/**
 * Derives a relation that the optimiser has marked as {@link Definition.Components}. It settles
 * what had to wait for real sizes, and either falls back on the relation's clauses or hands the
 * problem to {@link ComponentsPlanner}.
 */
public record ComponentsOperator(
    Worklist worklist, Definition labels, Definition.Components operator) {
  /** Defines the labels, or needs what deciding must wait for. */
  public void define() {
    Optional<RelationStats> seeds = operator.seeds().flatMap(worklist::need);
    if (operator.seeds().isPresent() && seeds.isEmpty()) {
      return;
    }
    Optional<Boolean> applies =
        seeds.filter(each -> each.rows() < operator.fewestSeeds()).isPresent()
            ? Optional.of(false)
            : linksAreSymmetric();
    if (applies.isEmpty()) {
      return;
    } else if (!applies.get()) {
      worklist.define(labels.by(new Definition.Fixpoint()));
    } else if (operator.absorbsIds()) {
      defineAbsorbing(bestOf(seeds.orElseThrow()));
    } else {
      new ComponentsPlanner(worklist)
          .define(labels.by(new Definition.Fixpoint()), operator.links(), seeds.map(this::bestOf));
    }
  }

  private Optional<Boolean> linksAreSymmetric() {
    return operator.provenSymmetric()
        ? Optional.of(true)
        : worklist
            .need(operator.links())
            .flatMap(links -> new StoredSymmetryCheck(worklist, links).holds());
  }

  /** A component that has a seed at all takes the best of its seeds and its vertices' ids. */
  private void defineAbsorbing(String seeds) {
    Definition own =
        new Definition(
            labels.name() + " by ids",
            labels.types(),
            labels.merge(),
            new Definition.Free(),
            List.of());
    new ComponentsPlanner(worklist).define(own, operator.links(), Optional.empty());
    Clause seed = Clause.copying(labels.name(), seeds, labels.types());
    Register label = seed.head().at(1);
    Register bestId = seed.variables().fresh(label.type());
    Register better = seed.variables().fresh(label.type());
    Goal member = Goal.match(own.name(), seed.head().at(0), bestId);
    ScalarOperator choice = labels.merge() == Merge.MIN ? ScalarOperator.MIN : ScalarOperator.MAX;
    Goal choose =
        new Goal.Define(better, new Expression.Apply(choice, List.of(label, bestId), label.type()));
    Clause offer =
        seed.with(
            Atom.of(labels.name() + " by component", bestId, better),
            Lists.concat(seed.body(), List.of(member, choose)));
    String offered = worklist.define(Definition.of(labels.merge(), List.of(offer)));
    Clause take = seed.with(seed.head(), List.of(member, Goal.match(offered, bestId, label)));
    worklist.define(labels.by(new Definition.Fixpoint()).with(List.of(seed, take)));
  }

  /** The seeds, with only the best for each vertex if they have many. */
  private String bestOf(RelationStats seeds) {
    Clause copy = Clause.copying("best seeds of " + labels.name(), seeds.name(), labels.types());
    return seeds.rows() > 2 * seeds.distinct(labels.keyColumns())
        ? worklist.define(Definition.of(labels.merge(), List.of(copy)))
        : seeds.name();
  }
}
