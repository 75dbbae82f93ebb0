package org.accrete.runtime.state;

import java.lang.foreign.MemorySegment;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.TableFile;

/** A run that is on this node's disk. */
public record StoredRun(Part part, MemorySegment bytes) {
  /** Each thread needs its own. */
  public TableFile open(RunContext context) {
    return TableFile.open(part, bytes, context.symbols(), context.memory().pager());
  }
}
