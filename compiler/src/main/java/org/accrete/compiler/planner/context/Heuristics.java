package org.accrete.compiler.planner.context;

/** The guesses that the logical passes and the physical planner share. */
public final class Heuristics {
  /** The share of rows that pass a test about which nothing is known. */
  public static final double DEFAULT_SELECTIVITY = 0.5;

  /** How many values a {@code range} has if its bounds are not known. */
  public static final double DEFAULT_RANGE_LENGTH = 100;

  /** A recursion derives this many rows for each that it starts from. */
  public static final double RECURSION_GROWTH = 1000;

  /** A restriction is worth following if it leaves at most one row in this many. */
  public static final int SELECTIVE_RATIO = 8;

  /** A query that starts from this many keys or fewer is a lookup... */
  public static final int LOOKUP_KEYS = 16;

  /** ...and so is one that starts from one row for every so many of the relation that it reads. */
  public static final int LOOKUP_RATIO = 4096;

  private Heuristics() {}
}
