package org.accrete.core.plan;

/**
 * A rule met a value that it could not compute. The engine drops that row, remembers the error and
 * goes on: only the planner can tell whether it happened on final values, and so fails the query.
 */
public record EvaluationError(int rule, Kind kind) {
  /** Why a value could not be computed. */
  public enum Kind {
    OVERFLOW,
    DIVISION_BY_ZERO,
    NOT_A_NUMBER,
    BAD_ARGUMENT,
    SYMBOL_TOO_LONG,
    STEP_TOO_SMALL,
    MATCH_TOO_COSTLY,
    /** A group of a {@link Countdown} never got all its rows. */
    CYCLE;

    /** How the kind is written in a column, where 0 means no error. */
    public byte code() {
      return (byte) (ordinal() + 1);
    }

    public static Kind ofCode(long code) {
      return values()[(int) code - 1];
    }
  }
}
