package org.accrete.benchmarks.series;

import java.util.List;
import java.util.Locale;
import org.accrete.client.api.QueryStatus;

/**
 * How one step went.
 *
 * @param machines how many nodes were up when it began
 * @param seconds until a query was complete, or a load had all of its copies
 * @param epochs how many began meanwhile
 */
public record StepRecord(
    String step,
    long rows,
    int machines,
    long beganMillis,
    double seconds,
    long epochs,
    Outcome outcome,
    String note,
    List<Phase> phases,
    List<QueryStatus.Recovery> recoveries) {

  /** How a step ended. */
  public enum Outcome {
    /** A load has no digest. The queries after it check its rows. */
    LOADED,
    EXACT,
    WRONG,
    UNFINISHED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The times are seconds since the step began. */
  public record Phase(String title, double from, double to) {}

  public boolean succeeded() {
    return outcome == Outcome.LOADED || outcome == Outcome.EXACT;
  }

  public String summary() {
    return String.format(
            Locale.ROOT, "%s: %.1f s, %s, %d epochs. %s", step, seconds, outcome, epochs, note)
        .strip();
  }
}
