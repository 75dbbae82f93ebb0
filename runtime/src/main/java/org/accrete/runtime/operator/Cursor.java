package org.accrete.runtime.operator;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.accrete.runtime.state.FiringMarks;

/** How far some operators have got through their input: values that are read back in order. */
final class Cursor {
  private long[] values = new long[0];
  private boolean[] isSymbol = new boolean[0];
  private int size;
  private int read;

  void clear() {
    size = 0;
  }

  void put(long value) {
    put(value, false);
  }

  void put(long value, boolean symbol) {
    if (size == values.length) {
      values = Arrays.copyOf(values, 2 * size + 4);
      isSymbol = Arrays.copyOf(isSymbol, values.length);
    }
    isSymbol[size] = symbol;
    values[size++] = value;
  }

  void putAll(Cursor other) {
    for (int at = 0; at < other.size; at++) {
      put(other.values[at], other.isSymbol[at]);
    }
  }

  long next() {
    return values[Objects.checkIndex(read++, size)];
  }

  int nextInt() {
    return Math.toIntExact(next());
  }

  FiringMarks.Values export() {
    return new FiringMarks.Values(
        Arrays.stream(values, 0, size).boxed().toList(),
        IntStream.range(0, size).filter(at -> isSymbol[at]).boxed().toList());
  }

  static Cursor of(FiringMarks.Values exported) {
    Cursor cursor = new Cursor();
    exported.numbers().forEach(cursor::put);
    exported.symbols().forEach(at -> cursor.isSymbol[at] = true);
    return cursor;
  }
}
