package org.accrete.compiler.planner.worklist;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.StructuralIdentity;
import org.accrete.compiler.planner.stage.AccessPathEnumerator;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.core.plan.Store.Merge;

/**
 * Cuts a clause where it would otherwise build an index only to read a large part of it. What has
 * been joined so far becomes a small relation, and the large one is scanned against that. It also
 * cuts where what has been joined has many repeats.
 */
final class PrefixMaterializer {
  private PrefixMaterializer() {}

  /** Defines the part that it cuts off, if it does. The clause reads only finished relations. */
  static Clause cut(Clause clause, AccessPathEnumerator accessPaths, Worklist worklist) {
    Optional<List<Goal>> cut = clause.joins() > 1 ? accessPaths.cut(clause) : Optional.empty();
    if (cut.isEmpty()) {
      return clause;
    }
    List<Goal> later = cut.get();
    Clause done = clause.prefix("", later);
    // Another query's index can move the cut, so the name depends on what the table holds.
    String label = "first joins of " + StageBuilder.displayName(clause.head().relation());
    Atom prefix = Atom.of(StructuralIdentity.of(label, done), done.head().variables());
    worklist.define(Definition.of(Merge.SET, List.of(clause.with(prefix, done.body()))));
    return clause.with(clause.head(), Lists.plus(later, new Goal.Match(prefix)));
  }
}
