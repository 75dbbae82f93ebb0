package org.accrete.language.planner.components;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.accrete.base.columns.Type;
import org.accrete.language.plan.Expression;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Seal;
import org.accrete.language.plan.Store.Merge;
import org.accrete.language.planner.clause.Atom;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Definition;
import org.accrete.language.planner.clause.Expressions;
import org.accrete.language.planner.clause.Goal;
import org.accrete.language.planner.clause.Lists;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.extent.Feed;
import org.accrete.language.planner.worklist.Worklist;
import org.accrete.language.program.Operator;

/**
 * Recognises the ways of asking for connected components, and reduces each to passing labels
 * unchanged over symmetric links, which {@link Components} plans.
 *
 * @param derivations all the clauses of a relation, if they are known
 */
public record Recognition(Worklist worklist, Function<String, Optional<List<Clause>>> derivations) {
  /** With this many links for each seed, the query is a lookup that should not touch the rest. */
  private static final int LINKS_PER_SEED = 4096;

  /** Defines the group, or needs what deciding must wait for. False if it is something else. */
  public boolean define(List<Definition> group) {
    Propagation propagation = Propagation.of(group).orElse(null);
    if (propagation == null) {
      return false;
    }
    Definition labels = group.getFirst();
    if (Symmetry.holds(propagation.links(), worklist, derivations)) {
      whenWorthwhile(labels, propagation, seeds -> label(labels, propagation, seeds));
      return true;
    }
    Optional<Gates> gates =
        Gates.of(propagation).filter(each -> Symmetry.holds(each.open(), worklist, derivations));
    if (gates.isPresent()) {
      whenWorthwhile(labels, propagation, seeds -> labelThrough(gates.get(), labels, seeds));
      return true;
    }
    Optional<Mirroring> mirroring = mirroring(propagation);
    mirroring.ifPresent(data ->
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
    return mirroring.isPresent();
  }

  /** Goes on once the seeds are known, unless they are so few that propagating them is best. */
  private void whenWorthwhile(Definition labels, Propagation propagation, Consumer<Extent> next) {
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

  private Optional<Mirroring> mirroring(Propagation propagation) {
    return Optional.of(propagation.links())
        .filter(Recognition::onlySelect)
        .flatMap(links -> worklist.need(defineLinks(links)))
        .filter(links -> links.rows() > worklist.situation().thresholds().propagatedEdges())
        .map(links -> new Mirroring(worklist, links))
        .filter(Mirroring::isPossible);
  }

  private void label(Definition labels, Propagation propagation, Extent seeds) {
    Extent links = worklist.need(defineLinks(propagation.links())).orElse(null);
    if (links == null) {
      return;
    }
    Components components = new Components(worklist);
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
  private void labelAbsorbing(Definition labels, Extent links, String seeds) {
    Definition own = part(labels, "own");
    new Components(worklist).define(own, links.name(), Optional.empty());
    Clause seed = Clause.copying(labels.name(), seeds, labels.types());
    Register label = seed.head().at(1);
    Register bestId = seed.variables().fresh(label.type());
    Register better = seed.variables().fresh(label.type());
    Goal member = Goal.match(own.name(), seed.head().at(0), bestId);
    Operator operator = labels.merge() == Merge.MIN ? Operator.MIN : Operator.MAX;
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

  private void labelThrough(Gates gates, Definition labels, Extent seeds) {
    Type type = labels.types().getLast();
    String entered = labels.name() + ".entered";
    List<Clause> first =
        Lists.plus(
            gates.firstHop(entered, seeds.name(), type),
            Clause.copying(entered, seeds.name(), labels.types()));
    worklist.define(Definition.of(Merge.SET, first));
    String links = defineLinks(gates.inner());
    Definition inner = gates.exit().isEmpty() ? labels : part(labels, "inner");
    new Components(worklist).define(inner, links, Optional.of(entered));
    if (!gates.exit().isEmpty()) {
      worklist.define(
          labels.with(
              Lists.plus(gates.lastHop(labels.name(), inner.name(), type), copy(inner, labels))));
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
          new Goal.Test(Expressions.numeric(Operator.LESS_OR_EQUAL, head.at(0), head.at(1)));
      oneWay.add(clause.with(Atom.of(rising, head.variables()), Lists.plus(clause.body(), rises)));
    }
    Definition half = Definition.of(Merge.SET, oneWay);
    worklist.define(
        half.as(
            new Definition.Keyed(new Seal.Working(), 0, new Route.Anywhere(), Optional.empty())));
    Clause forth = Clause.copying(links, rising, half.types());
    Clause back = forth.deriving(links, forth.head().variables().reversed());
    return worklist.define(Definition.of(Merge.SET, List.of(forth, back)));
  }

  private static boolean onlySelect(List<Clause> clauses) {
    return clauses.stream().allMatch(clause -> clause.projected().isPresent());
  }

  /** Whether each vertex of a link is its own seed, and there are no others. */
  private static boolean areOwnIds(Extent seeds, Extent links) {
    List<Feed> starts = links.feeds().stream().map(feed -> feed.select(List.of(0, 0))).toList();
    List<Feed> ends = links.feeds().stream().map(feed -> feed.select(List.of(1, 1))).toList();
    return !seeds.feeds().isEmpty()
        && Lists.concat(starts, ends).containsAll(seeds.feeds())
        && (seeds.feeds().containsAll(starts) || seeds.feeds().containsAll(ends));
  }

  /** The seeds, with only the best for each vertex if they have many. */
  private String merged(Extent seeds, Definition labels) {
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
