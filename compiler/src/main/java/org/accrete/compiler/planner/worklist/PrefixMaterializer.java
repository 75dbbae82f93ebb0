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
 *
 * <p>Before a negation, that scan finds the few keys that are present, and only those are negated.
 */
final class PrefixMaterializer {
  private PrefixMaterializer() {}

  /** Defines the part that it cuts off, if it does. The clause reads only finished relations. */
  static Clause cut(Clause clause, AccessPathEnumerator accessPaths, Worklist worklist) {
    Optional<List<Goal>> cut =
        clause.body().stream().filter(Goal::needsOrdering).count() > 1
            ? accessPaths.cut(clause)
            : Optional.empty();
    if (cut.isEmpty()) {
      return clause;
    }
    List<Goal> later = cut.get();
    Goal prefix =
        new Goal.Match(define("first joins of ", clause, clause.prefix("", later), worklist));
    if (later.getFirst() instanceof Goal.Absent(Atom atom)
        && prefix.binds().containsAll(atom.variables())) {
      Atom keys = Atom.of("", atom.variables().stream().distinct().toList());
      Atom present =
          define(
              "keys found for ",
              clause,
              clause.with(keys, List.of(prefix, new Goal.Match(atom))),
              worklist);
      later = Lists.plus(later.subList(1, later.size()), new Goal.Absent(present));
    }
    return clause.with(clause.head(), Lists.plus(later, prefix));
  }

  /** Another query's index can move a cut, so the name depends on what the table holds. */
  private static Atom define(String label, Clause whole, Clause part, Worklist worklist) {
    String name =
        StructuralIdentity.of(label + StageBuilder.displayName(whole.head().relation()), part);
    Clause named = part.deriving(name, part.head().variables());
    worklist.define(Definition.of(Merge.SET, List.of(named)));
    return named.head();
  }
}
