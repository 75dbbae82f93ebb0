package org.accrete.core.storage;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.table.Part;

/**
 * A file that is written as a stream, and becomes a part once its length and checksum are known.
 * Its methods may wait for the disk. They throw {@link java.io.UncheckedIOException} if the file
 * vanishes.
 */
public interface PartDraft extends AutoCloseable {
  void append(MemorySegment bytes);

  /**
   * As {@link PartStorage#publish}, but this node's copy is the draft's own file.
   *
   * @param mergedFrom runs whose merge gives the part, if there are such. A replica that has them
   *     all is sent nothing, and merges them itself
   */
  CompletableFuture<DurablePart> publish(Part part, List<Part> mergedFrom);

  /** Makes it a part on this node alone. */
  CompletableFuture<DurablePart> keepLocally(Part part);

  /** Deletes the file, unless it has become a part. */
  @Override
  void close();
}
