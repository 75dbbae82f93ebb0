package org.accrete.compiler.planner.logical;

import java.util.List;
import java.util.Optional;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * A recursion of one relation may pass on a key that only its seeds give, such as a threshold or a
 * source. Its links can be derived apart from it once they are joined with the values of that key.
 *
 * @param keys those values
 * @param relation has the same rows as before, but each recursive clause also reads the keys
 */
public record SeededKeys(Definition keys, Definition relation) {
  /** Empty if there is no such key. The name is for the keys. */
  public static Optional<SeededKeys> of(LogicalProgram.Stratum stratum, String name) {
    List<Clause> steps = stratum.clauses().stream().filter(stratum::isRecursive).toList();
    List<Clause> seeds = Lists.without(stratum.clauses(), steps);
    List<Integer> columns =
        stratum.invariantColumns().stream()
            .filter(column -> steps.stream().anyMatch(step -> isUnbound(step, column, stratum)))
            .toList();
    if (columns.isEmpty() || seeds.isEmpty()) {
      return Optional.empty();
    }
    Definition keys =
        Definition.of(
            Merge.SET,
            seeds.stream().map(seed -> seed.deriving(name, seed.head().at(columns))).toList());
    Definition relation =
        stratum
            .definitions()
            .getFirst()
            .rewriteClauses(clause ->
                List.of(
                    steps.contains(clause)
                        ? clause.and(new Goal.Match(Atom.of(name, clause.head().at(columns))))
                        : clause));
    return Optional.of(new SeededKeys(keys.stored(), relation));
  }

  private static boolean isUnbound(Clause step, int column, LogicalProgram.Stratum stratum) {
    List<Goal> finished = Lists.without(step.body(), List.copyOf(step.matches(stratum.names())));
    Register key = step.head().at(column);
    return !Goal.boundBy(Goal.evaluable(finished)).contains(key);
  }
}
