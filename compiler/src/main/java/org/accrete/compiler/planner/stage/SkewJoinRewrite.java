package org.accrete.compiler.planner.stage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Hub;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Store.Merge;

/**
 * Rearranges a group around the hubs that an earlier attempt at it met. A hub's facts are spread
 * over all partitions, and their <em>partners</em>, the rows that they join with under that key,
 * are copied to each. Every such join becomes two: the old one for the other keys, and one of
 * slices with partners.
 */
final class SkewJoinRewrite {
  private final Map<String, Definition> relations;
  private final StoreRoutes placement;
  private final List<Hub> hubs;
  private final List<ClauseTrigger> firings = new ArrayList<>();
  private final Map<String, List<Integer>> addedRoutes = new HashMap<>();
  private final Set<String> partners = new HashSet<>();

  SkewJoinRewrite(BinaryJoinSplitter splitter, StoreRoutes placement, List<Hub> hubs) {
    this.relations = new LinkedHashMap<>(splitter.relations());
    this.placement = placement;
    this.hubs = hubs;
    for (ClauseTrigger trigger : splitter.firings()) {
      firings.add(
          switch (trigger) {
            case ClauseTrigger.Once _ -> trigger;
            case ClauseTrigger.Linear linear -> withoutHubs(linear);
            case ClauseTrigger.Symmetric join -> withoutHubs(join);
          });
    }
  }

  /** The group's relations and those added here, by name. */
  Map<String, Definition> relations() {
    return relations;
  }

  List<ClauseTrigger> firings() {
    return firings;
  }

  /** As {@link StoreRoutes#routes}. */
  List<List<Integer>> routes(String relation) {
    List<Integer> added = addedRoutes.get(relation);
    return added == null ? placement.routes(relation) : List.of(added);
  }

  /** Where the facts of the relation's copy by these columns go. */
  Route route(String relation, List<Integer> columns) {
    List<Long> sliced = sliced(relation, columns);
    if (partners.contains(relation)) {
      return new Route.Everywhere();
    }
    return sliced.isEmpty()
        ? new Route.Hashed(columns)
        : new Route.Sliced(columns, sliced, relation(relation).keyColumns());
  }

  /**
   * Present if the relation is a count that hubs may reach. One that was met anywhere in the group
   * is likely to, and slicing a count in vain costs little.
   */
  Optional<SlicedCount> count(Definition relation) {
    List<Integer> key = routes(relation.name()).getFirst();
    List<String> group = relations.keySet().stream().map(StageBuilder::displayName).toList();
    List<Long> likely =
        hubs.stream()
            .filter(hub -> group.contains(hub.relation()) && hub.key().size() == key.size())
            .map(Hub::hash)
            .distinct()
            .toList();
    return relation.merge() == Merge.COUNT && !hasFixedRoute(relation) && !likely.isEmpty()
        ? Optional.of(new SlicedCount(relation, key, likely))
        : Optional.empty();
  }

  /** Adds the joins for the hubs of either side, and returns what is left of this one. */
  private ClauseTrigger withoutHubs(ClauseTrigger.Symmetric join) {
    List<Long> ofLeft = sliced(join.left().atom().relation(), join.key(join.left()));
    List<Long> ofRight = sliced(join.right().atom().relation(), join.key(join.right()));
    List<Long> all = Lists.concat(ofLeft, Lists.without(ofRight, ofLeft));
    if (all.isEmpty()) {
      return join;
    }
    List<Long> largerLeft =
        ofLeft.stream()
            .filter(hub ->
                !ofRight.contains(hub)
                    || rows(join, join.left(), hub) >= rows(join, join.right(), hub))
            .toList();
    List<Register> key = join.left().atom().at(join.key(join.left()));
    copyPartners(join.clause(), join.left(), join.right(), key, largerLeft);
    copyPartners(join.clause(), join.right(), join.left(), key, Lists.without(all, largerLeft));
    return new ClauseTrigger.Symmetric(
        HubGoals.excluding(join.clause(), key, all), join.left(), join.right());
  }

  private void copyPartners(
      Clause clause, Goal.Match large, Goal.Match small, List<Register> key, List<Long> some) {
    if (some.isEmpty()) {
      return;
    }
    Definition source = relation(small.atom().relation());
    List<Register> variables = small.atom().variables();
    boolean whole = variables.stream().distinct().count() == source.types().size();
    Merge merge = source.merge().ofFacts();
    Goal.Match copies = addPartners(clause, List.of(small), key, whole ? merge : Merge.SET);
    Clause copying = clause.with(copies.atom(), List.of(small));
    firings.add(new ClauseTrigger.Linear(HubGoals.among(copying, key, some), small));
    meet(clause, List.of(small), copies, large);
  }

  /** The partners are in finished relations, and are looked up once the hub has appeared. */
  private ClauseTrigger withoutHubs(ClauseTrigger.Linear linear) {
    Clause clause = linear.clause();
    Atom atom = linear.match().atom();
    for (List<Integer> columns : placement.routes(atom.relation())) {
      List<Long> some = sliced(atom.relation(), columns);
      if (some.isEmpty() || !atom.columns().containsAll(columns)) {
        continue;
      }
      List<Register> key = atom.at(columns);
      List<Goal> probed = HubGoals.probedBy(key, linear.match(), clause);
      if (!probed.isEmpty() && atom.columnsOf(key).equals(columns)) {
        Goal.Match appeared = add(clause, "hubs", key, key.size(), Merge.SET);
        Clause appearing = clause.with(appeared.atom(), List.of(linear.match()));
        firings.add(new ClauseTrigger.Linear(HubGoals.among(appearing, key, some), linear.match()));
        Goal.Match copies = addPartners(clause, probed, key, Merge.SET);
        Clause copying = clause.with(copies.atom(), Lists.concat(List.of(appeared), probed));
        firings.add(new ClauseTrigger.Linear(copying, appeared));
        meet(clause, probed, copies, linear.match());
        return new ClauseTrigger.Linear(HubGoals.excluding(clause, key, some), linear.match());
      }
    }
    return linear;
  }

  private Goal.Match addPartners(Clause clause, List<Goal> goals, List<Register> key, Merge merge) {
    List<Register> row = Lists.concat(key, Lists.without(Goal.boundBy(goals), key));
    Goal.Match copies = add(clause, "partners", row, key.size(), merge);
    partners.add(copies.atom().relation());
    return copies;
  }

  /** Adds the clause with the copies in place of the goals that they stand for. */
  private void meet(Clause clause, List<Goal> goals, Goal.Match copies, Goal.Match large) {
    List<Goal> body = clause.body();
    for (Goal goal : goals) {
      body = Lists.minus(body, goal);
    }
    firings.add(
        new ClauseTrigger.Symmetric(
            clause.with(clause.head(), Lists.plus(body, copies)), copies, large));
  }

  /** Defines a relation that is routed by its leading columns. */
  private Goal.Match add(
      Clause clause, String role, List<Register> row, int keyWidth, Merge merge) {
    String name = role + " " + relations.size() + " for " + clause.head().relation();
    Atom atom = Atom.of(name, row);
    relations.put(
        name, new Definition(name, atom.types(), merge, new Definition.Free(), List.of()));
    addedRoutes.put(name, Lists.upTo(keyWidth));
    return new Goal.Match(atom);
  }

  /** Facts can be spread only by a column of their key that the route leaves out. */
  private List<Long> sliced(String name, List<Integer> columns) {
    return hasFixedRoute(relation(name)) || columns.containsAll(relation(name).keyColumns())
        ? List.of()
        : met(name, columns).stream().map(Hub::hash).distinct().toList();
  }

  private static boolean hasFixedRoute(Definition relation) {
    return relation.form() instanceof Definition.Keyed;
  }

  private long rows(ClauseTrigger.Symmetric join, Goal.Match side, long hash) {
    return met(side.atom().relation(), join.key(side)).stream()
        .filter(hub -> hub.hash() == hash)
        .mapToLong(Hub::rows)
        .sum();
  }

  private List<Hub> met(String relation, List<Integer> columns) {
    return hubs.stream()
        .filter(hub -> hub.isIn(StageBuilder.displayName(relation), columns))
        .toList();
  }

  private Definition relation(String name) {
    return Objects.requireNonNull(relations.get(name));
  }
}
