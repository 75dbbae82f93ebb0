package org.accrete.core.columns;

import java.nio.ByteBuffer;

/**
 * A column as bytes between nodes, with each run of equal values written once if that is shorter.
 *
 * <p>Such a column is a marker, a bit for each row that begins a run, and the runs' values in the
 * form of {@link ColumnCodec}. Any other is a different marker and all its values in that form, or
 * in that of {@link BitPackedCodec}.
 */
public final class RunLengthCodec {
  private static final int PLAIN = 0;
  private static final int RUNS = 1;
  private static final int PACKED = 2;
  private static final int FEWEST_ROWS = 16;
  private static final int PAIRS_SAMPLED = 16;

  private RunLengthCodec() {}

  /** Appends {@code values[0..rows)}, which it may overwrite. */
  public static void write(
      ByteSink out, Type type, long[] values, int rows, SymbolDictionary symbols) {
    if (!hasRuns(values, rows)) {
      ColumnCodec.write(out.putByte(PLAIN), type, values, rows, symbols);
      return;
    }
    out.putByte(RUNS);
    int bitmap = out.claim(Math.ceilDiv(rows, Byte.SIZE));
    int runs = 0;
    long last = ~values[0];
    for (int first = 0; first < rows; first += Long.SIZE) {
      int end = Math.min(rows, first + Long.SIZE);
      long starts = starts(values, first, end, last);
      last = values[end - 1];
      ColumnCodec.LONGS.set(out.array(), bitmap + first / Byte.SIZE, starts);
      for (; starts != 0; starts &= starts - 1) {
        values[runs++] = values[first + Long.numberOfTrailingZeros(starts)];
      }
    }
    ColumnCodec.write(out, type, values, runs, symbols);
  }

  /**
   * As {@link #write}, but to the bit. If they {@code areKeys}, their hashes chose one partition.
   */
  public static void writeTightly(
      ByteSink out, Type type, long[] values, int rows, SymbolDictionary symbols, boolean areKeys) {
    if (type == Type.SYMBOL || rows == 0 || hasRuns(values, rows)) {
      write(out, type, values, rows, symbols);
    } else {
      BitPackedCodec.write(out.putByte(PACKED), values, rows, areKeys);
    }
  }

  /** Reads into {@code values[0..rows)}, from a buffer that {@link ColumnCodec#read} accepts. */
  public static void read(
      ByteBuffer in, Type type, long[] values, int rows, SymbolDictionary symbols) {
    int form = in.get();
    if (form == PLAIN) {
      ColumnCodec.read(in, type, values, rows, symbols);
      return;
    } else if (form == PACKED) {
      BitPackedCodec.read(in, values, rows);
      return;
    }
    byte[] bytes = in.array();
    int bitmap = in.position();
    int runs = 0;
    for (int i = 0; i < Math.ceilDiv(rows, Byte.SIZE); i++) {
      runs += Integer.bitCount(in.get() & 0xFF);
    }
    ColumnCodec.read(in, type, values, runs, symbols);
    int run = runs - 1;
    int row = rows;
    while (row % Byte.SIZE != 0) {
      values[--row] = values[run];
      run -= bytes[bitmap + row / Byte.SIZE] >> (row % Byte.SIZE) & 1;
    }
    for (int at = row / Byte.SIZE - 1; at >= 0; at--) {
      int starts = bytes[bitmap + at];
      for (int bit = Byte.SIZE - 1; bit >= 0; bit--) {
        values[at * Byte.SIZE + bit] = values[run];
        run -= starts >> bit & 1;
      }
    }
  }

  /** A bit for each of up to 64 values that differs from the one before it. */
  private static long starts(long[] values, int from, int to, long before) {
    long starts = 0;
    for (int row = to - 1; row > from; row--) {
      starts = (starts | differ(values[row], values[row - 1])) << 1;
    }
    return starts | differ(values[from], before);
  }

  private static long differ(long one, long other) {
    long change = one ^ other;
    return (change | -change) >>> (Long.SIZE - 1);
  }

  /** A guess from a few pairs of neighbours. A constant column is left alone: it takes no bytes. */
  private static boolean hasRuns(long[] values, int rows) {
    int alike = 0;
    for (int pair = 0; pair < PAIRS_SAMPLED && rows >= FEWEST_ROWS; pair++) {
      int row = pair * (rows - 1) / PAIRS_SAMPLED;
      alike += values[row] == values[row + 1] ? 1 : 0;
    }
    return alike >= PAIRS_SAMPLED / 8 && !(alike == PAIRS_SAMPLED && isConstant(values, rows));
  }

  private static boolean isConstant(long[] values, int rows) {
    long differences = 0;
    for (int row = 1; row < rows; row++) {
      differences |= values[row] ^ values[0];
    }
    return differences == 0;
  }
}
