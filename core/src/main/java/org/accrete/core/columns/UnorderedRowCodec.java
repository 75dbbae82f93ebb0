package org.accrete.core.columns;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Rows as few bytes, where their order does not matter. For one thread at a time.
 *
 * <p>The rows are put roughly in the order of one column, the <i>lead</i>. Each column of numbers
 * is then a base and {@link VariableWidths}: the distances from the base, from the row before, or
 * from the row's lead, whichever a sample shows to be shortest. So two ids that lie close together
 * cost little more than one.
 */
public final class UnorderedRowCodec {
  private static final int FROM_BASE = 0;
  private static final int FROM_LAST = 1;
  private static final int FROM_LEAD = 2;

  private static final int SAMPLED = 15;

  private final List<Type> types;
  private final int lead;
  private final VariableWidths widths;
  private final long[] sample = new long[SAMPLED];
  private long[] leads = {};
  private long[] ordered = {};
  private int[] places = {};

  /**
   * For at most so many rows at once. The lead is the first of the {@code key} that is a number.
   */
  public UnorderedRowCodec(List<Type> types, List<Integer> key, int mostRows) {
    this.types = types;
    lead = key.stream().filter(column -> types.get(column) != Type.SYMBOL).findFirst().orElse(-1);
    widths = new VariableWidths(mostRows);
  }

  /** Appends {@code columns[..][0..rows)}. There must be a row. */
  public void write(ByteSink out, long[][] columns, int rows, SymbolDictionary symbols) {
    if (places.length < rows) {
      leads = new long[rows];
      ordered = new long[rows];
      places = new int[rows];
    }
    if (lead < 0) {
      Arrays.setAll(places, row -> row);
    } else {
      rank(columns[lead], rows);
      SelectionVectors.place(columns[lead], places, rows, leads);
      System.arraycopy(leads, 0, ordered, 0, rows);
      writeNumbers(out, ordered, rows, false);
    }
    for (int column = 0; column < types.size(); column++) {
      if (column != lead) {
        SelectionVectors.place(columns[column], places, rows, ordered);
        if (types.get(column) == Type.SYMBOL) {
          RunLengthCodec.write(out, Type.SYMBOL, ordered, rows, symbols);
        } else {
          writeNumbers(out, ordered, rows, lead >= 0);
        }
      }
    }
  }

  /** One pass of a radix sort, with about a bucket for each row. */
  private void rank(long[] values, int rows) {
    long least = least(values, rows);
    int bits = VariableWidths.length(rows / 2);
    int shift = Math.clamp(VariableWidths.length(spread(values, rows, least)) - bits, 0, 63);
    for (int row = 0; row < rows; row++) {
      places[row] = (int) ((values[row] - least) >>> shift);
    }
    SelectionVectors.rank(places, rows, new int[1 << bits]);
  }

  private static long least(long[] values, int rows) {
    long least = Long.MAX_VALUE;
    for (int row = 0; row < rows; row++) {
      least = Math.min(least, values[row]);
    }
    return least;
  }

  /** Has the bits that any value's distance from the base has. */
  private static long spread(long[] values, int rows, long base) {
    long all = 0;
    for (int row = 0; row < rows; row++) {
      all |= values[row] - base;
    }
    return all;
  }

  private void writeNumbers(ByteSink out, long[] values, int rows, boolean followsLead) {
    if (spread(values, rows, values[0]) == 0) {
      VariableWidths.writeAlike(out.putByte(FROM_BASE).putLong(values[0]), values, rows, 0);
      return;
    }
    long least = least(values, rows);
    Arrays.setAll(sample, at -> values[sampled(at, rows)] - leads[sampled(at, rows)]);
    Arrays.sort(sample);
    long usual = sample[SAMPLED / 2];
    int fromBase = 0;
    int fromLast = 0;
    int fromLead = 0;
    for (int at = 0; at < SAMPLED; at++) {
      int row = sampled(at, rows);
      fromBase += VariableWidths.length(values[row] - least);
      fromLast += VariableWidths.length(unsigned(values[row] - values[row - 1]));
      fromLead += VariableWidths.length(unsigned(sample[at] - usual));
    }
    if (followsLead && fromLead < Math.min(fromBase, fromLast)) {
      out.putByte(FROM_LEAD).putLong(usual);
      for (int row = 0; row < rows; row++) {
        values[row] = unsigned(values[row] - leads[row] - usual);
      }
    } else if (fromLast < fromBase) {
      out.putByte(FROM_LAST).putLong(values[0]);
      for (int row = rows - 1; row > 0; row--) {
        values[row] = unsigned(values[row] - values[row - 1]);
      }
      values[0] = 0;
    } else {
      out.putByte(FROM_BASE).putLong(least);
      for (int row = 0; row < rows; row++) {
        values[row] -= least;
      }
    }
    widths.write(out, values, rows);
  }

  /** Any row but the first, of two or more. */
  private static int sampled(int at, int rows) {
    return 1 + at * (rows - 1) / SAMPLED;
  }

  /** Short, if the distance is short in either direction. */
  private static long unsigned(long distance) {
    return (distance << 1) ^ (distance >> 63);
  }

  private static long signed(long unsigned) {
    return (unsigned >>> 1) ^ -(unsigned & 1);
  }

  /**
   * Reads into {@code columns[..][0..rows)}, from a buffer that {@link ColumnCodec#read} accepts,
   * and whose array goes on for a word after the rows.
   */
  public void read(ByteBuffer in, long[][] columns, int rows, SymbolDictionary symbols) {
    if (lead >= 0) {
      readNumbers(in, columns, lead, rows);
    }
    for (int column = 0; column < types.size(); column++) {
      if (types.get(column) == Type.SYMBOL) {
        RunLengthCodec.read(in, Type.SYMBOL, columns[column], rows, symbols);
      } else if (column != lead) {
        readNumbers(in, columns, column, rows);
      }
    }
  }

  private void readNumbers(ByteBuffer in, long[][] columns, int column, int rows) {
    int form = in.get();
    long base = in.getLong();
    long[] values = columns[column];
    widths.read(in, values, rows);
    if (form == FROM_LEAD) {
      long[] others = columns[lead];
      for (int row = 0; row < rows; row++) {
        values[row] = others[row] + base + signed(values[row]);
      }
    } else if (form == FROM_LAST) {
      for (int row = 0; row < rows; row++) {
        base += signed(values[row]);
        values[row] = base;
      }
    } else {
      for (int row = 0; row < rows; row++) {
        values[row] += base;
      }
    }
  }
}
