package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.RunLengthCodec;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;

/**
 * What the stores of one worker and stage share: memory, symbols, and working arrays whose contents
 * last only for a call.
 */
public final class ScratchBuffers {
  public final Memory memory;

  /** For facts, which are cold unless they can be flushed. */
  final Memory factMemory;

  final SymbolDictionary symbols;
  final Optional<RunFlusher> flusher;
  final int vectorRows;
  final long[] hashes;
  final long[] values;
  final long[] mismatches;
  final int[] rows;
  final int[] chosen;
  final int[] addedFacts;
  final SlotVector located;
  private long[][] columns = new long[0][];

  public ScratchBuffers(Memory memory, SymbolDictionary symbols, int vectorRows) {
    this.memory = memory;
    this.symbols = symbols;
    factMemory = memory;
    flusher = Optional.empty();
    this.vectorRows = vectorRows;
    hashes = new long[vectorRows];
    values = new long[vectorRows];
    mismatches = new long[vectorRows];
    rows = new int[vectorRows];
    chosen = new int[vectorRows];
    addedFacts = new int[vectorRows];
    located = new SlotVector(vectorRows);
  }

  /** The same arrays, for one partition's stores. */
  public ScratchBuffers(ScratchBuffers shared, Memory memory, RunFlusher flusher) {
    this(shared, memory, memory.cold(), Optional.of(flusher));
  }

  private ScratchBuffers(
      ScratchBuffers shared, Memory memory, Memory factMemory, Optional<RunFlusher> flusher) {
    this.flusher = flusher;
    this.factMemory = factMemory;
    this.memory = memory;
    symbols = shared.symbols;
    vectorRows = shared.vectorRows;
    hashes = shared.hashes;
    values = shared.values;
    mismatches = shared.mismatches;
    rows = shared.rows;
    chosen = shared.chosen;
    addedFacts = shared.addedFacts;
    located = shared.located;
  }

  ScratchBuffers forMemtables() {
    return new ScratchBuffers(this, memory, memory, flusher);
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
      RunLengthCodec.read(in, types.get(column), into[column], count, symbols);
    }
    return into;
  }

  /** Appends {@link #values} as one packed column. */
  void packValues(ByteSink out, Type type, int count) {
    RunLengthCodec.writeTightly(out, type, values, count, symbols, false);
  }
}
