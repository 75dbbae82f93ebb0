package org.accrete.verification.programs;

/** How much of the language an example may use. */
public enum Dialect {
  /** All but what the next two add. The simulator's seeds are drawn in this dialect. */
  WHOLE,
  /** All of it, with the mathematical functions used often. */
  MATHEMATICAL,

  /** As {@link #WHOLE}, with orders, limits, ranks, quantiles, deviations and conditionals. */
  ORDERED,
  /** Every rule shape, but only the small integers and opaque symbols that other solvers have. */
  PORTABLE
}
