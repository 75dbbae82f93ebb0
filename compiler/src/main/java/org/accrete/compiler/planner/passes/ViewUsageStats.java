package org.accrete.compiler.planner.passes;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.core.plan.Expression.Register;

/**
 * Remembers how much of a join the queries before have needed, so that a {@link
 * MaterializedJoinView} is built only for one that is used heavily, and never by the first query. A
 * recursion keeps a sample of the keys that it looked up, once for each order of magnitude of the
 * rows that it started from.
 *
 * @param join the name of the index that could be built
 * @param keys how many keys it would have
 */
record ViewUsageStats(PlanningContext context, String join, double keys) {
  private static final int SAMPLED_KEYS = 1024;

  /** A query is heavy if it looks up one key in this many. */
  private static final int HEAVY = 16;

  boolean isHeavy() {
    return context.sealed().entrySet().stream()
        .filter(table -> table.getKey().startsWith(join + ".demand"))
        .anyMatch(table -> table.getValue().statistics().rows() * oneIn() * HEAVY >= keys);
  }

  /** A clause that samples the keys as the atom's facts fire, unless that has been done. */
  Optional<Clause> sampling(Clause clause, Goal.Match fired, List<Register> key, long seeds) {
    String name = join + ".demand" + Long.toString(seeds).length();
    List<Goal> body = List.of(fired, Goal.oneIn(oneIn(), List.copyOf(key)));
    return context.sealed().containsKey(name)
        ? Optional.empty()
        : Optional.of(clause.with(Atom.of(name, key), body));
  }

  private long oneIn() {
    return Long.highestOneBit((long) keys / SAMPLED_KEYS + 1);
  }
}
