package org.accrete.compiler.planner.stage;

/**
 * What a clause of finished relations is expected to take.
 *
 * @param rows how many it derives, with repeats
 * @param cost in units of reading one row
 */
public record ClauseEstimate(double rows, double cost) {
  /** Of a clause that cannot hold. */
  public static final ClauseEstimate NOTHING = new ClauseEstimate(0, 0);
}
