package org.accrete.core.storage;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.accrete.core.table.Part;
import org.accrete.core.table.WrittenRun;

/**
 * A way for a replica to make a part from files that it has, which costs less than receiving it.
 * The result counts only if it has the part's checksum.
 */
public interface PartRecipe {
  List<Part> inputs();

  /** It computes for long. If it throws, the part is fetched instead. */
  WrittenRun write(Map<Part, MemorySegment> inputs, Consumer<MemorySegment> output);
}
