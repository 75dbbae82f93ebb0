package org.accrete.formats.common;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RowSource;

/** Collects rows, and hands on a block whenever it has grown large enough. */
public final class BlockBuilder {
  private static final int FIRST_CAPACITY = 1024;

  /**
   * For the dictionary, and for the text with its repeats, so that the encoded block is small too.
   */
  public static final int MOST_SYMBOL_BYTES = 8 << 20;

  /** Columns are copied so many rows at a time, which keeps them in the cache. */
  private static final int BATCH_ROWS = 2048;

  /** A file that is stored by columns. */
  public interface Columns<E extends Exception> {
    /**
     * Sets a column from the row being built on, for 1 to {@code most} rows, and returns how many.
     */
    int copy(int column, long row, int most) throws E;
  }

  private final long[] scratch = new long[BATCH_ROWS];
  private final List<Type> types;
  private final Consumer<RowBlock> blocks;
  private final int mostRows;
  private int capacity;
  private long[][] columns;
  private SymbolDictionary symbols = newDictionary();
  private long dictionaryBytes;
  private long symbolBytes;
  private int rows;

  public BlockBuilder(List<Type> types, Consumer<RowBlock> blocks) {
    this(types, RowSource.blockRows(types.size()), blocks);
  }

  /** For blocks that are smaller than they could be. */
  public BlockBuilder(List<Type> types, int mostRows, Consumer<RowBlock> blocks) {
    this.types = types;
    this.blocks = blocks;
    this.mostRows = mostRows;
    capacity = Math.min(FIRST_CAPACITY, mostRows);
    columns = new long[types.size()][capacity];
  }

  /** Makes room for so many rows at once, so that the columns need not be copied as they grow. */
  public void expect(long count) {
    if (count > capacity && !types.contains(Type.SYMBOL)) {
      grow((int) Math.min(count, mostRows));
    }
  }

  int arity() {
    return types.size();
  }

  /** Sets a value of the row being built. */
  public void set(int column, long value) {
    columns[column][rows] = value;
  }

  public void setSymbol(int column, byte[] bytes) {
    symbolBytes += bytes.length;
    set(column, symbols.intern(bytes));
  }

  /** Room for as many values as {@link Columns} is asked for. */
  public long[] scratch() {
    return scratch;
  }

  void setAll(int column, long[] values, int from, int count) {
    System.arraycopy(values, from, columns[column], rows, count);
  }

  /**
   * Adds a range of a file's rows. With symbols they go singly, since any one may fill the block.
   */
  public <E extends Exception> void add(long from, long to, int width, Columns<E> file) throws E {
    int batchRows = types.contains(Type.SYMBOL) ? 1 : BATCH_ROWS;
    for (long row = from; row < to; ) {
      int wanted = (int) Math.min(to - row, mostRows - rows);
      if (batchRows > 1 && rows + wanted > capacity) {
        grow(Math.max(rows + wanted, 2 * capacity));
      }
      int first = rows;
      int count = Math.min(batchRows, wanted);
      for (int column = 0; column < width; column++) {
        for (int done = 0; done < count; ) {
          rows = first + done;
          done += file.copy(column, row + done, count - done);
        }
      }
      rows = first + count - 1;
      endRow();
      row += count;
    }
  }

  private void grow(int wanted) {
    capacity = Math.min(mostRows, wanted);
    Arrays.setAll(columns, column -> Arrays.copyOf(columns[column], capacity));
  }

  public void endRow() {
    if (++rows == mostRows || Math.max(symbolBytes, dictionaryBytes) > MOST_SYMBOL_BYTES) {
      flush();
    } else if (rows == capacity) {
      grow(capacity * 4);
    }
  }

  private SymbolDictionary newDictionary() {
    return new SymbolDictionary(more -> dictionaryBytes += more);
  }

  /** Hands on the rows so far, if there are any. */
  public void flush() {
    if (rows > 0) {
      blocks.accept(new RowBlock(types, columns, rows, symbols));
      capacity = Math.min(FIRST_CAPACITY, mostRows);
      columns = new long[types.size()][capacity];
      symbols = newDictionary();
      dictionaryBytes = 0;
      symbolBytes = 0;
      rows = 0;
    }
  }
}
