package org.accrete.compiler.planner.incremental;

import java.util.List;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;

/**
 * A relation whose former rows are at hand.
 *
 * @param segments names all the rows that it has had
 * @param tombstones names those of them that it had lost already
 * @param before names its former rows, and is virtual
 */
record KeptRelation(
    Definition definition, String segments, String tombstones, String before, Workspace workspace) {

  static KeptRelation of(
      Definition definition, List<? extends RelationSource> rows, Workspace workspace) {
    List<Type> types = definition.sealedTypes();
    String name = workspace.name("former", definition.name());
    String segments = workspace.give(name + "-all", types, rows);
    String tombstones =
        workspace.give(
            "tombstones of " + name,
            types,
            rows.stream()
                .flatMap(each -> Tombstones.of(each, workspace.worklist().context()).stream())
                .toList());
    workspace.defineVirtual(
        name, types, List.of(Clause.difference(name, segments, List.of(tombstones), types)));

    return new KeptRelation(definition, segments, tombstones, name, workspace);
  }

  String name() {
    return definition.name();
  }

  String name(String role) {
    return workspace.name(role, name());
  }

  List<Type> types() {
    return definition.sealedTypes();
  }

  /** Whether a group's row depends on all of its derivations, and not just on the best. */
  boolean isReduced() {
    return definition.merge() == Merge.COUNT || DeleteAndRederive.worksByGroup(definition);
  }

  /** A group of one value has no deviation, so a group without a former row need not be new. */
  boolean omitsSomeGroups() {
    return definition.method() instanceof Definition.GroupBy groupBy
        && groupBy.function() == Reduction.Function.STDDEV;
  }

  boolean keepsBest() {
    return definition.merge() == Merge.MIN || definition.merge() == Merge.MAX;
  }

  /** The rows of one relation that has these columns, less those of others. */
  Clause rowsOf(String relation, String... without) {
    return Clause.difference(name(), relation, List.of(without), types());
  }

  /** Asks a relation that has these columns for any row of the group that the clause derives. */
  Atom groupIn(String relation, Clause clause) {
    return Atom.of(relation, clause.head().at(groupColumns()));
  }

  /** Defines the set of the groups that the clauses derive, and returns its name. */
  String defineGroups(String role, List<Clause> clauses) {
    return workspace.defineSet(
        name(role),
        Lists.pick(types(), groupColumns()),
        clauses.stream().map(each -> each.with(groupIn("", each), each.body())).toList());
  }

  private List<Integer> groupColumns() {
    return definition.method() instanceof Definition.RunningTotal totals
        ? Lists.upTo(totals.columns())
        : definition.groupColumns();
  }

  /** The same, with new variables for the row's other columns. */
  Atom rowIn(String relation, Clause clause) {
    List<Register> group = groupIn(relation, clause).variables();
    return Atom.of(
        relation,
        Lists.concat(
            group, clause.variables().fresh(types().subList(group.size(), types().size()))));
  }

  /** Derives the former row of each group that the clause derives. */
  Clause formerRowFor(Clause clause) {
    Atom row = rowIn(before, clause);
    return clause.with(row, Lists.plus(clause.body(), new Goal.Match(row)));
  }

  /** Tests that one row's value would replace another's or, if {@code orEqual}, stand up to it. */
  Goal isBetter(Atom row, Atom other, boolean orEqual) {
    List<Register> values = List.of(row.variables().getLast(), other.variables().getLast());
    List<Register> rising = definition.merge() == Merge.MIN ? values : values.reversed();
    return new Goal.Test(
        Expressions.numeric(
            orEqual ? ScalarOperator.LESS_OR_EQUAL : ScalarOperator.LESS,
            rising.getFirst(),
            rising.getLast()));
  }

  /** Defines a set that has these columns, and returns its name. */
  String define(String role, List<Clause> clauses) {
    return workspace.defineSet(name(role), types(), clauses);
  }

  /** The same, for a set that other rows are tested against. */
  String defineIndexed(String role, List<Clause> clauses) {
    return workspace.defineIndexed(name(role), types(), clauses);
  }

  /** A set lies as its segments do, if a definition can say how, and so is stored with no copy. */
  String defineOffers(List<Clause> clauses) {
    Definition offers = like("offers to", clauses);
    List<Integer> key =
        workspace.worklist().known(segments).flatMap(RelationStats::storedKey).orElse(List.of());
    boolean liesAlike = offers.isPlainSet() && key.equals(Lists.upTo(key.size()));
    workspace.define(List.of(Workspace.keyed(offers, liesAlike ? key.size() : 0)));
    return offers.name();
  }

  /** A relation that merges or reduces its rows as this one does. */
  Definition like(String role, List<Clause> clauses) {
    Definition same = definition.renamedTo(name(role), clauses);
    return isReduced() ? same : same.by(new Definition.Fixpoint());
  }

  String defineLike(String role, List<Clause> clauses) {
    workspace.define(List.of(like(role, clauses)));
    return name(role);
  }

  Delta unchanged() {
    return conclude(workspace.nothing(types()), workspace.nothing(types()));
  }

  /** From now on the relation's own name stands for its former rows with these changes. */
  Delta conclude(String gained, String lost) {
    String surviving =
        workspace.defineVirtual(
            name("surviving rows of"), types(), List.of(rowsOf(segments, tombstones, lost)));
    workspace.defineVirtual(name(), types(), List.of(rowsOf(surviving), rowsOf(gained)));
    if (workspace.isSmall(workspace.rows(segments) + workspace.rows(gained))) {
      workspace.markSmall(name());
    }
    return new Delta(gained, lost, before, surviving);
  }
}
