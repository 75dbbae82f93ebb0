package org.accrete.compiler.planner.stage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Store.Merge;

/**
 * Chooses the columns by which each relation of a group is stored. A symmetric join dictates them.
 * Otherwise they are those that save the most exchanges, on the way in and on the way out; and if
 * none saves any, all of the key, so that no one value can fill a partition. Outside a recursion,
 * the indexes that later stages would have to build count too.
 */
final class StoreRoutes {
  private static final int PASSES = 2;

  /** A recursion usually derives many times what it starts from, and waits for each of its hops. */
  private static final int RECURRENCE = 8;

  /** A key counts as uneven once one value has more than a partition's share over this. */
  private static final int UNEVEN_PARTITIONS = 2;

  private final Map<String, Definition> relations;
  private final List<ClauseTrigger> firings;
  private final AccessPathEnumerator accessPaths;
  private final PlanningContext context;
  private final List<InterestingKeys.Need> needs;
  private final Map<String, List<List<Integer>>> joined = new HashMap<>();
  private final Map<String, List<Integer>> chosen = new HashMap<>();
  private final Map<Attempt, PartialPlan> partials = new HashMap<>();

  private record Attempt(int trigger, List<Integer> route) {}

  StoreRoutes(
      Map<String, Definition> relations,
      List<ClauseTrigger> firings,
      AccessPathEnumerator accessPaths,
      InterestingKeys keys,
      PlanningContext context) {
    this.context = context;
    needs =
        relations.size() == 1 && firings.stream().allMatch(ClauseTrigger.Once.class::isInstance)
            ? keys.of(relations.keySet().iterator().next())
            : List.of();
    this.relations = relations;
    this.firings = firings;
    this.accessPaths = accessPaths;
    for (ClauseTrigger.Symmetric join : Lists.ofKind(ClauseTrigger.Symmetric.class, firings)) {
      for (Goal.Match side : List.of(join.left(), join.right())) {
        joined.merge(
            side.atom().relation(),
            List.of(join.key(side)),
            (old, more) -> old.containsAll(more) ? old : Lists.concat(old, more));
      }
    }
    relations.forEach((name, relation) -> chosen.put(name, relation.keyColumns()));
    joined.replaceAll(
        (name, routes) -> keepingGroupsWhole(Objects.requireNonNull(relations.get(name)), routes));
    for (int pass = 0; pass < PASSES; pass++) {
      relations.values().stream().filter(each -> !isJoined(each.name())).forEach(this::improve);
    }
  }

  /** One for each copy of the relation. Derived rows go to the first, which feeds the others. */
  List<List<Integer>> routes(String relation) {
    return joined.getOrDefault(relation, List.of(Objects.requireNonNull(chosen.get(relation))));
  }

  /** A countdown's rows go to its first copy, which therefore cannot be routed by a result. */
  private static List<List<Integer>> keepingGroupsWhole(
      Definition relation, List<List<Integer>> routes) {
    return relation.countdown().isEmpty() || relation.keyColumns().containsAll(routes.getFirst())
        ? routes
        : Lists.concat(List.of(relation.keyColumns()), Lists.minus(routes, relation.keyColumns()));
  }

  private boolean isJoined(String relation) {
    return joined.containsKey(relation);
  }

  private void improve(Definition relation) {
    if (relation.form() instanceof Definition.Keyed keyed
        && keyed.route().equals(new Route.Hashed(List.of()))
        && relation.relationsRead().contains(relation.name())) {
      // The facts of a gathered recursion fire from its one partition.
      chosen.put(relation.name(), List.of());
      return;
    }
    List<Integer> touching =
        Lists.upTo(firings.size()).stream()
            .filter(at -> !(firings.get(at) instanceof ClauseTrigger.Symmetric))
            .filter(at -> touches(firings.get(at).clause(), relation.name()))
            .toList();
    List<Integer> best = relation.keyColumns();
    double least = Double.POSITIVE_INFINITY;
    for (List<Integer> route : candidates(relation, touching)) {
      chosen.put(relation.name(), route);
      double cost =
          touching.stream()
              .mapToDouble(at -> cost(at) + costForReaders(partial(at), relation, route))
              .sum();
      if (cost < least) {
        least = cost;
        best = route;
      }
    }
    chosen.put(relation.name(), best);
  }

  private static boolean touches(Clause clause, String relation) {
    return clause.head().relation().equals(relation) || clause.relationsRead().contains(relation);
  }

  private List<List<Integer>> candidates(Definition relation, List<Integer> touching) {
    List<List<Integer>> candidates = new ArrayList<>();
    for (int at : touching) {
      Clause clause = firings.get(at).clause();
      if (clause.head().relation().equals(relation.name())) {
        headRoute(partial(at)).ifPresent(candidates::add);
      }
      for (Goal.Match match : clause.matches(List.of(relation.name()))) {
        Atom atom = match.atom();
        for (Goal other : Lists.minus(clause.body(), match)) {
          candidates.add(
              atom.columnsOf(
                  other.variables().stream().filter(atom.variables()::contains).toList()));
        }
        atom.columns().forEach(column -> candidates.add(List.of(column)));
      }
    }
    needs.forEach(need -> candidates.addAll(need.keys()));
    candidates.removeIf(route -> route.isEmpty() || !relation.keyColumns().containsAll(route));
    candidates.addFirst(relation.keyColumns());
    return candidates.stream().map(route -> route.stream().distinct().toList()).distinct().toList();
  }

  private double cost(int trigger) {
    PartialPlan partial = partial(trigger);
    Atom head = partial.clause().head();
    boolean staysPut =
        partial.location().equals(Optional.of(head.at(routes(head.relation()).getFirst())))
            && !onlyForwardsSet(firings.get(trigger));
    double weight = firings.get(trigger) instanceof ClauseTrigger.Once ? 1 : RECURRENCE;
    return weight * (staysPut ? partial.estimate().cost() : partial.estimate().totalCost());
  }

  private double costForReaders(PartialPlan partial, Definition relation, List<Integer> route) {
    if (needs.isEmpty()) {
      return 0;
    }
    CostEstimate made = partial.estimate();
    List<Register> key = partial.clause().head().at(route);
    boolean hasSmallGroups = made.domain(key) * AccessPathEnumerator.MANY_REPEATS >= made.rows();
    double cost =
        made.rows()
            * AccessPathEnumerator.BUILD_COST
            * (made.imbalance(key, UNEVEN_PARTITIONS * context.partitions()) - 1);
    for (InterestingKeys.Need need : needs) {
      // A merged relation is probed by all of its key, whichever part of that routes it.
      boolean takesPart = relation.merge() != Merge.SET || (!need.exact() && hasSmallGroups);
      if (need.keys().stream()
          .noneMatch(
              wanted -> wanted.containsAll(route) && (takesPart || route.containsAll(wanted)))) {
        cost +=
            need.probes()
                ? made.rows() * AccessPathEnumerator.BUILD_COST
                : made.rows() * CostEstimate.EXCHANGE / 2;
      }
    }
    return cost;
  }

  /** Routing what a join makes to suit a relation that it merely feeds could make a hub. */
  private boolean onlyForwardsSet(ClauseTrigger trigger) {
    return trigger instanceof ClauseTrigger.Linear(Clause clause, Goal.Match(Atom atom))
        && clause.relationsRead().size() == 1
        && !atom.relation().equals(clause.head().relation())
        && Objects.requireNonNull(relations.get(atom.relation())).merge() == Merge.SET
        && firings.stream()
            .map(ClauseTrigger::clause)
            .anyMatch(each -> each.head().relation().equals(atom.relation()) && each.joins() > 1);
  }

  private static Optional<List<Integer>> headRoute(PartialPlan partial) {
    Atom head = partial.clause().head();
    return partial.location().filter(head.variables()::containsAll).map(head::columnsOf);
  }

  private PartialPlan partial(int trigger) {
    if (firings.get(trigger) instanceof ClauseTrigger.Linear(Clause clause, Goal.Match match)) {
      return partials.computeIfAbsent(
          new Attempt(trigger, routes(match.atom().relation()).getFirst()),
          attempt ->
              JoinOrder.cheapest(
                  List.of(accessPaths.fired(clause, match, -1, attempt.route())), accessPaths));
    }
    return partials.computeIfAbsent(
        new Attempt(trigger, List.of()), _ -> accessPaths.best(firings.get(trigger).clause()));
  }
}
