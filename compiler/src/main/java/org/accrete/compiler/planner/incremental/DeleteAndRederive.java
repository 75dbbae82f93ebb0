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
import org.accrete.compiler.planner.statistics.RelationStats;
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

  private static final String MET = "revisited rows of";
  private static final String GAINED = "rows added to";
  private static final String LOST = "rows taken from";
  private static final String FIRST = "first ";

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
    } else if (!stratum.isRecursive()) {
      advanceWithoutRecursion(first);
    } else if (findSuspects() && findCandidates()) {
      relations.forEach(each -> compare(each, each.name(CANDIDATES), each.name(SUSPECTS)));
    }
  }

  /** A group that is new has only new derivations, so one stage is usually all that it takes. */
  private void advanceWithoutRecursion(KeptRelation relation) {
    DeltaRules rules = new DeltaRules(workspace, Map.of());
    List<Clause> gains = rules.gains(stratum.clauses());
    if (relation.omitsSomeGroups()) {
      gains = rederiving(relation, relation.defineGroups("changed groups of", gains), rules);
    }
    String offers = relation.defineOffers(gains);
    boolean isSmall = workspace.isSmall(workspace.mostGained(stratum.inputs()));
    // Joining a small delta twice is quicker than waiting for the offers.
    List<Clause> touching =
        (isSmall ? gains : List.of(relation.rowsOf(offers)))
            .stream().map(relation::formerRowFor).toList();
    List<Clause> doubting =
        rules.losses(stratum.clauses()).stream()
            .map(each ->
                relation.keepsBest()
                    ? each.and(new Goal.Match(Atom.of(relation.before(), each.head().variables())))
                    : relation.formerRowFor(each))
            .toList();
    String suspects = relation.defineIndexed(SUSPECTS, doubting);
    boolean isKnown = worklist.need(offers).isPresent();
    isKnown &= workspace.needSuspects(relation.name(), suspects);
    if (!isKnown && !isSmall) {
      return;
    }
    String touched = relation.defineIndexed("touched rows of", touching);
    isKnown &= worklist.need(touched).isPresent();
    if (!relation.isReduced() && !relation.keepsBest()) {
      Optional<String> rederived = rederive(relation, doubting, rules, isSmall);
      if (isKnown && rederived.isPresent()) {
        conclude(
            relation,
            without(relation, GAINED, offers, touched),
            without(relation, LOST, suspects, rederived.get()));
      }
      return;
    } else if (!isKnown) {
      return;
    }
    String met = relation.define(MET, List.of(relation.rowsOf(suspects), relation.rowsOf(touched)));
    String redone = relation.isReduced() ? met : suspects;
    worklist.need(met);
    String candidates =
        workspace.isEmpty(redone)
            ? offers
            : relation.defineLike(
                CANDIDATES, Lists.concat(gains, rederiving(relation, redone, rules)));
    if (worklist.need(candidates).isPresent()) {
      conclude(relation, candidates, redone, met);
    }
  }

  /** The suspect rows of a set that still hold, once they are finished. */
  private Optional<String> rederive(
      KeptRelation relation, List<Clause> doubting, DeltaRules rules, boolean isSmall) {
    String suspects = relation.name(SUSPECTS);
    if (worklist.known(suspects).isEmpty()) {
      suspects = relation.name("unfolded " + SUSPECTS);
      boolean losesFew =
          stratum.inputs().stream()
              .allMatch(name -> workspace.isSmall(workspace.rows(workspace.delta(name).lost())));
      if (!isSmall || !losesFew || !workspace.fuse(suspects, relation.types(), doubting, 0)) {

        return Optional.empty();
      }
    }
    String rederived =
        relation.defineIndexed("rederived rows of", rederiving(relation, suspects, rules));
    return worklist.need(rederived).map(RelationStats::name);
  }

  /** Names the rows of one finished relation that are not in another. */
  private String without(KeptRelation relation, String role, String rows, String others) {
    return workspace.isEmpty(others)
        ? rows
        : relation.define(role, List.of(relation.rowsOf(rows, others)));
  }

  /** Clauses for all that the groups of these rows have now. */
  private static List<Clause> rederiving(KeptRelation relation, String rows, DeltaRules rules) {
    return relation.definition().clauses().stream()
        .map(clause ->
            clause
                .onRelations(name -> rules.recursive().getOrDefault(name, name))
                .and(new Goal.Match(relation.groupIn(rows, clause))))
        .toList();
  }

  /** A worse value may have led to the best one, so here the loss of any derivation counts. */
  private boolean findSuspects() {
    DeltaRules rules = rules(KeptRelation::before);
    relations.forEach(each ->
        each.define(
            FIRST + SUSPECTS,
            rules.losses(each.definition().clauses()).stream().map(each::formerRowFor).toList()));
    if (!needAll(FIRST + SUSPECTS)) {
      return false;
    }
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
              Lists.plus(steps, relation.rowsOf(relation.name(FIRST + SUSPECTS)))));
    }
    workspace.define(closure);
    return relations.stream()
        .map(each -> workspace.needSuspects(each.name(), each.name(SUSPECTS)))
        .reduce(true, Boolean::logicalAnd);
  }

  private boolean findCandidates() {
    DeltaRules rules =
        rules(each ->
            workspace.defineVirtual(
                each.name("sound rows of"),
                each.types(),
                List.of(each.rowsOf(each.segments(), each.tombstones(), each.name(SUSPECTS)))));
    for (KeptRelation relation : relations) {
      relation.defineLike(
          FIRST + CANDIDATES,
          Lists.concat(
              rules.gains(relation.definition().clauses()),
              rederiving(relation, relation.name(SUSPECTS), rules)));
    }
    if (!needAll(FIRST + CANDIDATES)) {
      return false;
    }
    workspace.define(
        relations.stream()
            .flatMap(each -> recursion(each, each.name(FIRST + CANDIDATES), rules.recursive()))
            .toList());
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
    Definition offers = relation.like("offers to", clauses);
    return Stream.of(
        offers, relation.like(CANDIDATES, List.of(improving(relation, offers.name()))));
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
        relation.define(
            MET,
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
    conclude(relation, relation.define(GAINED, gains), relation.defineIndexed(LOST, losses));
  }

  private void conclude(KeptRelation relation, String gained, String lost) {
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
}
