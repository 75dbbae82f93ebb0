package org.accrete.formats.text;

/** An error in the record being read, whose line number is not yet known. */
final class BadFieldException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Counted from 0. */
  final int field;

  final String problem;
  final String remedy;

  BadFieldException(int field, String problem, String remedy) {
    super(problem);
    this.field = field;
    this.problem = problem;
    this.remedy = remedy;
  }
}
