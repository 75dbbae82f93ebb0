package org.accrete.language.planner.stage;

/**
 * What a clause of finished relations is expected to take.
 *
 * @param rows how many it derives, with repeats
 * @param cost in units of reading one row
 */
public record Estimate(double rows, double cost) {
  /** Of a clause that cannot hold. */
  public static final Estimate NOTHING = new Estimate(0, 0);
}
