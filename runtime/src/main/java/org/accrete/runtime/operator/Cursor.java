package org.accrete.runtime.operator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.runtime.state.FiringMarks;

/** How far some operators have got through their input: values that are read back in order. */
final class Cursor {
  /** A firing that would need more text than this to be saved is not saved. */
  private static final int MOST_SYMBOL_BYTES = 4096;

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

  /** The values in a form that means the same on any node, unless their symbols are too long. */
  Optional<FiringMarks.Values> export(SymbolDictionary symbols) {
    List<Long> numbers = new ArrayList<>();
    Map<Integer, String> texts = new TreeMap<>();
    long bytes = 0;
    for (int at = 0; at < size; at++) {
      numbers.add(isSymbol[at] ? 0 : values[at]);
      if (isSymbol[at]) {
        bytes += symbols.length(values[at]);
        if (bytes > MOST_SYMBOL_BYTES) {
          return Optional.empty();
        }
        texts.put(at, new String(symbols.bytes(values[at]), ISO_8859_1));
      }
    }
    return Optional.of(new FiringMarks.Values(numbers, texts));
  }

  static Cursor of(FiringMarks.Values exported, SymbolDictionary symbols) {
    Cursor cursor = new Cursor();
    for (long number : exported.numbers()) {
      String text = exported.symbols().get(cursor.size);
      cursor.put(text == null ? number : symbols.intern(text.getBytes(ISO_8859_1)), text != null);
    }
    return cursor;
  }
}
