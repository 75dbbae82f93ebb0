package org.accrete.core.columns;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Some rows, column by column: what readers and generators produce, and what clients exchange with
 * a cluster. {@code columns[c][0..rows)} are column c's values, with symbols as ids in {@code
 * symbols}.
 *
 * <p>Encoded, it is the row and column counts (four bytes each), each column's {@link Type} ordinal
 * (one byte each), and then each column as {@link ColumnCodec} writes it.
 */
@SuppressWarnings("ArrayRecordComponent")
public record RowBlock(List<Type> types, long[][] columns, int rows, SymbolDictionary symbols) {
  /** The most rows that an encoded block may hold. */
  public static final int MAX_ROWS = 1 << 22;

  /** The most values that an encoded block may hold, which bounds what decoding allocates. */
  public static final int MAX_VALUES = 1 << 23;

  private static final int MAX_COLUMNS = 1 << 16;

  /** The most bytes in one symbol, whether it is loaded or made by a rule. */
  public static final int MAX_SYMBOL_BYTES = 1 << 20;

  /** The row and column counts. */
  public static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** A column's array, its type and its statistics. */
  private static final int HEAP_PER_COLUMN = 512;

  /** The bytes of all its symbols, each counted as often as it occurs. */
  public long textBytes() {
    long bytes = 0;
    for (int column = 0; column < columns.length; column++) {
      bytes += types.get(column) == Type.SYMBOL ? symbols.lengthOf(columns[column], rows) : 0;
    }
    return bytes;
  }

  public byte[] encode() {
    // Enough for any numbers, and the header of each column.
    int room = Math.toIntExact(HEADER_BYTES + (rows + 2L) * types.size() * Long.BYTES);
    ByteSink out = new ByteSink(room).putInt(rows).putInt(types.size());
    types.forEach(type -> out.putByte(type.ordinal()));
    for (int column = 0; column < columns.length; column++) {
      ColumnCodec.writeInFull(out, types.get(column), columns[column], rows, symbols);
    }
    return out.take();
  }

  /** How many values an encoded block says that it holds, a row of no columns counting as one. */
  public static long valuesIn(byte[] bytes) {
    if (bytes.length < HEADER_BYTES) {
      return 0;
    }
    ByteBuffer in = ColumnCodec.reader(bytes);
    return (long) Math.max(0, in.getInt()) * Math.max(1, in.getInt());
  }

  /** About what a block that begins with these bytes takes once it is decoded, symbols apart. */
  public static long heapBytes(byte[] header) {
    int arity = header.length < HEADER_BYTES ? 0 : ColumnCodec.reader(header).getInt(Integer.BYTES);
    return Math.min(valuesIn(header), MAX_VALUES) * Long.BYTES
        + (long) Math.max(0, arity) * HEAP_PER_COLUMN;
  }

  /** Throws {@link IllegalArgumentException} if a symbol is too long to be stored. */
  public RowBlock requireShortSymbols() {
    if (symbols.longest() > MAX_SYMBOL_BYTES) {
      throw new IllegalArgumentException(
          "a symbol has %d bytes, and may have at most %d; shorten it, or leave its column out"
              .formatted(symbols.longest(), MAX_SYMBOL_BYTES));
    }
    return this;
  }

  /** Turns each -0.0 into 0.0, in place. Rows from outside pass through this on their way in. */
  public RowBlock normalizeZeros() {
    for (int column = 0; column < columns.length; column++) {
      types.get(column).normalize(columns[column], rows);
    }
    return this;
  }

  /** As {@link #decode}, and also refuses what no relation may hold: NaN, or a very long symbol. */
  public static RowBlock decodeInput(byte[] bytes, SymbolDictionary symbols) {
    RowBlock block = decode(bytes, symbols).requireShortSymbols();
    if (block.textBytes() > bytes.length) {
      throw new IllegalArgumentException("a block must write out every symbol");
    }
    for (int column = 0; column < block.columns.length; column++) {
      if (block.types.get(column) == Type.FLOAT
          && Arrays.stream(block.columns[column])
              .mapToDouble(Double::longBitsToDouble)
              .anyMatch(Double::isNaN)) {
        throw new IllegalArgumentException(
            "column " + (column + 1) + " of a block holds NaN; leave those rows out");
      }
    }
    return block;
  }

  /** Reads untrusted bytes; throws {@link IllegalArgumentException} if they are not a block. */
  public static RowBlock decode(byte[] bytes, SymbolDictionary symbols) {
    try {
      ByteBuffer in = ColumnCodec.reader(bytes);
      int rows = in.getInt();
      int arity = in.getInt();
      if (rows < 0
          || rows > MAX_ROWS
          || arity < 0
          || arity > MAX_COLUMNS
          || (rows + 1L) * arity > MAX_VALUES + arity) {
        throw new IllegalArgumentException(
            "a block cannot have " + rows + " rows of " + arity + " columns");
      }
      List<Type> types = new ArrayList<>();
      for (int column = 0; column < arity; column++) {
        types.add(Type.values()[in.get()]);
      }
      long[][] columns = new long[arity][rows];
      for (int column = 0; column < arity; column++) {
        ColumnCodec.read(in, types.get(column), columns[column], rows, symbols);
      }
      return new RowBlock(List.copyOf(types), columns, rows, symbols);
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("a block of rows is cut short or garbled", e);
    }
  }
}
