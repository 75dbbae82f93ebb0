package org.accrete.verification.programs;

/** How much of the language an example may use. */
public enum Dialect {
  /** All of it. */
  WHOLE,
  /** Every rule shape, but only the small integers and opaque symbols that other solvers have. */
  PORTABLE
}
