package org.accrete.language.planner.rewrite;

import java.util.List;
import java.util.Optional;
import org.accrete.base.columns.Type;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.plan.Reduction;
import org.accrete.language.plan.Store.Merge;
import org.accrete.language.planner.clause.Atom;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Definition;
import org.accrete.language.planner.clause.Goal;
import org.accrete.language.planner.clause.Lists;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.lowering.Reducing;
import org.accrete.language.planner.worklist.Worklist;

/**
 * Counts a {@link JoinIndex}'s witnesses once and for all. If the recursion only says which keys
 * are wanted, then each key gets all of its witnesses or none, so the set can be moved whole, and
 * its size is all that anyone reads. What is kept depends on stored relations alone, and not on
 * where the recursion starts.
 */
final class KeptCounts {
  private KeptCounts() {}

  /** Empty unless every clause is guarded in the same way, by goals that see only the key. */
  static Optional<Definition> define(Definition counted, List<JoinIndex> joins, Worklist worklist) {
    if (!joins.stream().allMatch(KeptCounts::isOnlyGuarded)
        || joins.stream().map(KeptCounts::guard).distinct().count() > 1) {
      return Optional.empty();
    }
    List<String> structures =
        joins.stream().map(join -> join.structure(row(join))).sorted().toList();
    String name = Extent.keptName("count of " + structures) + ".counts";
    List<Clause> witnesses =
        joins.stream()
            .map(join -> join.clause().with(Atom.of(name, row(join)), join.joined()))
            .toList();
    List<Long> sources =
        joins.stream().flatMap(join -> join.sources().stream()).distinct().toList();
    JoinIndex first = joins.getFirst();
    List<Register> key = withoutLast(row(first));
    new Reducing(Definition.of(Merge.SET, witnesses).kept(sources), key.size(), worklist)
        .define(Reduction.Function.COUNT, Type.NUMBER);

    Clause clause = first.clause();
    Register size = clause.variables().named("count", Type.NUMBER);
    Atom head = Atom.of(counted.name(), Lists.plus(withoutLast(clause.head().variables()), size));
    Goal sizes = new Goal.Match(Atom.of(name, Lists.plus(key, size)));
    return Optional.of(
        Definition.of(Merge.SET, List.of(clause.with(head, Lists.plus(first.rest(), sizes))))
            .as(counted.form()));
  }

  private static boolean isOnlyGuarded(JoinIndex join) {
    List<Register> head = join.clause().head().variables();
    List<Register> bound = Goal.boundBy(join.joined());
    return head.stream().distinct().count() == head.size()
        && bound.contains(head.getLast())
        && join.rest().stream()
            .flatMap(goal -> goal.variables().stream())
            .filter(bound::contains)
            .allMatch(withoutLast(head)::contains);
  }

  /** The head's columns that the join gives, and the other goals with their variables numbered. */
  private record Guard(List<Integer> counted, List<Goal> goals) {}

  private static Guard guard(JoinIndex join) {
    List<Register> head = join.clause().head().variables();
    List<Register> order = Lists.concat(head, Goal.boundBy(join.rest()));
    return new Guard(
        Lists.positions(head, row(join)),
        join.rest().stream()
            .map(goal -> goal.rename(each -> new Register(order.indexOf(each), each.type())))
            .toList());
  }

  private static List<Register> row(JoinIndex join) {
    return join.clause().head().variables().stream()
        .filter(Goal.boundBy(join.joined())::contains)
        .toList();
  }

  private static List<Register> withoutLast(List<Register> row) {
    return row.subList(0, row.size() - 1);
  }
}
