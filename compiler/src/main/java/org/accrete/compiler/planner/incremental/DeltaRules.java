package org.accrete.compiler.planner.incremental;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.plan.Expression.Register;

/**
 * Rewrites clauses to find the derivations that are new, or that no longer hold. Each rewritten
 * clause starts from one goal's delta, and answers for the derivations in which that goal is the
 * first to have changed.
 *
 * @param recursive what to read in place of each relation of the clauses' own stratum
 */
record DeltaRules(Workspace workspace, Map<String, String> recursive) {

  /** Every derivation that they find holds now. */
  List<Clause> gains(List<Clause> clauses) {
    List<Clause> rules = new ArrayList<>();
    for (Clause clause : clauses) {
      List<Goal> body = new ArrayList<>(read(clause.body(), name -> name));
      for (int at : changedGoals(clause, Goal.Match.class)) {
        Goal goal = body.get(at);
        rules.add(replacing(clause, body, at, on(goal, Delta::gained)));
        body.set(at, on(goal, Delta::surviving));
      }
      for (int at : changedGoals(clause, Goal.Absent.class)) {
        rules.add(clause.with(clause.head(), Lists.plus(body, on(body.get(at), Delta::lost))));
      }
      for (Goal.Subquery subquery : Lists.ofKind(Goal.Subquery.class, clause.body())) {
        changedGroups(subquery, subquery.group())
            .forEach(group -> rules.add(clause.with(clause.head(), Lists.plus(body, group))));
      }
    }
    return rules;
  }

  /** Goals that between them find every group for which the subquery may have another result. */
  private Stream<Goal> changedGroups(Goal goal, List<Register> group) {
    if (goal instanceof Goal.Subquery subquery) {
      return subquery.body().stream().flatMap(each -> changedGroups(each, group));
    }
    return goal.tableAtom().stream()
        .map(atom -> new Goal.Match(atom.only(group::contains)))
        .flatMap(keys -> Stream.of(on(keys, Delta::gained), on(keys, Delta::lost)));
  }

  /** They may also find derivations that never held. The clauses must have no subquery. */
  List<Clause> losses(List<Clause> clauses) {
    List<Clause> rules = new ArrayList<>();
    for (Clause clause : clauses) {
      List<Goal> body = formerAtoms(clause);
      for (int at : changedGoals(clause, Goal.Match.class)) {
        Clause loss = replacing(clause, body, at, on(clause.body().get(at), Delta::lost));
        // In a recursion a needless suspect spreads, so a row that changed in no used column is
        // none.
        Atom used = clause.withoutUnusedColumns().body().get(at).tableAtom().orElseThrow();
        rules.add(recursive.isEmpty() ? loss : loss.and(new Goal.Absent(used)));
      }
      for (int at : changedGoals(clause, Goal.Absent.class)) {
        Goal negation = clause.body().get(at);
        body = Lists.without(body, List.of(negation));
        rules.add(clause.with(clause.head(), Lists.plus(body, on(negation, Delta::gained))));
      }
    }
    return rules;
  }

  /** The former derivations that one of these rows of the recursion was part of. */
  List<Clause> lossesThrough(Clause clause, UnaryOperator<String> rows) {
    return Lists.upTo(clause.body().size()).stream()
        .filter(at -> clause.body().get(at).relation().filter(recursive::containsKey).isPresent())
        .map(at ->
            replacing(clause, formerAtoms(clause), at, clause.body().get(at).onRelation(rows)))
        .toList();
  }

  /** Finds every derivation that held before, and perhaps others. */
  Clause before(Clause clause) {
    return clause.with(
        clause.head(),
        Lists.without(
            formerAtoms(clause),
            Lists.pick(clause.body(), changedGoals(clause, Goal.Absent.class))));
  }

  /** Its negations are left to test the present rows. */
  private List<Goal> formerAtoms(Clause clause) {
    return read(clause.body(), name -> workspace.delta(name).before());
  }

  private List<Goal> read(List<Goal> body, UnaryOperator<String> earlierStrata) {
    UnaryOperator<String> renaming =
        name -> Optional.ofNullable(recursive.get(name)).orElseGet(() -> earlierStrata.apply(name));
    return body.stream()
        .map(goal -> goal instanceof Goal.Match ? goal.onRelation(renaming) : goal)
        .toList();
  }

  private List<Integer> changedGoals(Clause clause, Class<? extends Goal> kind) {
    return Lists.upTo(clause.body().size()).stream()
        .filter(at -> kind.isInstance(clause.body().get(at)))
        .filter(at ->
            clause
                .body()
                .get(at)
                .relation()
                .filter(name -> !recursive.containsKey(name) && workspace.hasChanged(name))
                .isPresent())
        .toList();
  }

  private Goal on(Goal goal, Function<Delta, String> part) {
    return new Goal.Match(
        goal.onRelation(name -> part.apply(workspace.delta(name))).tableAtom().orElseThrow());
  }

  private static Clause replacing(Clause clause, List<Goal> body, int at, Goal goal) {
    List<Goal> goals = new ArrayList<>(body);
    goals.set(at, goal);
    return clause.with(clause.head(), List.copyOf(goals));
  }
}
