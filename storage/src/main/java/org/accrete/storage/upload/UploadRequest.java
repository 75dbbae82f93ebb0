package org.accrete.storage.upload;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;

/**
 * A part that is to be stored.
 *
 * @param file the unnamed draft that {@code bytes} maps, which need only be renamed to be a copy
 * @param targets the nodes that are to store it, if not its partition's replicas
 * @param mergedFrom runs from which a node may make the part itself
 */
public record UploadRequest(
    Part part,
    MemorySegment bytes,
    Optional<String> file,
    Optional<List<NodeId>> targets,
    List<Part> mergedFrom) {
  public UploadRequest {
    if (bytes.byteSize() != part.bytes()) {
      throw new IllegalArgumentException(part + " cannot be " + bytes.byteSize() + " bytes long");
    }
  }
}
