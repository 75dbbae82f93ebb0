package org.accrete.runtime.recovery;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.Part;

/** Copies the runs that a checkpoint lists, as {@code PartStorage.copyTo} does. */
public interface RunCopier {
  CompletableFuture<DurablePart> copyTo(List<NodeId> nodes, Part part, MemorySegment bytes);
}
