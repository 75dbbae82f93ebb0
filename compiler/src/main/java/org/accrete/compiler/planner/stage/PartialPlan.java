package org.accrete.compiler.planner.stage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline for a clause, part way through its goals. It knows which register holds each variable,
 * and which partition a row is in, so that it exchanges rows only when they are not there already.
 */
final class PartialPlan {
  private final Clause clause;
  private final Function<Goal, Optional<Double>> selectivity;
  private final List<Goal> remaining;
  private final Map<Register, Register> registers;
  private final List<Slot> contents;
  private final List<Step> steps;
  private final List<Index> indexes;
  private final List<List<Goal>> cuts;
  private Function<StageBuilder, List<Source>> sources = _ -> List.of();
  private @Nullable List<Register> location;
  private List<Register> runs = List.of();
  private CostEstimate estimate;

  /** What a register holds. */
  private record Slot(String name, Type type) {}

  PartialPlan(Clause clause, CostEstimate cost) {
    this(clause, cost, _ -> Optional.empty());
  }

  /** With the share of the rows that pass each goal's test, where a sample shows it. */
  PartialPlan(Clause clause, CostEstimate cost, Function<Goal, Optional<Double>> selectivity) {
    this.selectivity = selectivity;
    this.clause = clause;
    this.estimate = cost;
    remaining = new ArrayList<>(clause.body());
    registers = new HashMap<>();
    contents = new ArrayList<>();
    steps = new ArrayList<>();
    indexes = new ArrayList<>();
    cuts = new ArrayList<>();
  }

  PartialPlan copy() {
    PartialPlan copy = new PartialPlan(clause, estimate, selectivity);
    copy.remaining.clear();
    copy.remaining.addAll(remaining);
    copy.registers.putAll(registers);
    copy.contents.addAll(contents);
    copy.steps.addAll(steps);
    copy.indexes.addAll(indexes);
    copy.cuts.addAll(cuts);
    copy.sources = sources;
    copy.location = location;
    copy.runs = runs;
    return copy;
  }

  Clause clause() {
    return clause;
  }

  List<Goal> remaining() {
    return remaining;
  }

  List<Step> steps() {
    return steps;
  }

  List<Index> indexes() {
    return indexes;
  }

  /** The goals that remained wherever the clause must be cut, the next atom first. */
  List<List<Goal>> cuts() {
    return cuts;
  }

  CostEstimate estimate() {
    return estimate;
  }

  void updateEstimate(UnaryOperator<CostEstimate> change) {
    estimate = change.apply(estimate);
  }

  /** The variables by whose hash the rows are now placed, if any. */
  Optional<List<Register>> location() {
    return Optional.ofNullable(location);
  }

  /** Says that rows which agree on these variables come one after another, until an exchange. */
  void comeInRunsOf(List<Register> variables) {
    runs = variables;
  }

  /** The key of the index that is scanned, if it is bound and no exchange has come since. */
  List<Register> runs() {
    return runs;
  }

  boolean comesInRunsOf(List<Register> variables) {
    return runs.equals(variables);
  }

  long joinsDone() {
    return clause.joins() - remaining.stream().filter(Goal::multiplies).count();
  }

  boolean isBound(Register variable) {
    return registers.containsKey(variable);
  }

  boolean isReady(Goal goal) {
    return registers.keySet().containsAll(goal.reads());
  }

  /** Starts from one row with no columns. */
  void startFromNothing() {
    sources = _ -> List.of(Source.Literal.UNIT);
    evaluateReadyGoals();
  }

  /**
   * Starts from an atom's rows.
   *
   * @param route the relation's columns by which they are placed, if any
   */
  void startFrom(
      Goal.Match match,
      Optional<List<Integer>> route,
      BiFunction<StageBuilder, List<Binding>, List<Source>> reading) {
    Atom atom = match.atom();
    location = route.filter(atom.columns()::containsAll).map(atom::at).orElse(null);
    read(match, List.of(), bindings -> sources = stage -> reading.apply(stage, bindings));
  }

  void use(Index index) {
    indexes.add(index);
  }

  /** Joins with the rows that the index has here. */
  void probe(Goal.Match match, Index index) {
    List<Integer> key = registersOf(match.atom().at(index.key()));
    read(
        match,
        index.key(),
        bindings -> steps.add(new Step.Probe(index.table().id(), key, index.translate(bindings))));
  }

  /** Looks for a bound column's value among the rows that the index has for its key. */
  void seek(Goal goal, Atom atom, Index index, int column) {
    long table = index.table().id();
    List<Integer> key = registersOf(atom.at(index.key()));
    Binding equal =
        new Binding(index.columns().indexOf(column), registerOf(atom.at(column)).index());
    if (goal instanceof Goal.Match match) {
      read(
          match,
          Lists.plus(index.key(), column),
          bindings -> steps.add(new Step.Seek(table, key, equal, index.translate(bindings))));
    } else {
      steps.add(new Step.AntiSeek(table, key, equal));
      remaining.remove(goal);
      evaluateReadyGoals();
    }
  }

  /** Keeps the rows for which the index has the atom's key, or for a negation those without. */
  void check(Goal goal, Atom atom, Index index) {
    List<Integer> key = registersOf(atom.at(index.key()));
    Register found = allocate("found", Type.NUMBER);
    steps.add(new Step.Exists(index.table().id(), key, found.index()));
    steps.add(
        new Step.Filter(
            goal instanceof Goal.Match
                ? found
                : Expressions.numeric(ScalarOperator.EQUAL, found, 0)));
    remaining.remove(goal);
    evaluateReadyGoals();
  }

  void add(Step step) {
    steps.add(step);
  }

  /** Says that the steps so far have put the variable in the register. */
  void bind(Register variable, Register value) {
    assign(variable, value);
    evaluateReadyGoals();
  }

  /** Says that the steps so far have tested the goal. */
  void tested(Goal goal) {
    remaining.remove(goal);
    evaluateReadyGoals();
  }

  /** A copy in which the rows so far become a relation, which is then joined with the goal. */
  PartialPlan cutBefore(Goal goal) {
    PartialPlan cut = copy();
    cut.addCut(goal);
    return cut;
  }

  /** A copy in which these goals, none of which is done, first become a relation of their own. */
  PartialPlan cutOff(List<Goal> goals) {
    PartialPlan cut = copy();
    cut.cuts.add(Lists.without(clause.body(), goals));
    return cut;
  }

  private void addCut(Goal goal) {
    cuts.add(Lists.concat(List.of(goal), Lists.minus(remaining, goal)));
  }

  /** Joins with what a store in this partition holds under the key, which is its only lookup. */
  void probeStore(Goal.Match match, int store, List<Integer> key) {
    addCut(match);
    List<Integer> keyRegisters = registersOf(match.atom().at(key));
    location = match.atom().at(key);
    read(match, key, bindings -> steps.add(new Step.ProbeStore(store, 0, keyRegisters, bindings)));
  }

  void enumerate(Goal.Range range) {
    List<Integer> bounds = registersOf(range.bounds());
    int step = bounds.size() > 2 ? bounds.get(2) : Step.Range.TOWARDS;
    Register value = allocate(range.variable());
    steps.add(new Step.Range(value.index(), bounds.get(0), bounds.get(1), step));
    assign(range.variable(), value);
    remaining.remove(range);
    evaluateReadyGoals();
  }

  /** A plan for the subquery's body, in which its group is bound. */
  PartialPlan enter(Goal.Subquery subquery) {
    PartialPlan inner =
        new PartialPlan(
            clause.with(Atom.of("", subquery.value().stream().toList()), subquery.body()),
            CostEstimate.of(1));
    subquery.group().forEach(variable -> inner.registers.put(variable, registerOf(variable)));
    inner.contents.addAll(contents);

    inner.evaluateReadyGoals();
    return inner;
  }

  /** Aggregates the rows of the inner plan, whose moves must all have been made. */
  void leave(Goal.Subquery subquery, PartialPlan inner) {
    inner.evaluateRemainingGoals();
    contents.clear();
    contents.addAll(inner.contents);
    int row = allocate("found", Type.NUMBER).index();
    int value = subquery.value().map(variable -> inner.registerOf(variable).index()).orElse(row);
    Register result = allocate(subquery.result());
    List<Step> body =
        inner.steps.isEmpty()
            ? List.of(new Step.Filter(Expressions.number(1)))
            : List.copyOf(inner.steps);
    steps.add(new Step.Aggregate(subquery.function(), body, row, value, result.index()));
    assign(subquery.result(), result);
    remaining.remove(subquery);
    evaluateReadyGoals();
  }

  private void evaluateRemainingGoals() {
    while (!remaining.isEmpty()) {
      evaluate(remaining.stream().filter(this::isReady).findFirst().orElseThrow());
    }
  }

  /**
   * Computes what was put off, and adds the pipelines, whose last step takes the head's registers.
   */
  void finish(StageBuilder stage, Function<List<Integer>, Step> last) {
    evaluateRemainingGoals();
    steps.add(last.apply(registersOf(clause.head().variables())));
    indexes.forEach(stage::read);
    List<Type> types = contents.stream().map(Slot::type).toList();
    List<String> names = contents.stream().map(Slot::name).toList();
    for (Source source : sources.apply(stage)) {
      stage.add(new Pipeline(clause.rule(), types, source, List.copyOf(steps)), names);
    }
  }

  /** The rows may be anywhere, because they come from a store that slices or copies its hubs. */
  void forgetLocation() {
    location = null;
  }

  /** Takes the rows to wherever the index holds their key. */
  void routeTo(Atom atom, Index index, int partitions) {
    use(index);
    switch (index.table().route()) {
      case Route.Everywhere _ -> {}
      case Route.Hashed hashed when index.table().key().containsAll(hashed.key()) -> {
        List<Register> wanted = atom.at(index.inRelation(hashed.key()));
        if (!wanted.equals(location)) {
          exchange(
              new Route.Hashed(registersOf(wanted)),
              estimate.imbalance(wanted, partitions),
              wanted);
        }
      }
      case Route.Sliced sliced -> {
        List<Register> wanted = atom.at(index.inRelation(sliced.key()));
        exchange(
            new Route.Sliced(registersOf(wanted), sliced.hubs(), List.of()),
            wanted.equals(location) ? 0 : 1,
            null);
      }
      case Route.Hashed _, Route.Anywhere _ -> exchange(new Route.Everywhere(), partitions, null);
    }
  }

  void exchange(Route route, double effort, @Nullable List<Register> newLocation) {
    steps.add(new Step.Exchange(route));
    estimate = estimate.addCostPerRow(effort * CostEstimate.EXCHANGE);
    location = newLocation;
    runs = List.of();
  }

  /** Binds the atom's columns outside the key by the given step, and tests those bound already. */
  void read(Goal.Match match, List<Integer> key, Consumer<List<Binding>> step) {
    Atom atom = match.atom();
    List<Binding> bindings =
        atom.columns().stream()
            .filter(column -> !key.contains(column))
            .map(column -> new Binding(column, allocate(atom.at(column)).index()))
            .toList();
    step.accept(bindings);
    List<Register> joined = atom.only(this::isBound).variables();
    for (Binding binding : bindings) {
      Register variable = atom.at(binding.column());
      Register value = new Register(binding.register(), variable.type());
      if (registers.putIfAbsent(variable, value) != null) {
        requireEqual(
            variable,
            value,
            joined.contains(variable) ? Optional.empty() : selectivity.apply(match));
      }
    }
    remaining.remove(match);
    evaluateReadyGoals();
  }

  private void assign(Register variable, Register value) {
    Register earlier = registers.putIfAbsent(variable, value);
    if (earlier != null) {
      requireEqual(variable, value, Optional.empty());
    }
  }

  private void requireEqual(Register variable, Expression value, Optional<Double> share) {
    steps.add(
        new Step.Filter(Expressions.numeric(ScalarOperator.EQUAL, registerOf(variable), value)));
    estimate =
        estimate.times(
            share.orElse(Math.min(Heuristics.DEFAULT_SELECTIVITY, 1 / estimate.domain(variable))));
  }

  /** Evaluates tests as early as possible, and what can fail after what cannot. */
  private void evaluateReadyGoals() {
    while (true) {
      Set<Register> shared = sharedVariables();
      Optional<Goal> next =
          remaining.stream()
              .filter(goal -> isDue(goal, shared))
              .min(Comparator.comparing(Goal::canFail));
      if (next.isEmpty()) {
        return;
      }
      evaluate(next.get());
    }
  }

  /** Those that several of the remaining goals have. */
  private Set<Register> sharedVariables() {
    Map<Register, Integer> firstUse = new HashMap<>();
    Set<Register> shared = new HashSet<>();
    for (int at = 0; at < remaining.size(); at++) {
      for (Register variable : remaining.get(at).variables()) {
        Integer first = firstUse.putIfAbsent(variable, at);
        if (first != null && first < at) {
          shared.add(variable);
        }
      }
    }
    return shared;
  }

  /** A value that only the head needs waits until every test has been passed. */
  private boolean isDue(Goal goal, Set<Register> shared) {
    return switch (goal) {
      case Goal.Test _ -> isReady(goal);
      case Goal.Define(Register variable, _) ->
          (isBound(variable) || shared.contains(variable)) && isReady(goal);
      case Goal.Match _, Goal.Absent _, Goal.Range _, Goal.Subquery _ -> false;
    };
  }

  private void evaluate(Goal goal) {
    remaining.remove(goal);
    remaining.removeIf(other -> other.restates(goal));
    if (goal instanceof Goal.Test(Expression condition)) {
      steps.add(new Step.Filter(Expressions.rename(condition, this::registerOf)));
      estimate = estimate.times(selectivity.apply(goal).orElse(Heuristics.DEFAULT_SELECTIVITY));
    } else if (goal instanceof Goal.Define(Register variable, Expression definition)) {
      Expression value = Expressions.rename(definition, this::registerOf);
      if (isBound(variable)) {
        requireEqual(variable, value, selectivity.apply(goal));
      } else {
        registers.put(variable, allocate(variable));
        steps.add(new Step.Compute(registerOf(variable).index(), value));
        estimate =
            estimate
                .withDomain(variable, estimate.domain(goal.reads()))
                .withHubFraction(variable, goal.reads().isEmpty() ? 1 : 0);
      }
    }
  }

  private Register allocate(Register variable) {
    return allocate(clause.variables().name(variable), variable.type());
  }

  Register allocate(String name, Type type) {
    contents.add(new Slot(name, type));
    return new Register(contents.size() - 1, type);
  }

  private Register registerOf(Register variable) {
    return Objects.requireNonNull(registers.get(variable));
  }

  List<Integer> registersOf(List<Register> variables) {
    return variables.stream().map(variable -> registerOf(variable).index()).toList();
  }
}
