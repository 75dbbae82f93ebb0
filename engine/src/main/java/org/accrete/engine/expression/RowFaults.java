package org.accrete.engine.expression;

import java.util.Arrays;
import org.accrete.language.plan.Fault;

/** The first fault that each row met. It costs nothing while no row faults. */
final class RowFaults {
  private final byte[] codes;
  private boolean any;

  RowFaults(int maxRows) {
    codes = new byte[maxRows];
  }

  /** Returns 0, to stand in for the value that could not be computed. */
  long raise(int row, Fault.Kind kind) {
    any = true;
    if (codes[row] == 0) {
      codes[row] = kind.code();
    }
    return 0;
  }

  /** Raises whatever the row met elsewhere, if anything. */
  void inherit(int row, RowFaults other) {
    if (other.has(row)) {
      raise(row, Fault.Kind.ofCode(other.codes[row]));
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
