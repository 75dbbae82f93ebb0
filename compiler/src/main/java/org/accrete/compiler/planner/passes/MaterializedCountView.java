package org.accrete.compiler.planner.passes;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.lowering.ReductionPlanner;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Store.Merge;

/**
 * Counts a {@link MaterializedJoinView}'s witnesses once and for all. If the recursion only says
 * which keys are wanted, then each key gets all of its witnesses or none, so the set can be moved
 * whole, and its size is all that anyone reads. What is kept depends on stored relations alone, and
 * not on where the recursion starts.
 */
final class MaterializedCountView {
  private MaterializedCountView() {}

  /** Empty unless every clause is guarded in the same way, by goals that see only the key. */
  static Optional<Definition> define(
      Definition counted, List<MaterializedJoinView> joins, Worklist worklist) {
    if (!joins.stream().allMatch(MaterializedCountView::isOnlyGuarded)
        || joins.stream().map(MaterializedCountView::guard).distinct().count() > 1) {
      return Optional.empty();
    }
    List<String> structures =
        joins.stream().map(join -> join.structure(row(join))).sorted().toList();
    String name = RelationStats.cachedName("count of " + structures) + ".counts";
    List<Clause> witnesses =
        joins.stream()
            .map(join -> join.clause().with(Atom.of(name, row(join)), join.joined()))
            .toList();
    List<Long> sources =
        joins.stream().flatMap(join -> join.sources().stream()).distinct().toList();
    MaterializedJoinView first = joins.getFirst();
    List<Register> key = withoutLast(row(first));
    new ReductionPlanner(Definition.of(Merge.SET, witnesses).cached(sources), key.size(), worklist)
        .define(Reduction.Function.COUNT, Type.NUMBER);

    Clause clause = first.clause();
    Register size = clause.variables().named("count", Type.NUMBER);
    Atom head = Atom.of(counted.name(), Lists.plus(withoutLast(clause.head().variables()), size));
    Goal sizes = new Goal.Match(Atom.of(name, Lists.plus(key, size)));
    return Optional.of(
        Definition.of(Merge.SET, List.of(clause.with(head, Lists.plus(first.rest(), sizes))))
            .as(counted.form()));
  }

  private static boolean isOnlyGuarded(MaterializedJoinView join) {
    List<Register> head = join.clause().head().variables();
    List<Register> bound = Goal.boundBy(join.joined());
    return head.stream().distinct().count() == head.size()
        && join.rest().stream().noneMatch(Goal::canFail)
        && bound.contains(head.getLast())
        && join.rest().stream()
            .flatMap(goal -> goal.variables().stream())
            .filter(bound::contains)
            .allMatch(withoutLast(head)::contains);
  }

  /** The head's columns that the join gives, and the other goals with their variables numbered. */
  private record Guard(List<Integer> counted, List<Goal> goals) {}

  private static Guard guard(MaterializedJoinView join) {
    List<Register> head = join.clause().head().variables();
    List<Register> order = Lists.concat(head, Goal.boundBy(join.rest()));
    return new Guard(
        Lists.positions(head, row(join)),
        join.rest().stream()
            .map(goal -> goal.rename(each -> new Register(order.indexOf(each), each.type())))
            .toList());
  }

  private static List<Register> row(MaterializedJoinView join) {
    return join.clause().head().variables().stream()
        .filter(Goal.boundBy(join.joined())::contains)
        .toList();
  }

  private static List<Register> withoutLast(List<Register> row) {
    return row.subList(0, row.size() - 1);
  }
}
