package org.accrete.language.planner.rewrite;

import java.util.List;
import java.util.Optional;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.planner.Situation;
import org.accrete.language.planner.clause.Atom;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Goal;

/**
 * Remembers how much of a join the queries before have needed, so that a {@link JoinIndex} is built
 * only for one that is used heavily, and never by the first query. A recursion keeps a sample of
 * the keys that it looked up, once for each order of magnitude of the rows that it started from.
 *
 * @param join the name of the index that could be built
 * @param keys how many keys it would have
 */
record Demand(Situation situation, String join, double keys) {
  private static final int SAMPLED_KEYS = 1024;

  /** A query is heavy if it looks up one key in this many. */
  private static final int HEAVY = 16;

  boolean isHeavy() {
    return situation.sealed().entrySet().stream()
        .filter(table -> table.getKey().startsWith(join + ".demand"))
        .anyMatch(table -> table.getValue().statistics().rows() * oneIn() * HEAVY >= keys);
  }

  /** A clause that samples the keys as the atom's facts fire, unless that has been done. */
  Optional<Clause> sampling(Clause clause, Goal.Match fired, List<Register> key, long seeds) {
    String name = join + ".demand" + Long.toString(seeds).length();
    List<Goal> body = List.of(fired, Goal.oneIn(oneIn(), List.copyOf(key)));
    return situation.sealed().containsKey(name)
        ? Optional.empty()
        : Optional.of(clause.with(Atom.of(name, key), body));
  }

  private long oneIn() {
    return Long.highestOneBit((long) keys / SAMPLED_KEYS + 1);
  }
}
