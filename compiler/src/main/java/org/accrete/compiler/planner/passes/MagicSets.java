package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.lowering.Translation.Translated;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Simplifier;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * Derives only the part of a recursion that is asked for, as when the ancestors of every halo are
 * defined and those of a few galaxies are read. If the recursion hands a column on unchanged, rows
 * with different values there never meet, so it need start only from the values that are wanted.
 *
 * @param largest the rows of the largest relation that the recursion reads
 * @param readers every rule outside the recursion that reads it
 * @param given a relation's rows, if no rule derives any
 */
public record MagicSets(
    Worklist worklist,
    long largest,
    List<Translated> readers,
    Function<String, Optional<RelationStats>> given) {
  /** A relation picks few values if the recursion reads this many rows for each of its own. */
  private static final int SELECTIVE = 8;

  /**
   * Returns the group as it is if it has no such column. Its rules must not be able to fault, since
   * a row that is never derived would hide its fault.
   */
  public List<Definition> apply(List<Definition> group) {
    Definition relation = group.getFirst();
    String name = relation.name();
    List<Clause> recursive =
        relation.clauses().stream().filter(each -> each.relationsRead().contains(name)).toList();
    if (group.size() > 1
        || recursive.isEmpty()
        || readers.isEmpty()
        || !(relation.form() instanceof Definition.Free)) {
      return group;
    }
    return relation.keyColumns().stream()
        .filter(column -> recursive.stream().allMatch(clause -> handsOn(clause, column)))
        .flatMap(
            column -> wanted(relation, column).map(all -> start(relation, column, all)).stream())
        .findFirst()
        .map(List::of)
        .orElse(group);
  }

  private static boolean handsOn(Clause written, int column) {
    Clause clause = Simplifier.unify(written);
    Atom head = clause.head();
    return clause.matches(List.of(head.relation())).stream()
        .allMatch(match -> match.atom().at(column).equals(head.at(column)));
  }

  private Definition start(Definition relation, int column, List<Clause> wanted) {
    String values = worklist.define(Definition.of(Merge.SET, wanted));
    List<Clause> clauses = new ArrayList<>();
    for (Clause clause : relation.clauses()) {
      Goal isWanted = Goal.match(values, clause.head().at(column));
      boolean recursive = clause.relationsRead().contains(relation.name());
      clauses.add(
          recursive ? clause : clause.with(clause.head(), Lists.plus(clause.body(), isWanted)));
    }
    return relation.with(clauses);
  }

  /** Clauses for the values that readers can look for in the column, if those are few. */
  private Optional<List<Clause>> wanted(Definition relation, int column) {
    String name = relation.name();
    List<Clause> wanted = new ArrayList<>();
    for (Translated reader : readers) {
      List<Goal> goals = reader.body().goals();
      List<Goal> uses =
          goals.stream().filter(goal -> goal.relation().equals(Optional.of(name))).toList();
      if (reader.body().relations().filter(name::equals).count() > uses.size()) {
        return Optional.empty();
      }
      for (Goal use : uses) {
        Atom atom = use instanceof Goal.Match(Atom matched) ? matched : ((Goal.Absent) use).atom();
        if (!atom.columns().contains(column)) {
          return Optional.empty();
        }
        Register value = atom.at(column);
        Optional<Goal> choice =
            goals.stream()
                .filter(goal -> goal.binds().contains(value))
                .flatMap(goal -> picksFew(goal).stream())
                .findFirst();
        if (choice.isEmpty()) {
          return Optional.empty();
        }
        Atom head = Atom.of(name + ".wanted" + column, value);
        wanted.add(new Clause(Clause.NO_RULE, reader.variables(), head, List.of(choice.get())));
      }
    }
    return Optional.of(wanted);
  }

  /** The goal as it can be evaluated by itself, if it is a constant or reads a small input. */
  private Optional<Goal> picksFew(Goal goal) {
    if (goal instanceof Goal.Match(Atom atom)) {
      return given
          .apply(atom.relation())
          .filter(rows -> rows.rows() * SELECTIVE <= largest)
          .map(rows -> new Goal.Match(new Atom(rows.name(), atom.columns(), atom.variables())));
    }
    return Optional.of(goal)
        .filter(_ -> goal instanceof Goal.Define && goal.reads().isEmpty() && !goal.canFail());
  }
}
