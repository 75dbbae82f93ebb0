package org.accrete.compiler.program;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.IoDirective;
import org.accrete.core.rows.Ordering;

/**
 * A declared relation. Its rows may come from input, facts and rules all at once, and are merged
 * alike.
 *
 * @param inputs its {@code .input} directives
 * @param outputs its {@code .output} directives
 * @param assertion present if any row of this relation fails the query
 */
public record Relation(
    String name,
    List<Column> columns,
    Mark mark,
    List<IoDirective> inputs,
    List<IoDirective> outputs,
    boolean printSize,
    Optional<Assertion> assertion,
    Ordering ordering) {
  /** With all its rows, in any order. */
  public Relation(
      String name,
      List<Column> columns,
      Mark mark,
      List<IoDirective> inputs,
      List<IoDirective> outputs,
      boolean printSize,
      Optional<Assertion> assertion) {
    this(name, columns, mark, inputs, outputs, printSize, assertion, Ordering.NONE);
  }

  /** A column, with the primitive type under whatever it was declared as. */
  public record Column(String name, Type type) {}

  /** How the last column merges. */
  public enum Mark {
    NONE,
    MIN,
    MAX,
    UNION,
    COUNT;

    /** Whether a row's last column may be replaced by a better value. */
    public boolean improves() {
      return this == MIN || this == MAX || this == COUNT;
    }
  }

  public int arity() {
    return columns.size();
  }

  public boolean isInput() {
    return !inputs.isEmpty();
  }

  /** Whether it is an input that the cluster fills, from a data set's record of its snapshots. */
  public boolean isRecorded() {
    return isInput() && inputs.stream().allMatch(input -> input.snapshotsOf().isPresent());
  }

  public boolean isOutput() {
    return !outputs.isEmpty();
  }

  /**
   * Whether a query must derive all of it: to write it, to count it, or to see that it is empty.
   */
  public boolean isRequired() {
    return isOutput() || printSize || assertion.isPresent();
  }

  /** The types that heads, facts and input files write. */
  public List<Type> types() {
    return columns.stream().map(Column::type).toList();
  }

  /** The types that bodies read and results hold: a {@code count} column reads as a number. */
  public List<Type> readTypes() {
    List<Type> types = new ArrayList<>(types());
    if (mark == Mark.COUNT) {
      types.set(arity() - 1, Type.NUMBER);
    }
    return List.copyOf(types);
  }
}
