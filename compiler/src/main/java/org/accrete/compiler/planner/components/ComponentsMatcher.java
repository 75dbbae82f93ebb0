package org.accrete.compiler.planner.components;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;

/**
 * Recognises the ways of asking for connected components, and reduces each to passing labels
 * unchanged over symmetric links, which {@link ComponentsPlanner} plans.
 *
 * @param derivations all the clauses of a relation, if they are known
 */
public record ComponentsMatcher(
    Worklist worklist, Function<String, Optional<List<Clause>>> derivations) {
  /** With this many links for each seed, the query is a lookup that should not touch the rest. */
  private static final int LINKS_PER_SEED = 4096;

  /** Defines the group, or needs what deciding must wait for. False if it is something else. */
  public boolean define(List<Definition> group) {
    LabelPropagation propagation = LabelPropagation.of(group).orElse(null);
    if (propagation == null) {
      return false;
    }
    Definition labels = group.getFirst();
    if (SymmetryProof.holds(propagation.links(), worklist, derivations)) {
      whenWorthwhile(labels, propagation, seeds -> label(labels, propagation, seeds));
      return true;
    }
    Optional<VertexFilters> filters =
        VertexFilters.of(propagation)
            .filter(each -> SymmetryProof.holds(each.open(), worklist, derivations));
    if (filters.isPresent()) {
      whenWorthwhile(labels, propagation, seeds -> labelThrough(filters.get(), labels, seeds));
      return true;
    }
    Optional<StoredSymmetryCheck> check = check(propagation);
    check.ifPresent(data ->
        whenWorthwhile(
            labels,
            propagation,
            seeds ->
                data.holds()
                    .ifPresent(holds -> {
                      if (holds) {
                        label(labels, propagation, seeds);
                      } else {
                        worklist.define(labels);
                      }
                    })));
    return check.isPresent();
  }

  /** Goes on once the seeds are known, unless they are so few that propagating them is best. */
  private void whenWorthwhile(
      Definition labels, LabelPropagation propagation, Consumer<RelationStats> next) {
    List<String> read =
        propagation.links().stream().flatMap(each -> each.relationsRead().stream()).toList();
    worklist
        .need(worklist.define(Definition.of(Merge.SET, propagation.seeds())))
        .ifPresent(seeds -> {
          if (seeds.rows() * LINKS_PER_SEED < worklist.largest(read)) {
            worklist.define(labels);
          } else {
            next.accept(seeds);
          }
        });
  }

  private Optional<StoredSymmetryCheck> check(LabelPropagation propagation) {
    return Optional.of(propagation.links())
        .filter(ComponentsMatcher::onlySelect)
        .flatMap(links -> worklist.need(defineLinks(links)))
        .filter(links -> links.rows() > worklist.context().thresholds().propagatedEdges())
        .map(links -> new StoredSymmetryCheck(worklist, links))
        .filter(StoredSymmetryCheck::isPossible);
  }

  private void label(Definition labels, LabelPropagation propagation, RelationStats seeds) {
    RelationStats links = worklist.need(defineLinks(propagation.links())).orElse(null);
    if (links == null) {
      return;
    }
    ComponentsPlanner components = new ComponentsPlanner(worklist);
    if (areOwnIds(seeds, links)) {
      components.define(labels, links.name(), Optional.empty());
    } else if (propagation.passesLabelsUnchanged()) {
      components.define(labels, links.name(), Optional.of(merged(seeds, labels)));
    } else if (propagation.absorbed().size() == 1) {
      labelAbsorbing(labels, links, merged(seeds, labels));
    } else {
      worklist.define(labels);
    }
  }

  /** A component that has a seed at all takes the best of its seeds and its vertices' ids. */
  private void labelAbsorbing(Definition labels, RelationStats links, String seeds) {
    Definition own = part(labels, "own");
    new ComponentsPlanner(worklist).define(own, links.name(), Optional.empty());
    Clause seed = Clause.copying(labels.name(), seeds, labels.types());
    Register label = seed.head().at(1);
    Register bestId = seed.variables().fresh(label.type());
    Register better = seed.variables().fresh(label.type());
    Goal member = Goal.match(own.name(), seed.head().at(0), bestId);
    ScalarOperator operator = labels.merge() == Merge.MIN ? ScalarOperator.MIN : ScalarOperator.MAX;
    Goal choose =
        new Goal.Define(
            better, new Expression.Apply(operator, List.of(label, bestId), label.type()));
    Clause offer =
        seed.with(
            Atom.of(labels.name() + ".offered", bestId, better),
            Lists.concat(seed.body(), List.of(member, choose)));
    String offered = worklist.define(Definition.of(labels.merge(), List.of(offer)));
    Clause take = seed.with(seed.head(), List.of(member, Goal.match(offered, bestId, label)));
    worklist.define(labels.with(List.of(seed, take)));
  }

  private void labelThrough(VertexFilters filters, Definition labels, RelationStats seeds) {
    Type type = labels.types().getLast();
    String entered = labels.name() + ".entered";
    List<Clause> first =
        Lists.plus(
            filters.firstHop(entered, seeds.name(), type),
            Clause.copying(entered, seeds.name(), labels.types()));
    worklist.define(Definition.of(Merge.SET, first));
    String links = defineLinks(filters.inner());
    Definition inner = filters.exit().isEmpty() ? labels : part(labels, "inner");
    new ComponentsPlanner(worklist).define(inner, links, Optional.of(entered));
    if (!filters.exit().isEmpty()) {
      worklist.define(
          labels.with(
              Lists.plus(filters.lastHop(labels.name(), inner.name(), type), copy(inner, labels))));
    }
  }

  /** Links that must be derived are derived one way, and left beside the rows they came from. */
  private String defineLinks(List<Clause> symmetric) {
    if (onlySelect(symmetric)) {
      return worklist.define(Definition.of(Merge.SET, symmetric));
    }
    String links = symmetric.getFirst().head().relation();
    String rising = links + ".rising";
    List<Clause> oneWay = new ArrayList<>();
    for (Clause clause : symmetric) {
      Atom head = clause.head();
      Goal rises =
          new Goal.Test(Expressions.numeric(ScalarOperator.LESS_OR_EQUAL, head.at(0), head.at(1)));
      oneWay.add(clause.with(Atom.of(rising, head.variables()), Lists.plus(clause.body(), rises)));
    }
    Definition half = Definition.of(Merge.SET, oneWay);
    worklist.define(
        half.as(
            new Definition.Keyed(new Seal.Temporary(), 0, new Route.Anywhere(), Optional.empty())));
    Clause forth = Clause.copying(links, rising, half.types());
    Clause back = forth.deriving(links, forth.head().variables().reversed());
    return worklist.define(Definition.of(Merge.SET, List.of(forth, back)));
  }

  private static boolean onlySelect(List<Clause> clauses) {
    return clauses.stream().allMatch(clause -> clause.projected().isPresent());
  }

  /** Whether each vertex of a link is its own seed, and there are no others. */
  private static boolean areOwnIds(RelationStats seeds, RelationStats links) {
    List<RelationSource> starts =
        links.rowSources().stream().map(source -> source.select(List.of(0, 0))).toList();
    List<RelationSource> ends =
        links.rowSources().stream().map(source -> source.select(List.of(1, 1))).toList();
    return !seeds.rowSources().isEmpty()
        && Lists.concat(starts, ends).containsAll(seeds.rowSources())
        && (seeds.rowSources().containsAll(starts) || seeds.rowSources().containsAll(ends));
  }

  /** The seeds, with only the best for each vertex if they have many. */
  private String merged(RelationStats seeds, Definition labels) {
    Clause copy = Clause.copying(seeds.name() + ".best", seeds.name(), labels.types());
    return seeds.rows() > 2 * seeds.distinct(List.of(0))
        ? worklist.define(Definition.of(labels.merge(), List.of(copy)))
        : seeds.name();
  }

  private static Definition part(Definition labels, String purpose) {
    return new Definition(
        labels.name() + "." + purpose,
        labels.types(),
        labels.merge(),
        new Definition.Free(),
        List.of());
  }

  private static Clause copy(Definition from, Definition to) {
    return Clause.copying(to.name(), from.name(), to.types());
  }
}
