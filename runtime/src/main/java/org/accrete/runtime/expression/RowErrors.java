package org.accrete.runtime.expression;

import java.util.Arrays;
import org.accrete.core.plan.EvaluationError;

/** The first error that each row met. It costs nothing while no row has one. */
final class RowErrors {
  private final byte[] codes;
  private boolean any;

  RowErrors(int maxRows) {
    codes = new byte[maxRows];
  }

  /** Returns 0, to stand in for the value that could not be computed. */
  long raise(int row, EvaluationError.Kind kind) {
    any = true;
    if (codes[row] == 0) {
      codes[row] = kind.code();
    }
    return 0;
  }

  /** Raises whatever the row met elsewhere, if anything. */
  void inherit(int row, RowErrors other) {
    if (other.has(row)) {
      raise(row, EvaluationError.Kind.ofCode(other.codes[row]));
    }
  }

  boolean any() {
    return any;
  }

  boolean has(int row) {
    return codes[row] != 0;
  }

  byte code(int row) {
    return codes[row];
  }

  void copyTo(byte[] out, int rows) {
    System.arraycopy(codes, 0, out, 0, rows);
  }

  void clear() {
    if (any) {
      Arrays.fill(codes, (byte) 0);
      any = false;
    }
  }
}
