package org.accrete.compiler.planner.analysis;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/** The fraction of a relation's rows that pass a comparison with a constant, from its sample. */
public final class SampledSelectivity {
  /** A smaller sample says less than the usual guess. */
  private static final int FEWEST_ROWS = 32;

  private SampledSelectivity() {}

  /** Empty unless the condition compares a constant with a column of one of the body's tables. */
  public static Optional<Double> of(
      Expression condition, List<Goal> body, Function<String, Optional<RelationStats>> tables) {
    if (!(condition instanceof Expression.Apply(ScalarOperator operator, var sides, _))) {
      return Optional.empty();
    }
    int sign = sides.getFirst() instanceof Register ? 1 : -1;
    List<Expression> ordered = sign > 0 ? sides : sides.reversed();
    if (!(ordered.getFirst() instanceof Register variable
        && ordered.getLast() instanceof Expression.Constant(long bits, Type type))) {
      return Optional.empty();
    }
    for (Goal.Match match : Lists.ofKind(Goal.Match.class, body)) {
      Atom atom = match.atom();
      Optional<RelationStats> table =
          atom.variables().contains(variable) ? tables.apply(atom.relation()) : Optional.empty();
      if (table.isPresent() && table.get().rows() >= FEWEST_ROWS) {
        long[] values = table.get().sampleOf(atom.columnsOf(List.of(variable)).getFirst());
        return test(operator)
            .filter(_ -> values.length >= FEWEST_ROWS)
            .map(passes -> {
              long limit = type.sortable(bits);
              long hits =
                  Arrays.stream(values)
                      .filter(each ->
                          passes.test(
                              sign * Integer.signum(Long.compare(type.sortable(each), limit))))
                      .count();
              return (hits + 0.1) / (values.length + 0.1);
            });
      }
    }
    return Optional.empty();
  }

  /** On the sign of a comparison. */
  private static Optional<IntPredicate> test(ScalarOperator operator) {
    return switch (operator) {
      case LESS -> Optional.of(sign -> sign < 0);
      case LESS_OR_EQUAL -> Optional.of(sign -> sign <= 0);
      case GREATER -> Optional.of(sign -> sign > 0);
      case GREATER_OR_EQUAL -> Optional.of(sign -> sign >= 0);
      case NOT_EQUAL -> Optional.of(sign -> sign != 0);
      default -> Optional.empty();
    };
  }
}
