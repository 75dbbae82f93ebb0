package org.accrete.core.plan;

import java.util.ArrayList;
import java.util.List;
import org.accrete.core.columns.Type;

/**
 * An aggregate inside a recursion. A group is told how many rows to expect, and has its result as
 * soon as that many distinct ones have come. The result depends only on the set of the group's
 * rows, so they may come twice and in any order.
 *
 * <p>A row is the group, any columns that tell it from the group's other rows, the value columns,
 * and a kind: {@link #MATCH}, {@link #MISS}, or else the number of rows that it announces. A result
 * is the group, a value and a status: 0, {@link #NO_RESULT}, or an error's code.
 *
 * @param valueColumns the last of them is aggregated; a count needs none
 * @param distinct whether matches with equal value columns count once
 * @param fraction from 0 to 1, for a quantile
 * @param announcements how many distinct announcements each group gets. Their numbers add up
 * @param rule reported as a {@link EvaluationError.Kind#CYCLE} if an announced group still waits at
 *     the fixpoint; negative if that is no error
 */
public record Countdown(
    int groupColumns,
    int valueColumns,
    Function function,
    boolean distinct,
    double fraction,
    int announcements,
    int rule) {
  /** The kind of a row that is aggregated. */
  public static final long MATCH = -1;

  /** The kind of a row that only says that an expected match will not come. */
  public static final long MISS = -2;

  /** The status of a group with too few matches for the function. Its value is zero, or empty. */
  public static final long NO_RESULT = -1;

  /** As in the rule language. */
  public enum Function {
    COUNT,
    SUM,
    MIN,
    MAX,
    MEAN,
    STDDEV,
    QUANTILE
  }

  /** The types of the results, given those of the rows. */
  public List<Type> resultTypes(List<Type> rowTypes) {
    List<Type> types = new ArrayList<>(rowTypes.subList(0, groupColumns));
    types.add(
        switch (function) {
          case COUNT -> Type.NUMBER;
          case SUM, MIN, MAX -> rowTypes.get(rowTypes.size() - 2);
          case MEAN, STDDEV, QUANTILE -> Type.FLOAT;
        });
    types.add(Type.NUMBER);
    return List.copyOf(types);
  }
}
