package org.accrete.compiler.planner.incremental;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store.Merge;

/**
 * Continues one stratum from its former fixpoint, by DRed (Gupta, Mumick and Subrahmanian, 1993).
 *
 * <ol>
 *   <li>A former row is <i>suspect</i> if one of its derivations no longer holds, or rests on a
 *       suspect row. A count or a sum is also suspect if its group has gained a derivation.
 *   <li>The <i>candidates</i> are what the new derivations give, and what the suspects' groups have
 *       now. A recursion goes on from those that improve on the rows that were never suspect.
 *   <li>Comparing the candidates with the former rows of their groups gives the exact delta.
 * </ol>
 *
 * Where the inputs have only gained rows there are no suspects, and this is semi-naive evaluation.
 */
final class DeleteAndRederive {
  private static final String SUSPECTS = "suspect rows of";
  private static final String CANDIDATES = "candidates for";

  /** A recursive clause is repeated for each subset of its recursive atoms. */
  private static final int MOST_RECURSIVE_ATOMS = 3;

  private final LogicalProgram.Stratum stratum;
  private final List<KeptRelation> relations;
  private final Workspace workspace;
  private final Worklist worklist;

  DeleteAndRederive(
      LogicalProgram.Stratum stratum, List<KeptRelation> relations, Workspace workspace) {
    this.stratum = stratum;
    this.relations = relations;
    this.workspace = workspace;
    worklist = workspace.worklist();
  }

  /** Why the stratum can only be derived whole, if that is so. */
  static Optional<String> obstacle(LogicalProgram.Stratum stratum) {
    for (Definition relation : stratum.definitions()) {
      boolean isPlain =
          relation.method() instanceof Definition.Fixpoint
              || relation.method() instanceof Definition.Components;
      if (stratum.isRecursive() && (!isPlain || relation.merge() == Merge.COUNT)) {
        return Optional.of("it counts or aggregates within a recursion");
      } else if (!isPlain && !worksByGroup(relation)) {
        return Optional.of("its operator needs all of its rows");
      }
    }
    for (Clause clause : stratum.clauses()) {
      if (clause.body().stream().anyMatch(Goal.Subquery.class::isInstance)) {
        return Optional.of("it counts or aggregates within a recursion");
      } else if (clause.matches(stratum.names()).size() > MOST_RECURSIVE_ATOMS) {
        return Optional.of("a rule has more than " + MOST_RECURSIVE_ATOMS + " recursive atoms");
      }
    }
    return Optional.empty();
  }

  static boolean worksByGroup(Definition relation) {
    return relation.method() instanceof Definition.GroupBy
        || relation.method() instanceof Definition.Quantile
        || relation.method() instanceof Definition.RunningTotal;
  }

  /** Needs the next step, or else gives the workspace the relations' deltas. */
  void advance() {
    KeptRelation first = relations.getFirst();
    if (MergedComponents.applies(first)) {
      if (MergedComponents.define(first, first.name(CANDIDATES)) && needAll(CANDIDATES)) {
        compare(first, first.name(CANDIDATES), workspace.nothing(first.types()));
      }
    } else if (first.isReduced()) {
      advanceReduced(first);
    } else if (findSuspects(List.of()) && findCandidates()) {
      relations.forEach(each -> compare(each, each.name(CANDIDATES), each.name(SUSPECTS)));
    }
  }

  /** A group that is new has only new derivations, so it needs no look at the older rows. */
  private void advanceReduced(KeptRelation relation) {
    String gains = relation.name("new groups of");
    workspace.define(
        List.of(
            like(relation, gains, rules(KeptRelation::before).gains(stratum.clauses())).stored()));
    if (worklist.need(gains).isEmpty() || !findSuspects(List.of(relation.rowsOf(gains)))) {
      return;
    }
    String suspects = relation.name(SUSPECTS);
    if (workspace.isEmpty(suspects)) {
      conclude(relation, gains, suspects, suspects);
    } else if (findCandidates()) {
      conclude(relation, relation.name(CANDIDATES), suspects, suspects);
    }
  }

  private boolean findSuspects(List<Clause> further) {
    DeltaRules rules = rules(KeptRelation::before);
    String direct = stratum.isRecursive() ? "first " + SUSPECTS : SUSPECTS;
    for (KeptRelation relation : relations) {
      // In a recursion a worse value may have led to the best one, so its loss counts too.
      boolean onlyIfEqual = relation.keepsBest() && !stratum.isRecursive();
      List<Clause> clauses =
          Lists.concat(rules.losses(relation.definition().clauses()), further).stream()
              .map(each ->
                  onlyIfEqual
                      ? each.and(
                          new Goal.Match(Atom.of(relation.before(), each.head().variables())))
                      : relation.formerRowFor(each))
              .toList();
      workspace.defineSet(relation.name(direct), relation.types(), clauses);
    }
    if (!needAll(direct)) {
      return false;
    } else if (stratum.isRecursive()) {
      List<Definition> closure = new ArrayList<>();
      for (KeptRelation relation : relations) {
        List<Clause> steps =
            relation.definition().clauses().stream()
                .flatMap(each ->
                    rules.lossesThrough(each, name -> workspace.name(SUSPECTS, name)).stream())
                .map(relation::formerRowFor)
                .toList();
        closure.add(
            Workspace.set(
                relation.name(SUSPECTS),
                relation.types(),
                Lists.plus(steps, relation.rowsOf(relation.name(direct)))));
      }
      workspace.define(closure);
    }
    return needAll(SUSPECTS);
  }

  private boolean findCandidates() {
    DeltaRules rules =
        rules(each ->
            workspace.defineVirtual(
                each.name("sound rows of"),
                each.types(),
                List.of(each.rowsOf(each.segments(), each.tombstones(), each.name(SUSPECTS)))));
    String direct = stratum.isRecursive() ? "first " + CANDIDATES : CANDIDATES;
    for (KeptRelation relation : relations) {
      List<Clause> clauses = new ArrayList<>(rules.gains(relation.definition().clauses()));
      for (Clause clause : relation.definition().clauses()) {
        clauses.add(
            clause
                .onRelations(name -> rules.recursive().getOrDefault(name, name))
                .and(new Goal.Match(relation.groupIn(relation.name(SUSPECTS), clause))));
      }
      workspace.define(List.of(like(relation, relation.name(direct), clauses).stored()));
    }
    if (!needAll(direct)) {
      return false;
    } else if (stratum.isRecursive()) {
      workspace.define(
          relations.stream()
              .flatMap(each -> recursion(each, each.name(direct), rules.recursive()))
              .toList());
    }
    return needAll(CANDIDATES);
  }

  /** What the rules offer becomes a candidate, and fires, unless a sound row is as good. */
  private Stream<Definition> recursion(
      KeptRelation relation, String seeds, Map<String, String> sound) {
    List<Clause> clauses = new ArrayList<>(List.of(relation.rowsOf(seeds)));
    for (Clause clause : relation.definition().clauses()) {
      List<Goal.Match> atoms = clause.matches(stratum.names()).stream().distinct().toList();
      for (int subset = 1; subset < 1 << atoms.size(); subset++) {
        List<Goal> body = new ArrayList<>();
        for (Goal goal : clause.body()) {
          boolean fires = atoms.contains(goal) && (subset >> atoms.indexOf(goal) & 1) == 1;
          body.add(
              goal.onRelation(name ->
                  fires ? workspace.name(CANDIDATES, name) : sound.getOrDefault(name, name)));
        }
        clauses.add(clause.with(clause.head(), body));
      }
    }
    Definition offers = like(relation, relation.name("offers to"), clauses);
    return Stream.of(
        offers,
        like(relation, relation.name(CANDIDATES), List.of(improving(relation, offers.name())))
            .stored());
  }

  private Clause improving(KeptRelation relation, String offers) {
    Clause offer = relation.rowsOf(offers);
    if (relation.definition().groupColumns().isEmpty()) {
      return offer;
    }
    Atom former = relation.rowIn(relation.segments(), offer);
    List<Goal> asGood = new ArrayList<>(List.of(new Goal.Match(former)));
    Stream.of(relation.tombstones(), relation.name(SUSPECTS))
        .forEach(each -> asGood.add(new Goal.Absent(Atom.of(each, former.variables()))));
    if (relation.keepsBest()) {
      asGood.add(relation.isBetter(former, offer.head(), true));
    }
    Register count = offer.variables().fresh(Type.NUMBER);
    return offer.and(
        new Goal.Subquery(
            Step.Aggregate.Function.COUNT,
            count,
            Optional.empty(),
            asGood,
            offer.head().variables()),
        new Goal.Test(Expressions.numeric(ScalarOperator.EQUAL, count, 0)));
  }

  private void compare(KeptRelation relation, String candidates, String suspects) {
    String met =
        workspace.defineSet(
            relation.name("revisited rows of"),
            relation.types(),
            List.of(relation.formerRowFor(relation.rowsOf(candidates)), relation.rowsOf(suspects)));
    if (worklist.need(met).isPresent()) {
      conclude(relation, candidates, suspects, met);
    }
  }

  /** {@code met} has the suspects, and the former rows of the candidates' groups. */
  private void conclude(KeptRelation relation, String candidates, String suspects, String met) {
    if (workspace.isEmpty(met)) {
      workspace.put(relation.name(), relation.conclude(candidates, met));
      return;
    }
    List<Clause> gains = List.of(relation.rowsOf(candidates, met));
    List<Clause> losses = List.of(relation.rowsOf(suspects, candidates));
    if (relation.keepsBest()) {
      Clause candidate = relation.rowsOf(candidates);
      Atom former = relation.rowIn(met, candidate);
      Clause better =
          candidate.and(new Goal.Match(former), relation.isBetter(candidate.head(), former, false));
      Clause differs = gains.getFirst();
      gains =
          List.of(
              better,
              candidate.and(new Goal.Absent(relation.groupIn(met, candidate))),
              differs.and(new Goal.Match(relation.groupIn(suspects, differs))));
      losses = Lists.plus(losses, better.with(former, better.body()));
    }
    String gained = relation.defineStored("rows added to", gains);
    String lost = relation.defineStored("rows taken from", losses);
    if (worklist.needAll(List.of(gained, lost))) {
      workspace.put(relation.name(), relation.conclude(gained, lost));
    }
  }

  private DeltaRules rules(Function<KeptRelation, String> reading) {
    return new DeltaRules(
        workspace, relations.stream().collect(Collectors.toMap(KeptRelation::name, reading)));
  }

  private boolean needAll(String role) {
    return worklist.needAll(relations.stream().map(each -> each.name(role)).toList());
  }

  /** Merges or reduces its rows as the relation does. */
  private static Definition like(KeptRelation relation, String name, List<Clause> clauses) {
    Definition same = relation.definition().renamedTo(name, clauses);
    return relation.isReduced() ? same : same.by(new Definition.Fixpoint());
  }
}
