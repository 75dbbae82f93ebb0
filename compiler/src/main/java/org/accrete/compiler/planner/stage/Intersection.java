package org.accrete.compiler.planner.stage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.IndexCatalogue;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Step;

/**
 * One step of a worst-case optimal join (Generic Join). Where a join is cyclic, several atoms each
 * list the values that one variable may have: {@code link(a, c)} and {@code link(b, c)}, once
 * {@code a} and {@code b} are known. Each row counts its lists, takes candidates from the shortest,
 * and looks those up in the others. A pairwise join would take them from the same atom for every
 * row, and so be quadratic in a hub's links.
 */
final class Intersection {
  /** Lists are skewed if a typical row's is this many times the mean length. */
  private static final long SKEW = 4;

  private final Register variable;
  private final List<ValueList> lists;
  private final List<Goal> tooLongToJoin;
  private final IndexCatalogue indexes;

  /** The values in an atom's column, for the key that is already bound. */
  private record ValueList(Goal.Match match, RelationStats stats, List<Integer> key, int column) {
    List<Register> keyVariables() {
      return match.atom().at(key);
    }

    List<Integer> columns() {
      return Lists.plus(key, column).stream().sorted().toList();
    }

    double meanLength() {
      return stats.distinct(columns()) / stats.distinct(key);
    }

    /**
     * Whether joining so many rows with it could cost more than indexing it for an intersection.
     */
    boolean isTooLongFor(double rows, IndexCatalogue indexes) {
      double typical = stats.typicalGroupSize(key);
      return typical * stats.distinct(key)
              >= indexes.thresholds().requiredRatio(SKEW) * stats.rows()
          && rows * typical >= (double) Math.max(stats.rows(), indexes.largeRows());
    }
  }

  /** Lists can stand in for each other only if their keys have the same types. */
  private record Kind(Register variable, List<Type> keyTypes) {}

  private Intersection(
      Register variable, List<ValueList> lists, double rows, IndexCatalogue indexes) {
    this.variable = variable;
    this.lists = lists;
    this.indexes = indexes;
    tooLongToJoin =
        lists.stream()
            .filter(list -> list.isTooLongFor(rows, indexes))
            .<Goal>map(ValueList::match)
            .toList();
  }

  /** Those that could come next, and in which some list is too skewed for a pairwise join. */
  static List<Intersection> worthwhile(
      PartialPlan partial, Map<String, RelationStats> relations, IndexCatalogue indexes) {
    Map<Kind, List<ValueList>> byKind = new LinkedHashMap<>();
    for (Goal.Match match : Lists.ofKind(Goal.Match.class, partial.remaining())) {
      Atom atom = match.atom();
      RelationStats stats = relations.get(atom.relation());
      Atom bound = atom.only(partial::isBound);
      if (stats != null && !bound.columns().isEmpty() && !Lists.hasRepeats(atom.variables())) {
        for (int column : Lists.without(atom.columns(), bound.columns())) {
          byKind
              .computeIfAbsent(new Kind(atom.at(column), bound.types()), _ -> new ArrayList<>())
              .add(new ValueList(match, stats, bound.columns(), column));
        }
      }
    }
    double rows = partial.estimate().rows();
    return byKind.entrySet().stream()
        .filter(each -> each.getValue().size() > 1)
        .map(each -> new Intersection(each.getKey().variable(), each.getValue(), rows, indexes))
        .filter(each -> !each.tooLongToJoin.isEmpty())
        .toList();
  }

  /** The atoms that must not be joined pairwise now. */
  List<Goal> tooLongToJoin() {
    return tooLongToJoin;
  }

  /** The atoms that {@link #extend} leaves to be joined, since they bind other variables too. */
  List<Goal.Match> atomsWithMoreColumns() {
    return lists.stream()
        .filter(list -> !list.columns().equals(list.match().atom().columns()))
        .map(ValueList::match)
        .toList();
  }

  /** The plan with the variable bound to the values that are in every list. */
  PartialPlan extend(PartialPlan before, int partitions, ToDoubleFunction<Index> buildCost) {
    PartialPlan partial = before.copy();
    List<Index> byKey = lists.stream().map(this::indexByKey).toList();
    List<Index> byRow = lists.stream().map(this::indexByRow).toList();
    for (Index index : Lists.concat(byKey, byRow)) {
      if (!index.isBuilt() && !partial.indexes().contains(index)) {
        // No lookup needs an intersection, so even an index that is kept counts at its full price.
        double price =
            Math.max(
                buildCost.applyAsDouble(index),
                index.stats().rows() * AccessPathEnumerator.BUILD_COST);
        partial.updateEstimate(cost -> cost.addCost(price));
      }
      partial.use(index);
    }
    Register shortest = findShortest(partial, byKey, partitions);
    Register candidate = propose(partial, shortest, byKey);
    for (int offset = 1; offset < lists.size(); offset++) {
      Expression next = Expressions.numeric(ScalarOperator.ADD, shortest, offset);
      check(partial, listAt(partial, "other list", next), candidate, byRow);
    }
    lists.forEach(list -> partial.remaining().remove(list.match()));
    partial.remaining().addAll(atomsWithMoreColumns());
    return partial;
  }

  /** A hub's list stays whole, since it is counted often but seldom read. */
  private Index indexByKey(ValueList list) {
    return indexes.copiedOrHashed(list.stats(), list.columns(), list.key(), list.key());
  }

  private Index indexByRow(ValueList list) {
    return indexes.copiedOrHashed(
        list.stats(), list.columns(), list.columns(), Lists.plus(list.key(), list.column()));
  }

  /** A length and a position are packed into one number, so that the least has both. */
  private Register findShortest(PartialPlan partial, List<Index> byKey, int partitions) {
    List<Integer> nearestFirst = new ArrayList<>(Lists.upTo(lists.size()));
    nearestFirst.sort(
        Comparator.comparing(
            at -> !partial.location().equals(Optional.of(lists.get(at).keyVariables()))));
    List<Expression> packed = new ArrayList<>();
    for (int at : nearestFirst) {
      ValueList list = lists.get(at);
      Register length = partial.allocate("length " + at, Type.NUMBER);
      partial.routeTo(list.match().atom(), byKey.get(at), partitions);
      partial.add(
          new Step.Count(
              byKey.get(at).table().id(),
              partial.registersOf(list.keyVariables()),
              length.index()));
      partial.add(new Step.Filter(length));
      partial.updateEstimate(cost -> cost.addCostPerRow(CostEstimate.PROBE));
      Expression scaled = Expressions.numeric(ScalarOperator.MULTIPLY, length, lists.size());
      packed.add(Expressions.numeric(ScalarOperator.ADD, scaled, at));
    }
    return listAt(
        partial,
        "shortest list",
        packed.stream()
            .reduce((one, other) -> Expressions.numeric(ScalarOperator.MIN, one, other))
            .orElseThrow());
  }

  private Register listAt(PartialPlan partial, String name, Expression position) {
    Register list = partial.allocate(name, Type.NUMBER);
    partial.add(
        new Step.Compute(
            list.index(), Expressions.numeric(ScalarOperator.MODULO, position, lists.size())));
    return list;
  }

  private Register propose(PartialPlan partial, Register shortest, List<Index> byKey) {
    goToList(partial, shortest, List.of(), byKey);
    Register candidate =
        partial.allocate(partial.clause().variables().name(variable), variable.type());
    List<Step.Probe> probes = new ArrayList<>();
    for (ValueList list : lists) {
      Index index = byKey.get(probes.size());
      probes.add(
          new Step.Probe(
              index.table().id(),
              partial.registersOf(list.keyVariables()),
              index.translate(List.of(new Binding(list.column(), candidate.index())))));
      partial.updateEstimate(cost -> cost.reading(variable, list.stats(), list.column()));
    }
    partial.add(new Step.ProbeOneOf(shortest.index(), probes));
    double length = Collections.min(lists.stream().map(ValueList::meanLength).toList());
    partial.updateEstimate(cost -> cost.times(length).addCostPerRow(CostEstimate.PROBE));
    partial.bind(variable, candidate);
    return candidate;
  }

  private void check(PartialPlan partial, Register choice, Register candidate, List<Index> byRow) {
    goToList(partial, choice, List.of(candidate.index()), byRow);
    List<Step.Probe> probes = new ArrayList<>();
    for (ValueList list : lists) {
      List<Integer> row = partial.registersOf(list.match().atom().at(list.columns()));
      probes.add(new Step.Probe(byRow.get(probes.size()).table().id(), row, List.of()));
    }
    partial.add(new Step.ProbeOneOf(choice.index(), probes));
    partial.updateEstimate(
        cost -> cost.addCostPerRow(CostEstimate.PROBE).times(Heuristics.DEFAULT_SELECTIVITY));
  }

  /** Sends each row to the partition of its chosen list's key, followed by the given registers. */
  private void goToList(
      PartialPlan partial, Register choice, List<Integer> after, List<Index> targets) {
    if (targets.stream().allMatch(index -> index.table().route() instanceof Route.Everywhere)) {
      return;
    }
    List<Integer> key = new ArrayList<>();
    for (Register first : lists.getFirst().keyVariables()) {
      List<Register> options =
          lists.stream().map(list -> list.keyVariables().get(key.size())).toList();
      int chosen = partial.allocate("key", first.type()).index();
      partial.add(new Step.Select(choice.index(), partial.registersOf(options), chosen));
      key.add(chosen);
    }
    partial.exchange(new Route.Hashed(Lists.concat(key, after)), 1, null);
  }
}
