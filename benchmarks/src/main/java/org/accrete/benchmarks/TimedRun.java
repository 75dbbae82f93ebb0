package org.accrete.benchmarks;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One timed run.
 *
 * @param system accrete, one-thread, duckdb or spark
 * @param perRow only for Accrete
 * @param note what was lost and when, or what went wrong
 */
record TimedRun(
    String workload,
    String system,
    Phase phase,
    double seconds,
    @Nullable Long tuplesJoined,
    @Nullable RowCost perRow,
    Verdict verdict,
    String note) {

  static final String ACCRETE = "accrete";

  /** What was timed. */
  enum Phase {
    /** Until the last copy exists. */
    LOAD,
    /** The first query on fresh data, which builds whatever indexes it needs. */
    FIRST,
    /** A later one, with no fault. */
    KEPT,
    /** A first query, with a machine lost while it ran: the number that matters. */
    LOST,
    /** A later one, with a machine lost while it ran. */
    KEPT_LOST,
    /** One that was over before the loss could touch it. It counts for nothing. */
    MISSED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** How the answer compares with the expected one. */
  enum Verdict {
    EXACT,
    /** Equal to the first run's, where the data is too large for any independent answer. */
    CONSISTENT,
    WRONG,
    /** There is no answer: the run failed, or reached the time limit. */
    UNFINISHED,
    /** There is nothing to compare: a load. */
    UNCHECKED
  }

  static TimedRun load(
      Workload workload, String system, double seconds, @Nullable RowCost perRow, String note) {
    return new TimedRun(
        workload.toString(), system, Phase.LOAD, seconds, null, perRow, Verdict.UNCHECKED, note);
  }

  static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
