package org.accrete.compiler.syntax;

import org.accrete.compiler.program.ProgramError;

/** The parts of Soufflé that Accrete recognises and refuses by name. */
enum UnsupportedFeature {
  RECORDS("records are", "give each field a column of its own"),
  ALGEBRAIC_TYPES(
      "algebraic data types (ADTs) are", "use one relation for each branch, or a column as a tag"),
  FUNCTORS(
      "user-defined functors are", "use the built-in operators, or load the values as a relation"),
  USER_AGGREGATES("user-defined aggregates are", "use count, sum, min, max or mean"),
  CHOICE("choice-domain is", "mark the last column `min` or `max` to keep one row for each key"),
  EQUIVALENCE(
      "eqrel (equivalence relations) is",
      "write rules for reflexivity, symmetry and transitivity, or label classes in a `min` column"),
  SUBSUMPTION(
      "subsumption is",
      "mark the last column instead, as in `.decl best(x: number, min d: number)`"),
  LATTICES("lattices are", "mark the last column `min`, `max`, `union` or `count`"),
  PREPROCESSOR(
      "preprocessor lines are",
      "write `.include` or `.param`, or run the C preprocessor first; comments start with `//`"),
  LIMIT_SIZE(".limitsize is", "bound the recursion with a test, or give the query a time limit"),
  ORD("ord is", "compare symbols directly: they order by their bytes"),
  AUTOINC(
      "autoinc (the counter `$`) is", "compute an id from the row's values, or rank with `count`"),
  ITERATION("recursive_iteration_cnt is", "there are no rounds: carry a depth in a `min` column");

  private final String subject;
  private final String remedy;

  UnsupportedFeature(String subject, String remedy) {
    this.subject = subject;
    this.remedy = remedy;
  }

  ProgramError at(SourceSpan span) {
    return span.error(subject + " not supported", remedy);
  }
}
