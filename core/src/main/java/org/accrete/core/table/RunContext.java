package org.accrete.core.table;

import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.Memory;

/** What sorting, merging and writing work with. The rows' symbols are ids in {@code symbols}. */
public record RunContext(Memory memory, SymbolDictionary symbols, RunLimits limits) {
  public RunContext(Memory memory, SymbolDictionary symbols) {
    this(memory, symbols, RunLimits.DEFAULT);
  }
}
