package org.accrete.control.state;

import org.accrete.core.env.NodeId;
import org.accrete.core.wire.RetiredTags;
import org.accrete.core.wire.Tag;

/**
 * One process.
 *
 * @param incarnation drawn at random when it starts, since a disk that counted might be rolled back
 * @param rack hosts with the same one may be lost together; empty if the operator named none
 * @param copies on how many hosts its operator wants loaded and saved data
 * @param folder the id of its folder, which outlasts its address; empty if that has none
 */
@RetiredTags(6)
public record NodeIdentity(
    @Tag(1) NodeId id,
    @Tag(2) String host,
    @Tag(3) int workers,
    @Tag(4) long memoryBytes,
    @Tag(5) long incarnation,
    @Tag(7) long pid,
    @Tag(8) String dataDirectory,
    @Tag(9) String rack,
    @Tag(10) int copies,
    @Tag(11) String folder) {
  public NodeIdentity withCopies(int value) {
    return new NodeIdentity(
        id, host, workers, memoryBytes, incarnation, pid, dataDirectory, rack, value, folder);
  }
}
