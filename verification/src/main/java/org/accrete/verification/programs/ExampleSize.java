package org.accrete.verification.programs;

/** How big an example is to be, and how much the reference evaluator may spend on it. */
public enum ExampleSize {
  /** Random rules over a few dozen rows. */
  SMALL(300_000, 3_000),
  /**
   * A {@link ClassicProgram} recursion over a few hundred edges, perhaps with random rules on top.
   */
  DEEP(350_000, 3_000),
  /** One of {@link ClassicProgram#BRITTLE} over a tree. */
  BRITTLE(350_000, 3_000),
  /** One of {@link ClassicProgram#COMPONENTS}, mostly over trees, where every link matters. */
  COMPONENTS(4_000_000, 3_000),
  /** A random recursion that aggregates and negates along the links of a few dozen keys. */
  TREES(1_000_000, 3_000),
  /** A random recursion by steps over a graph of a few vertices. */
  STEPS(2_000_000, 3_000),
  /** Random rules over enough rows to pass the block sizes that no setting can shrink. */
  LARGE(1_000_000, 200_000);

  final long steps;
  final int mostRows;

  ExampleSize(long steps, int mostRows) {
    this.steps = steps;
    this.mostRows = mostRows;
  }
}
