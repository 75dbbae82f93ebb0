package org.accrete.compiler.planner.stage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.compiler.planner.analysis.Cardinality;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.core.query.Cancellation;

/**
 * Orders the goals of one clause of a {@link FusedPlan}. Derived relations are small, or the plan
 * will be given up, and any of their indexes is free. A large stored relation is never scanned. So
 * there is no need to search: the goal that is expected to give the fewest rows is always next.
 */
public final class FusedJoinOrder {
  /** No derived relation is taken to give a row more matches than this. */
  private static final double MOST_DERIVED_MATCHES = Heuristics.RECURSION_GROWTH;

  /** What waiting for another node adds, so that tests in memory come first. */
  private static final double FETCH = 1;

  private static final double LACKS_INDEX = Float.MAX_VALUE;
  private static final double NEEDS_SCAN = Double.MAX_VALUE;

  private final FusedStores stores;
  private final ProgramStatistics statistics;
  private final PartialPlan partial;

  /**
   * The variables that no atom decides. Such a key, as -1 for none, may have any number of rows.
   */
  private final List<Register> constants;

  public FusedJoinOrder(Clause clause, FusedStores stores, ProgramStatistics statistics) {
    this.stores = stores;
    this.statistics = statistics;
    partial = new PartialPlan(clause, CostEstimate.of(1));
    constants =
        Goal.boundBy(
            Goal.evaluable(clause.body().stream().filter(goal -> !goal.needsOrdering()).toList()));
  }

  /** Adds the pipeline of a clause that runs once, unless it must begin with a large scan. */
  public boolean addOnce(StageBuilder stage) {
    partial.startFromNothing();
    if (next().filter(goal -> cost(goal) == NEEDS_SCAN).isPresent()) {
      return false;
    }
    finish(stage);
    return true;
  }

  /** Adds the pipeline that starts from each new fact of a growing atom. */
  public void addFiredBy(Goal.Match match, StageBuilder stage) {
    int store = stores.storeOf(match.atom().relation());
    partial.startFrom(
        match, Optional.empty(), (_, bindings) -> List.of(new Source.Fired(store, bindings)));
    finish(stage);
  }

  private void finish(StageBuilder stage) {
    for (Optional<Goal> goal = next(); goal.isPresent(); goal = next()) {
      Cancellation.check();
      take(goal.get());
    }
    int store = stores.storeOf(partial.clause().head().relation());
    partial.finish(stage, row -> new Step.Emit(store, row));
  }

  private Optional<Goal> next() {
    return partial.remaining().stream()
        .filter(goal -> goal.needsOrdering() && partial.isReady(goal))
        .min(Comparator.comparingDouble(this::cost));
  }

  private double cost(Goal goal) {
    if (goal instanceof Goal.Range) {
      return Heuristics.DEFAULT_RANGE_LENGTH;
    }
    Atom atom = goal.tableAtom().orElseThrow();
    List<Integer> bound = bound(atom);
    Optional<RelationStats> stored = stores.probed(atom);
    if (stored.isPresent()) {
      return indexFor(stored.get(), atom)
          .map(index -> FETCH + matches(index, atom))
          .orElse(bound.isEmpty() ? NEEDS_SCAN : LACKS_INDEX * (isConstant(atom, bound) ? 2 : 1));
    } else if (stores.isLacking(atom.relation())) {
      return LACKS_INDEX;
    } else if (bound.equals(atom.columns())) {
      return Heuristics.DEFAULT_SELECTIVITY;
    }
    Cardinality size = statistics.cardinality(atom.relation());
    boolean isBlindProduct =
        bound.isEmpty() && partial.joinsDone() > 0 && statistics.input(atom.relation()).isEmpty();
    return isBlindProduct
        ? MOST_DERIVED_MATCHES
        : Math.min(MOST_DERIVED_MATCHES - 1, size.rows() / size.distinct(bound));
  }

  /**
   * The index by which the atom's rows are best found. If that lacks some of their columns, it
   * leads to the key of another that has them all, as a secondary index does. Of two with one key,
   * every atom takes the wider, so that a key's rows are fetched only once.
   */
  private Optional<Index> indexFor(RelationStats stats, Atom atom) {
    List<Integer> bound = bound(atom);
    List<Index> keyed = stores.keyedWithin(stats, bound);
    List<Index> covering = keyed.stream().filter(index -> covers(index, atom)).toList();
    Stream<Index> secondary =
        keyed.stream()
            .filter(index ->
                stores
                    .keyedWithin(stats, Lists.concat(bound, shared(atom, index).columns()))
                    .stream()
                    .anyMatch(primary -> covers(primary, atom)));
    return (covering.isEmpty() ? secondary : covering.stream())
        .min(
            Comparator.comparingDouble((Index index) -> matches(index, atom))
                .thenComparing(index -> !index.isBuilt())
                .thenComparingInt(index -> -index.columns().size()));
  }

  private double matches(Index index, Atom atom) {
    double group =
        Math.max(index.stats().rows() / index.keys(), index.stats().typicalGroupSize(index.key()));
    return isConstant(atom, index.key())
        ? MOST_DERIVED_MATCHES + group
        : Math.min(group, MOST_DERIVED_MATCHES / 2 + Math.log(group));
  }

  private void take(Goal goal) {
    if (goal instanceof Goal.Range range) {
      partial.enumerate(range);
      return;
    }
    Atom atom = goal.tableAtom().orElseThrow();
    RelationStats stored = stores.probed(atom).orElse(null);
    if (stored == null) {
      probe(goal, atom, stores.whole(atom.relation()));
      return;
    }
    Index index = indexFor(stored, atom).orElse(null);
    if (index == null) {
      probe(goal, atom, stores.lacking(stored, bestKey(stored, atom)));
    } else if (covers(index, atom)) {
      probe(goal, atom, stores.through(index));
    } else {
      Atom some = shared(atom, index);
      probe(new Goal.Match(some), some, stores.through(index));
    }
  }

  private Optional<Integer> bestKey(RelationStats stats, Atom atom) {
    return bound(atom).stream()
        .max(
            Comparator.comparing((Integer column) -> !isConstant(atom, List.of(column)))
                .thenComparingDouble(column -> stats.distinct(List.of(column))));
  }

  private void probe(Goal goal, Atom atom, FusedStores.Access access) {
    List<Integer> searchable = stores.searchable(access);
    List<Integer> key = bound(atom).stream().filter(searchable::contains).toList();
    List<Integer> registers = partial.registersOf(atom.at(key));
    int lookup = stores.lookup(access, key);
    Function<List<Binding>, Step> step =
        bindings ->
            new Step.ProbeStore(
                access.store(),
                lookup,
                registers,
                bindings.stream()
                    .map(each ->
                        new Binding(access.columns().indexOf(each.column()), each.register()))
                    .toList());
    if (goal instanceof Goal.Match match
        && (key.equals(searchable) || !bound(atom).equals(atom.columns()))) {
      partial.read(match, key, bindings -> partial.add(step.apply(bindings)));
    } else {
      testByCounting(goal, atom, Lists.without(atom.columns(), key), step);
    }
  }

  /** Keeps each row once if the atom has matches, or for a negation if it has none. */
  private void testByCounting(
      Goal goal, Atom atom, List<Integer> compared, Function<List<Binding>, Step> probe) {
    List<Binding> bindings = new ArrayList<>();
    List<Step> steps = new ArrayList<>();
    for (int column : compared) {
      Type type = atom.at(column).type();
      Register found = partial.allocate("found", type);
      Register wanted =
          new Register(partial.registersOf(List.of(atom.at(column))).getFirst(), type);
      bindings.add(new Binding(column, found.index()));
      steps.add(new Step.Filter(Expressions.numeric(ScalarOperator.EQUAL, wanted, found)));
    }
    steps.addFirst(probe.apply(bindings));
    int row = partial.allocate("row", Type.NUMBER).index();
    Register count = partial.allocate("matches", Type.NUMBER);
    partial.add(
        new Step.Aggregate(
            Step.Aggregate.Function.COUNT, List.copyOf(steps), row, row, count.index()));
    partial.add(
        new Step.Filter(
            goal instanceof Goal.Match
                ? count
                : Expressions.numeric(ScalarOperator.EQUAL, count, 0)));
    partial.tested(goal);
  }

  private List<Integer> bound(Atom atom) {
    return atom.only(partial::isBound).columns();
  }

  private boolean isConstant(Atom atom, List<Integer> columns) {
    return constants.containsAll(atom.at(columns));
  }

  private static boolean covers(Index index, Atom atom) {
    return index.columns().containsAll(atom.columns());
  }

  /** The atom, with only the columns that the index has. */
  private static Atom shared(Atom atom, Index index) {
    List<Integer> columns = atom.columns().stream().filter(index.columns()::contains).toList();
    return new Atom(atom.relation(), columns, atom.at(columns));
  }
}
