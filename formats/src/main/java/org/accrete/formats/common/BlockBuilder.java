package org.accrete.formats.common;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RowSource;

/** Collects rows one at a time, and hands on a block whenever it has grown large enough. */
public final class BlockBuilder {
  private static final int FIRST_CAPACITY = 1024;

  /**
   * For the dictionary, and for the text with its repeats, so that the encoded block is small too.
   */
  public static final int MOST_SYMBOL_BYTES = 8 << 20;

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

  public void endRow() {
    if (++rows == mostRows || Math.max(symbolBytes, dictionaryBytes) > MOST_SYMBOL_BYTES) {
      flush();
    } else if (rows == capacity) {
      capacity = Math.min(mostRows, capacity * 4);
      Arrays.setAll(columns, column -> Arrays.copyOf(columns[column], capacity));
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
