package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.lowering.RuleLowering.Partial;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.query.Cancellation;

/**
 * Writes the error check of a very long body as a chain of short clauses. Each link is a relation
 * of the variables that are still needed, and of the worst error so far. Cases that have the same
 * goals left derive one link together, so the check grows only as the body does.
 */
final class CheckChain {
  private static final int JOINS_PER_LINK = 4;

  /** All that the rest of a check depends on. */
  private record Point(Body rest, Set<Register> live) {}

  private final RuleLowering lowering;
  private final LoweringScope scope;
  private final List<Register> wanted;

  /** {@code wanted} has the variables that an enclosing aggregate reads. */
  CheckChain(RuleLowering lowering, LoweringScope scope, List<Register> wanted) {
    this.lowering = lowering;
    this.scope = scope;
    this.wanted = wanted;
  }

  /** {@code advance} takes one more goal or aggregate, and gives nothing for a finished case. */
  List<Branch> branches(Body body, Function<Partial, List<Partial>> advance) {
    List<Branch> finished = new ArrayList<>();
    List<Partial> waiting = List.of(new Partial(Branch.EMPTY, inOrderOfJoins(body)));
    while (!waiting.isEmpty()) {
      Cancellation.check();
      lowering.requireFewCases(waiting.size() + finished.size());
      // The cases that are furthest behind go first, so that they meet the others.
      int most = waiting.stream().mapToInt(CheckChain::stepsLeft).max().orElseThrow();
      List<Partial> next = new ArrayList<>();
      List<Partial> behind = new ArrayList<>();
      waiting.forEach(each -> (stepsLeft(each) == most ? behind : next).add(each));
      for (Partial partial : linked(behind)) {
        List<Partial> further = advance.apply(partial);
        next.addAll(further);
        if (further.isEmpty()) {
          finished.add(partial.branch());
        }
      }
      waiting = next;
    }
    return finished;
  }

  private static int stepsLeft(Partial partial) {
    return partial.rest().goals().size() + partial.rest().aggregates().size();
  }

  /** Replaces by a link any cases that have met, and any that has grown long. */
  private List<Partial> linked(List<Partial> partials) {
    List<Partial> linked = new ArrayList<>();
    Map<Point, List<Partial>> met = new LinkedHashMap<>();
    for (Partial partial : partials) {
      List<Goal> goals = partial.branch().goals();
      if (Goal.evaluable(goals).size() < goals.size()) {
        linked.add(partial);
      } else {
        Point point = new Point(partial.rest(), Set.copyOf(live(partial)));
        met.computeIfAbsent(point, _ -> new ArrayList<>()).add(partial);
      }
    }
    for (List<Partial> alike : met.values()) {
      Partial first = alike.getFirst();
      long joins = first.branch().goals().stream().filter(Goal::needsOrdering).count();
      linked.add(alike.size() == 1 && joins < JOINS_PER_LINK ? first : link(alike));
    }
    return linked;
  }

  private List<Register> live(Partial partial) {
    Set<Register> needed = new HashSet<>(Lists.concat(wanted, partial.rest().variables()));
    return Goal.boundBy(partial.branch().goals()).stream().filter(needed::contains).toList();
  }

  private Partial link(List<Partial> alike) {
    List<Branch> branches = alike.stream().map(Partial::branch).toList();
    Register code = lowering.variables().fresh(Type.NUMBER);
    Atom head =
        Atom.of(
            scope.name("bindings of", lowering.headRelation()),
            Lists.plus(live(alike.getFirst()), code));
    List<Clause> clauses = new ArrayList<>();
    for (Branch branch : branches) {
      Goal worst =
          new Goal.Define(
              code,
              branch.errors().isEmpty() ? Expressions.number(0) : Branch.worstOf(branch.errors()));
      clauses.add(lowering.clause(head, Lists.plus(branch.goals(), worst)));
    }
    scope.define(Definition.of(Merge.SET, clauses).stored());
    boolean maySuspect = branches.stream().anyMatch(branch -> !branch.errors().isEmpty());
    return new Partial(
        new Branch(
            List.of(new Goal.Match(head)),
            maySuspect ? List.of(code) : List.of(),
            branches.stream().allMatch(Branch::hasFailed)),
        alike.getFirst().rest());
  }

  /**
   * No planner reorders the links. So tests come as early as they can, an atom follows the
   * definitions of its keys, and a cross product comes last.
   */
  private static Body inOrderOfJoins(Body body) {
    List<Goal> left = new ArrayList<>(body.goals());
    List<Goal> ordered = new ArrayList<>();
    Set<Register> bound = new HashSet<>();
    while (true) {
      List<Goal> ready = left.stream().filter(goal -> bound.containsAll(goal.reads())).toList();
      List<Goal> atoms = ready.stream().filter(Goal.Match.class::isInstance).toList();
      List<Goal> others = Lists.without(ready, atoms);
      Set<Register> matched = new HashSet<>(Goal.boundBy(atoms));
      matched.removeAll(bound);
      Set<Register> known = new HashSet<>(Lists.concat(List.copyOf(bound), Goal.boundBy(others)));
      Optional<List<Goal>> next =
          others.stream()
              .filter(goal -> Collections.disjoint(goal.binds(), matched))
              .findFirst()
              .map(List::of)
              .or(() ->
                  atoms.stream()
                      .min(Comparator.comparing(atom -> Collections.disjoint(atom.binds(), known)))
                      .map(atom -> afterItsKeys(atom, others)));
      if (next.isEmpty()) {
        return new Body(Lists.concat(ordered, left), body.aggregates());
      }
      for (Goal goal : next.get()) {
        left.remove(goal);
        ordered.add(goal);
        bound.addAll(goal.binds());
      }
    }
  }

  private static List<Goal> afterItsKeys(Goal atom, List<Goal> ready) {
    return Lists.plus(
        ready.stream().filter(goal -> !Collections.disjoint(goal.binds(), atom.binds())).toList(),
        atom);
  }
}
