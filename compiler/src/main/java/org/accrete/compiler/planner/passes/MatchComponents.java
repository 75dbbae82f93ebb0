package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.CanonicalForm;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.logical.SeededKeys;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;

/**
 * Gives {@link LabelPropagation} over symmetric links to the connected-components operator.
 * Propagation joins every link at least once, takes as many hops as the graph is wide, and on a
 * path with rising labels is quadratic. docs/internals/optimiser.md says which programs qualify.
 */
final class MatchComponents implements Pass {

  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    Rewriter rewriter =
        new Rewriter(new SymmetryProof(program), statistics, program.newNames(), new ArrayList<>());
    for (LogicalProgram.Stratum stratum : program.strata()) {
      if (stratum.isRecursive()) {
        LabelPropagation.of(stratum, statistics)
            .or(() -> rewriter.withSeededKeys(stratum))
            .ifPresent(
                propagation -> rewriter.match(stratum.definitions().getFirst(), propagation));
      }
    }
    return program.with(rewriter.changed());
  }

  private record Rewriter(
      SymmetryProof proof,
      ProgramStatistics statistics,
      RelationNames names,
      List<Definition> changed) {
    /**
     * Each value of such a key gets a copy of the links, so its labels must start nearly
     * everywhere.
     */
    Optional<LabelPropagation> withSeededKeys(LogicalProgram.Stratum stratum) {
      Definition labels = stratum.definitions().getFirst();
      SeededKeys seeded =
          Optional.of(stratum)
              .filter(_ -> stratum.isPlain() && labels.merge() != Merge.SET)
              .flatMap(_ -> SeededKeys.of(stratum, names.next("keys of %s", labels.name())))
              .orElse(null);
      if (seeded == null) {
        return Optional.empty();
      }
      statistics.update(proof.program().with(List.of(seeded.keys())));
      double seeds = statistics.seeds(stratum);
      return LabelPropagation.of(new LogicalProgram.Stratum(List.of(seeded.relation())), statistics)
          .filter(propagation ->
              proof.holds(propagation.links())
                  && propagation.links().stream()
                      .allMatch(link -> seeds * Heuristics.SELECTIVE_RATIO >= vertices(link)))
          .map(propagation -> {
            changed.add(seeded.keys());
            return propagation;
          });
    }

    /** Those that the link leaves, counted once for each value of the further keys. */
    private double vertices(Clause link) {
      List<Register> row = link.head().variables();
      return statistics.estimate(link.body()).distinct(row.subList(0, row.size() - 1));
    }

    void match(Definition labels, LabelPropagation propagation) {
      List<Clause> links = throughFilters(propagation.links());
      List<Clause> seeds = throughFilters(propagation.seeds());
      if (links.isEmpty() || seeds.isEmpty()) {
        return;
      }
      boolean symmetric = proof.holds(propagation.links());
      boolean ownIds = areOwnIds(seeds, links);
      boolean absorbs = !ownIds && !propagation.passesLabelsUnchanged();
      if (absorbs && (propagation.absorbed().size() > 1 || propagation.hasFurtherKeys())) {
        return;
      }
      if (symmetric || mayBeStoredBothWays(links)) {
        Definition ordered = inOrder(labels, propagation.order());
        changed.add(
            ordered.by(
                new Definition.Components(
                    defineLinks(labels, links),
                    ownIds
                        ? Optional.empty()
                        : Optional.of(define("seeds of %s", labels, propagation.seeds())),
                    symmetric,
                    absorbs,
                    fewestSeeds(links))));
      } else if (!propagation.hasFurtherKeys() && propagation.passesLabelsUnchanged()) {
        VertexFilters.of(links)
            .filter(filters -> proof.holds(filters.open()))
            .or(() ->
                VertexFilters.of(propagation.links())
                    .filter(filters -> proof.holds(filters.open())))
            .ifPresent(filters -> matchBetweenFilters(labels, filters, propagation.seeds()));
      }
    }

    /**
     * Links then keep the order in which they were loaded, in which neighbours are quick to unite.
     */
    private List<Clause> throughFilters(List<Clause> clauses) {
      return proof.inlineAll(
          clauses,
          relation ->
              relation.isPlainSet()
                  && relation.clauses().stream().allMatch(Clause::isFilter)
                  && !statistics.mayFail(relation));
    }

    /** Whether each vertex of a symmetric link is its own seed, and there are no others. */
    private static boolean areOwnIds(List<Clause> seeds, List<Clause> links) {
      Set<String> given = CanonicalForm.of(seeds);
      Set<String> sources =
          CanonicalForm.of(
              links.stream().map(link -> seedFrom(SymmetryProof.mirrored(link))).toList());
      Set<String> targets = CanonicalForm.of(links.stream().map(Rewriter::seedFrom).toList());
      return Lists.concat(sources, targets).containsAll(given)
          && (given.containsAll(sources) || given.containsAll(targets));
    }

    private static Clause seedFrom(Clause link) {
      List<Register> row = new ArrayList<>(link.head().variables());
      row.set(row.size() - 2, row.getLast());
      return link.deriving("", List.copyOf(row));
    }

    /**
     * No rule can show that, but the operator can find out, if both ends seem to have the same
     * values.
     */
    private boolean mayBeStoredBothWays(List<Clause> links) {
      Atom atom = links.size() == 1 ? links.getFirst().projected().orElse(null) : null;
      if (atom == null) {
        return false;
      }
      List<Integer> columns = atom.columnsOf(links.getFirst().head().variables());
      return statistics
          .input(atom.relation())
          .filter(
              input -> input.isShared() && input.rows() > statistics.thresholds().propagatedEdges())
          .filter(input -> input.haveSameSketch(columns.get(columns.size() - 2), columns.getLast()))
          .isPresent();
    }

    /**
     * The relation with its vertex as its last key column. If that is new, the old one copies it.
     */
    private Definition inOrder(Definition labels, List<Integer> order) {
      if (order.equals(Lists.upTo(order.size()))) {
        return labels;
      }
      String name = names.next("components for %s", labels.name());
      Clause copy = Clause.copying(labels.name(), name, Lists.pick(labels.types(), order));
      List<Register> row =
          Lists.pick(copy.head().variables(), Lists.positions(order, Lists.upTo(order.size())));
      changed.add(
          Definition.of(Merge.SET, List.of(copy.deriving(labels.name(), row))).as(labels.form()));
      UnaryOperator<Goal> reordering =
          goal ->
              goal instanceof Goal.Match(Atom atom) && atom.relation().equals(labels.name())
                  ? new Goal.Match(Atom.of(name, atom.at(order)))
                  : goal;
      return Definition.of(
          labels.merge(),
          labels.clauses().stream()
              .map(clause ->
                  clause.with(
                      Atom.of(name, clause.head().at(order)),
                      clause.body().stream().map(reordering).toList()))
              .toList());
    }

    /**
     * Labels take one step in, spread among the vertices that pass both filters, and one step out.
     */
    private void matchBetweenFilters(
        Definition labels, VertexFilters filters, List<Clause> seedClauses) {
      Type type = labels.types().getLast();
      String seeds = define("seeds of %s", labels, seedClauses);
      List<Clause> entering =
          Lists.plus(filters.firstHop("", seeds, type), Clause.copying("", seeds, labels.types()));
      String entered = define("first labels of %s", labels, entering);
      Definition.Components operator =
          new Definition.Components(
              defineLinks(labels, filters.inner()),
              Optional.of(entered),
              true,
              false,
              fewestSeeds(filters.links()));
      if (filters.exit().isEmpty()) {
        changed.add(labels.by(operator));
        return;
      }
      String inner = names.next("components for %s", labels.name());
      List<Clause> propagating =
          new ArrayList<>(List.of(Clause.copying(inner, entered, labels.types())));
      for (Clause link : filters.inner()) {
        Register label = link.variables().named("label", type);
        propagating.add(
            link.with(
                Atom.of(inner, link.head().at(1), label),
                Lists.plus(link.body(), Goal.match(inner, link.head().at(0), label))));
      }
      changed.add(Definition.of(labels.merge(), propagating).by(operator));
      changed.add(
          labels.with(
              Lists.plus(
                  filters.lastHop(labels.name(), inner, type),
                  Clause.copying(labels.name(), inner, labels.types()))));
    }

    /** Links that must be derived are derived one way, and left beside the rows they came from. */
    private String defineLinks(Definition labels, List<Clause> symmetric) {
      if (symmetric.stream().allMatch(clause -> clause.projected().isPresent())) {
        return define("links of %s", labels, symmetric);
      }
      String rising = names.next("links of %s one way", labels.name());
      List<Clause> oneWay = new ArrayList<>();
      for (Clause clause : symmetric) {
        List<Register> row = clause.head().variables();
        Expression rises =
            Expressions.numeric(
                ScalarOperator.LESS_OR_EQUAL, row.get(row.size() - 2), row.getLast());
        oneWay.add(
            clause.with(Atom.of(rising, row), Lists.plus(clause.body(), new Goal.Test(rises))));
      }
      Definition half = Definition.of(Merge.SET, oneWay);
      changed.add(
          half.as(
              new Definition.Keyed(
                  new Seal.Temporary(), 0, new Route.Anywhere(), Optional.empty())));
      Clause forth = Clause.copying("", rising, half.types());
      return define("links of %s", labels, List.of(forth, SymmetryProof.mirrored(forth)));
    }

    private String define(String label, Definition labels, List<Clause> clauses) {
      String name = names.next(label, labels.name());
      changed.add(
          Definition.of(
              Merge.SET,
              clauses.stream().map(each -> each.deriving(name, each.head().variables())).toList()));
      return name;
    }

    private long fewestSeeds(List<Clause> links) {
      List<String> read = links.stream().flatMap(link -> link.relationsRead().stream()).toList();
      return (long) Math.ceil(statistics.largest(read) / Heuristics.LOOKUP_RATIO);
    }
  }
}
