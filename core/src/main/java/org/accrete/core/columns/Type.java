package org.accrete.core.columns;

import org.accrete.core.wire.Tag;

/**
 * What a column holds. Every value is one {@code long}: floats as {@link Values#ofFloat}, symbols
 * as ids in a {@link SymbolDictionary} dictionary. Two values are equal exactly when their longs
 * are.
 */
public enum Type {
  @Tag(1)
  NUMBER,
  @Tag(2)
  UNSIGNED,
  @Tag(3)
  FLOAT,
  @Tag(4)
  SYMBOL;

  /**
   * Maps a value to a long whose signed order is the type's order; applied twice it gives the value
   * back. Symbols have no such form: compare them with {@link SymbolDictionary#compare}.
   */
  public long sortable(long value) {
    return switch (this) {
      case NUMBER, SYMBOL -> value;
      case UNSIGNED -> value ^ Long.MIN_VALUE;
      case FLOAT -> value ^ ((value >> 63) >>> 1);
    };
  }

  /** The value as the engine holds it, which differs only for -0.0. */
  public long normalize(long value) {
    return this == FLOAT ? Values.ofFloat(Double.longBitsToDouble(value)) : value;
  }

  /** Normalizes the first {@code count} values in place. */
  public void normalize(long[] values, int count) {
    for (int row = 0; this == FLOAT && row < count; row++) {
      values[row] = normalize(values[row]);
    }
  }

  /** The bits of a value that are the same on every node, and so may be hashed for routing. */
  public long portableBits() {
    return this == SYMBOL ? SymbolDictionary.CONTENT_BITS : -1L;
  }
}
