package org.accrete.engine.store;

import java.nio.ByteBuffer;
import java.util.List;
import org.accrete.base.columns.ByteSink;
import org.accrete.base.columns.Packing;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.Memory;

/**
 * What the stores of one worker and stage share: memory, symbols, and working arrays whose contents
 * last only for a call.
 */
public final class Scratch {
  public final Memory memory;
  final Symbols symbols;
  final int vectorRows;
  final long[] hashes;
  final long[] values;
  final long[] doubts;
  final int[] rows;
  final int[] chosen;
  private long[][] columns = new long[0][];

  public Scratch(Memory memory, Symbols symbols, int vectorRows) {
    this.memory = memory;
    this.symbols = symbols;
    this.vectorRows = vectorRows;
    hashes = new long[vectorRows];
    values = new long[vectorRows];
    doubts = new long[vectorRows];
    rows = new int[vectorRows];
    chosen = new int[vectorRows];
  }

  /** The same arrays, for stores that take their memory from elsewhere. */
  public Scratch(Scratch shared, Memory memory) {
    this.memory = memory;
    symbols = shared.symbols;
    vectorRows = shared.vectorRows;
    hashes = shared.hashes;
    values = shared.values;
    doubts = shared.doubts;
    rows = shared.rows;
    chosen = shared.chosen;
  }

  public int vectorRows() {
    return vectorRows;
  }

  /** At least this many columns of a vector's length. */
  public long[][] columns(int width) {
    if (columns.length < width) {
      columns = new long[width][vectorRows];
    }
    return columns;
  }

  /** Decodes packed columns into {@link #columns}. */
  public long[][] unpack(ByteBuffer in, List<Type> types, int count) {
    long[][] into = columns(types.size());
    for (int column = 0; column < types.size(); column++) {
      Packing.read(in, types.get(column), into[column], count, symbols);
    }
    return into;
  }

  /** Appends {@link #values} as one packed column. */
  void packValues(ByteSink out, Type type, int count) {
    Packing.write(out, type, values, count, symbols);
  }
}
