package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.worklist.Simplifier;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Store.Merge;

/**
 * Takes out of a recursion the sets that only hand a join's rows on, as {@code step} does in {@code
 * step(x, y) :- reach(x), edge(x, y). reach(y) :- step(_, y).} Every store on a cycle adds to each
 * hop's latency, and holds its rows in memory. Such a set is derived afterwards, if it is needed.
 */
final class InlineRelations {
  private final Worklist worklist;
  private final List<Definition> group;

  private InlineRelations(List<Definition> group, Worklist worklist) {
    this.group = new ArrayList<>(group);
    this.worklist = worklist;
  }

  /** Defines what is left of the group, and each relation that has left it. */
  static void define(List<Definition> group, Worklist worklist) {
    InlineRelations inlineRelations = new InlineRelations(group, worklist);
    while (inlineRelations.takeOneOut()) {}
    worklist.define(List.copyOf(inlineRelations.group));
  }

  private boolean takeOneOut() {
    for (Definition relation : group) {
      Optional<Clause> join = onlyJoin(relation);
      if (join.isPresent() && isOnlyHandedOn(relation.name())) {
        group.remove(relation);
        group.replaceAll(reader ->
            reader.with(reader.clauses().stream().map(each -> unfold(each, join.get())).toList()));
        worklist.define(relation);
        return true;
      }
    }
    return false;
  }

  /** The set's one clause, if that joins another growing relation with a finished one. */
  private Optional<Clause> onlyJoin(Definition relation) {
    List<String> growing = group.stream().map(Definition::name).toList();
    List<Clause> clauses =
        relation.clauses().stream().filter(each -> !worklist.copiesNothing(each, growing)).toList();
    if (relation.merge() != Merge.SET
        || !(relation.form() instanceof Definition.Free)
        || clauses.size() != 1) {
      return Optional.empty();
    }
    Clause clause = clauses.getFirst();
    return clause.joins() == 2
            && clause.matches(growing).size() == 1
            && !clause.relationsRead().contains(relation.name())
            && clause.body().stream().noneMatch(Goal::canFail)
        ? Optional.of(clause)
        : Optional.empty();
  }

  /** A reader that joined would do so for each repeat, which the set's store removes. */
  private boolean isOnlyHandedOn(String name) {
    return group.stream()
        .flatMap(reader -> reader.clauses().stream())
        .filter(clause -> clause.relationsRead().contains(name))
        .allMatch(clause -> clause.joins() == 1 && clause.relationsRead().size() == 1);
  }

  private static Clause unfold(Clause reader, Clause join) {
    List<Goal.Match> uses = reader.matches(List.of(join.head().relation()));
    if (uses.isEmpty()) {
      return reader;
    }
    List<Goal> inlined = join.inPlaceOf(uses.getFirst().atom(), reader.variables());
    return Simplifier.unify(
        reader.with(
            reader.head(), Lists.concat(inlined, Lists.without(reader.body(), List.copyOf(uses)))));
  }
}
