package org.accrete.compiler.planner.incremental;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.logical.StructuralIdentity;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Store.Merge;

/**
 * Lets clauses read <i>virtual</i> relations, which have clauses but no table, in time that follows
 * the rows that they ask for. An atom is replaced by each of the relation's bodies in turn. A
 * negated atom is tested against a helper, which has just those rows of the relation that the rest
 * of the clause could ask about.
 */
final class Unfolding {
  /** Beyond this a clause reads a virtual relation by its name, and so has it derived whole. */
  private static final int MOST_CLAUSES = 32;

  private static final int MOST_GOALS = 24;

  /** Each doubles a clause, so with more than this they are derived whole instead. */
  private static final int MOST_SMALL_UNIONS = 2;

  private final Map<String, List<Clause>> virtual = new HashMap<>();
  private final Set<String> small = new HashSet<>();
  private final Function<String, Optional<RelationStats>> finished;
  private final Optional<Worklist> worklist;
  private final Consumer<Definition> helpers;

  /** For relations of which nothing is known. {@code helpers} is given each that is made up. */
  Unfolding(Consumer<Definition> helpers) {
    this.helpers = helpers;
    finished = _ -> Optional.empty();
    worklist = Optional.empty();
  }

  /** For those of a worklist, which is told of each relation that is made up. */
  Unfolding(Worklist worklist) {
    helpers = worklist::define;
    finished = worklist::known;
    this.worklist = Optional.of(worklist);
  }

  /** Says that a virtual relation costs little to derive whole. */
  void markSmall(String relation) {
    small.add(relation);
  }

  /** The clauses must not depend on the relation itself. */
  void add(String relation, List<Clause> clauses) {
    virtual.put(relation, clauses.stream().flatMap(this::withoutEmpty).toList());
  }

  /** Clauses that derive the same. Helpers read none of the {@code growing} relations. */
  List<Clause> of(List<Clause> clauses, Collection<String> growing) {
    return clauses.stream()
        .flatMap(this::withoutEmpty)
        .flatMap(clause -> unfold(clause, growing))
        .toList();
  }

  private Stream<Clause> unfold(Clause written, Collection<String> growing) {
    List<String> unions =
        written.body().stream()
            .flatMap(Goal::relationsRead)
            .filter(
                name -> small.contains(name) && virtual.getOrDefault(name, List.of()).size() > 1)
            .toList();
    List<String> whole = unions.size() > MOST_SMALL_UNIONS ? unions : List.of();
    return unfoldAtoms(written, MOST_CLAUSES, whole)
        .filter(clause -> new SegmentPruning(clause, written, finished).mayHaveRows())
        .map(clause ->
            clause.with(
                clause.head(),
                clause.body().stream()
                    .flatMap(goal ->
                        goal.relationsRead().anyMatch(whole::contains)
                            ? Stream.of(goal)
                            : unfoldTest(goal, clause, growing))
                    .toList()))
        .map(clause ->
            worklist.map(new SegmentPruning(clause, written, finished)::pruned).orElse(clause));
  }

  private Stream<Clause> withoutEmpty(Clause clause) {
    Predicate<Goal> readsNothing =
        goal ->
            goal.relation()
                .filter(name ->
                    finished.apply(name).filter(rows -> rows.rows() == 0).isPresent()
                        || List.of().equals(virtual.get(name)))
                .isPresent();
    return Lists.ofKind(Goal.Match.class, clause.body()).stream().anyMatch(readsNothing)
        ? Stream.empty()
        : Stream.of(
            clause.with(
                clause.head(), clause.body().stream().filter(readsNothing.negate()).toList()));
  }

  private Stream<Clause> unfoldAtoms(Clause clause, int most, List<String> whole) {
    for (Atom atom : clause.atoms()) {
      List<Clause> bodies = whole.contains(atom.relation()) ? null : virtual.get(atom.relation());
      if (bodies != null && bodies.size() <= most && clause.body().size() <= MOST_GOALS) {
        List<Goal> rest = Lists.minus(clause.body(), new Goal.Match(atom));
        return bodies.stream()
            .map(each -> Lists.concat(rest, each.inPlaceOf(atom, clause.variables())))
            .flatMap(body ->
                unfoldAtoms(
                    clause.with(clause.head(), body).unified(), most / bodies.size(), whole));
      }
    }
    return Stream.of(clause);
  }

  private Stream<Goal> unfoldTest(Goal goal, Clause clause, Collection<String> growing) {
    if (!(goal instanceof Goal.Subquery subquery)) {
      return unfoldNegation(goal, clause, growing);
    }
    List<Goal> body = new ArrayList<>();
    for (Goal each : subquery.body()) {
      body.add(
          each instanceof Goal.Match(Atom atom)
                  && virtual.containsKey(atom.relation())
                  && !Collections.disjoint(atom.variables(), subquery.group())
              ? new Goal.Match(defineAsked(atom, clause, growing))
              : each);
    }
    return Stream.of(subquery.with(body));
  }

  private Stream<Goal> unfoldNegation(Goal goal, Clause clause, Collection<String> growing) {
    List<Clause> bodies = goal.relation().map(virtual::get).orElse(null);
    if (bodies == null
        || !(goal instanceof Goal.Absent(Atom atom))
        || clause.body().size() > MOST_GOALS) {
      return Stream.of(goal);
    } else if (bodies.stream()
        .allMatch(
            each -> each.projected().isPresent() && !Lists.hasRepeats(each.head().variables()))) {
      return bodies.stream()
          .flatMap(each -> unfoldNegation(new Goal.Absent(beneath(atom, each)), clause, growing));
    }
    return Stream.of(new Goal.Absent(defineAsked(atom, clause, growing)));
  }

  /** Defines the helper that has those of the atom's rows which the clause could ask about. */
  private Atom defineAsked(Atom atom, Clause clause, Collection<String> growing) {
    List<Goal> asking =
        clause.body().stream()
            .filter(each -> !(each instanceof Goal.Absent || each instanceof Goal.Subquery))
            .filter(each -> each.relationsRead().noneMatch(growing::contains))
            .toList();
    List<Goal> body =
        Goal.connectedParts(Lists.concat(List.of(new Goal.Match(atom)), Goal.evaluable(asking)))
            .getFirst();
    Clause found = clause.with(Atom.of("", atom.variables().stream().distinct().toList()), body);
    Atom head =
        Atom.of(
            StructuralIdentity.of("matches in " + RelationNames.label(atom.relation()), found),
            found.head().variables());
    helpers.accept(
        new Definition(
            head.relation(),
            head.types(),
            Merge.SET,
            new Definition.Free(),
            of(List.of(found.with(head, body)), List.of())));
    return head;
  }

  /** The atom, as one of the relation whose columns the clause selects. */
  private static Atom beneath(Atom atom, Clause selecting) {
    Atom source = selecting.projected().orElseThrow();
    List<Integer> columns = source.columnsOf(selecting.head().at(atom.columns()));
    List<Integer> ascending = columns.stream().sorted().toList();
    return new Atom(
        source.relation(),
        ascending,
        Lists.pick(atom.variables(), Lists.positions(columns, ascending)));
  }
}
