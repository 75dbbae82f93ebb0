package org.accrete.compiler.planner.stage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.IndexCatalogue;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Store.Merge;

/** The stores and pipelines that derive relations which depend on each other, or just one. */
public final class RecursiveGroupPlanner {
  private final AccessPathEnumerator accessPaths;
  private final IndexCatalogue indexes;
  private final Map<String, Definition> relations;
  private final List<ClauseTrigger> firings;
  private final SkewJoinRewrite placement;
  private final List<Copy> copies = new ArrayList<>();
  private final List<PartialPlan> partials = new ArrayList<>();
  private final int firstStore;
  private final boolean accumulates;

  /** How many rows the clauses that run only once are expected to derive. */
  private double seeds;

  private record Copy(String relation, List<Integer> route) {}

  private RecursiveGroupPlanner(
      List<Definition> group,
      PlanningContext context,
      AccessPathEnumerator accessPaths,
      IndexCatalogue indexes,
      InterestingKeys keys,
      int firstStore) {
    this.accessPaths = accessPaths;
    this.indexes = indexes;
    this.firstStore = firstStore;
    BinaryJoinSplitter splitter =
        new BinaryJoinSplitter(group, accessPaths, context.observedRows());
    StoreRoutes routes =
        new StoreRoutes(splitter.relations(), splitter.firings(), accessPaths, keys, context);
    placement = new SkewJoinRewrite(splitter, routes, context.hubs());
    relations = placement.relations();
    firings = placement.firings();
    for (String name : relations.keySet()) {
      placement.routes(name).forEach(route -> copies.add(new Copy(name, route)));
    }
    Optional<List<PartialPlan>> local =
        Optional.of(group.getFirst())
            .filter(Definition::isReducedWhole)
            .flatMap(rows -> PartialAggregation.plan(rows, accessPaths, context));
    accumulates = local.isPresent();
    if (accumulates) {
      local.orElseThrow().forEach(this::keep);
      return;
    }
    // Recursive clauses choose their indexes first, and the others make do with those if they can.
    firings.stream()
        .sorted(Comparator.comparing(trigger -> trigger instanceof ClauseTrigger.Once))
        .forEach(this::planPipelines);
  }

  /**
   * Adds the group to the stage, sealing the wanted relations, or else requests the indexes that it
   * has to wait for.
   */
  public static void plan(
      List<Definition> group,
      Set<String> wanted,
      PlanningContext context,
      AccessPathEnumerator accessPaths,
      IndexCatalogue indexes,
      InterestingKeys keys,
      StageBuilder stage) {
    RecursiveGroupPlanner plan =
        new RecursiveGroupPlanner(group, context, accessPaths, indexes, keys, stage.nextStore());
    if (plan.partials.stream()
        .flatMap(partial -> partial.indexes().stream())
        .allMatch(Index::isBuilt)) {
      plan.addTo(stage, wanted);
    }
  }

  private void planPipelines(ClauseTrigger trigger) {
    switch (trigger) {
      case ClauseTrigger.Once(Clause clause) -> {
        PartialPlan partial = accessPaths.best(clause);
        seeds += partial.estimate().rows();
        keep(partial);
      }
      case ClauseTrigger.Linear(Clause clause, Goal.Match match) ->
          keep(
              JoinOrder.cheapest(
                  placement.routes(match.atom().relation()).stream()
                      .map(route -> fired(clause, match, route))
                      .toList(),
                  accessPaths));
      case ClauseTrigger.Symmetric join -> {
        keep(side(join, join.left(), join.right()));
        keep(side(join, join.right(), join.left()));
      }
    }
  }

  private PartialPlan side(ClauseTrigger.Symmetric join, Goal.Match fired, Goal.Match other) {
    PartialPlan partial = fired(join.clause(), fired, join.key(fired));
    partial.probeStore(other, store(other, join.key(other)), join.key(other));
    if (isScattered(fired, join.key(fired)) || isScattered(other, join.key(other))) {
      partial.forgetLocation();
    }
    return JoinOrder.cheapest(List.of(partial), accessPaths);
  }

  private PartialPlan fired(Clause clause, Goal.Match match, List<Integer> route) {
    PartialPlan partial = accessPaths.fired(clause, match, store(match, route), route);
    if (isScattered(match, route)) {
      partial.forgetLocation();
    }
    return partial;
  }

  private boolean isScattered(Goal.Match match, List<Integer> route) {
    return !(placement.route(match.atom().relation(), route) instanceof Route.Hashed);
  }

  /** A copy is searched by the columns that it is routed by, if it is searched at all. */
  private List<List<Integer>> lookups(String relation, List<Integer> route) {
    for (ClauseTrigger.Symmetric join : Lists.ofKind(ClauseTrigger.Symmetric.class, firings)) {
      for (Goal.Match side : List.of(join.left(), join.right())) {
        if (side.atom().relation().equals(relation) && join.key(side).equals(route)) {
          return List.of(route);
        }
      }
    }
    return List.of();
  }

  private void keep(PartialPlan partial) {
    partial.indexes().forEach(indexes::request);
    partials.add(partial);
  }

  private int store(Goal.Match match, List<Integer> route) {
    return firstStore + copies.indexOf(new Copy(match.atom().relation(), route));
  }

  private void addTo(StageBuilder stage, Set<String> wanted) {
    Map<String, Integer> intakes = new HashMap<>();
    for (Definition relation : relations.values()) {
      List<List<Integer>> routes = placement.routes(relation.name());
      int first = addFirstCopy(stage, relation, wanted.contains(relation.name()));
      routes.stream().skip(1).forEach(route -> addOtherCopy(stage, relation, first, route));
      intakes.put(relation.name(), first);
    }
    for (Definition relation : relations.values()) {
      placement
          .count(relation)
          .ifPresent(count ->
              intakes.computeIfPresent(
                  relation.name(),
                  (_, total) ->
                      count.addTo(
                          stage, total, Math.min(accessPaths.growingRows(), reachableRows()))));
    }
    for (PartialPlan partial : partials) {
      int store = Objects.requireNonNull(intakes.get(partial.clause().head().relation()));
      partial.finish(
          stage,
          head -> accumulates ? new Step.Accumulate(store, head) : new Step.Emit(store, head));
    }
  }

  private int addFirstCopy(StageBuilder stage, Definition relation, boolean wanted) {
    String name = relation.name();
    List<Integer> columns = placement.routes(name).getFirst();
    Route route = placement.route(name, columns);
    List<Integer> key = relation.merge() == Merge.SET ? columns : relation.keyColumns();
    Seal seal = new Seal(name, key, relation.role(), Optional.empty());
    List<Type> types = relation.types();
    if (relation.form() instanceof Definition.Keyed keyed) {
      route = keyed.route();
      Optional<Reduction> reduction = keyed.reduction();
      if (accumulates) {
        types = reduction.orElseThrow().in(Reduction.Phase.PARTIAL).reducedTypes(types);
        reduction = reduction.map(whole -> whole.in(Reduction.Phase.TOTAL));
      }
      seal = new Seal(name, Lists.upTo(keyed.keyColumns()), keyed.role(), reduction);
    } else if (relation.form() instanceof Definition.Windowed(var window)) {
      key = Lists.upTo(window.groupColumns());
      route = new Route.Hashed(key);
      seal = new Seal(name, key, relation.role(), Optional.empty()).with(window);
    }
    boolean fires =
        firings.stream().anyMatch(trigger -> trigger.clause().relationsRead().contains(name));
    double derived = 0;
    double possible = 0;
    for (PartialPlan partial : partials) {
      Atom head = partial.clause().head();
      if (head.relation().equals(name)) {
        derived += partial.estimate().rows();
        possible += partial.estimate().domain(head.at(relation.keyColumns()));
      }
    }
    // Collecting is quicker, but holds every repeat until the end.
    boolean fewRepeats =
        derived
            < Math.min(possible * AccessPathEnumerator.MANY_REPEATS, accessPaths.growingRows() * 2);
    boolean collects =
        relation.merge() == Merge.SET && !fires && (fewRepeats || !seal.onlyMerges());
    Optional<SlicedCount> count = placement.count(relation);
    Merge merge = count.isPresent() ? Merge.TOTAL : relation.merge();
    return stage.add(
        new Store(
            StageBuilder.displayName(name),
            count.map(SlicedCount::totalTypes).orElse(types),
            collects ? Merge.COLLECT : merge,
            route,
            lookups(name, columns),
            wanted ? Optional.of(seal) : Optional.empty(),
            relation.countdown()),
        fires ? accessPaths.growingRows() : Math.min(derived, possible),
        reachableRows());
  }

  /** A recursion from a few seeds may be a lookup, however large the relations that it walks. */
  private double reachableRows() {
    return seeds * Heuristics.RECURSION_GROWTH;
  }

  /** It is fed by the first, which has already removed the repeats and counted the witnesses. */
  private void addOtherCopy(
      StageBuilder stage, Definition relation, int first, List<Integer> route) {
    List<Type> types = relation.sealedTypes();
    Store store =
        new Store(
            StageBuilder.displayName(relation.name()),
            types,
            relation.merge().ofFacts(),
            placement.route(relation.name(), route),
            List.of(route),
            Optional.empty());
    stage.copy(
        types,
        Lists.upTo(types.size()),
        bindings -> List.of(new Source.Fired(first, bindings)),
        stage.add(store, accessPaths.growingRows(), reachableRows()));
  }
}
