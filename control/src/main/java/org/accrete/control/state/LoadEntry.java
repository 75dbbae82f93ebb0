package org.accrete.control.state;

import java.util.List;
import java.util.stream.LongStream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.core.wire.Tag;

/**
 * A load. The blocks of its relation i become table {@code id + i}.
 *
 * @param query the one that clusters its relations, or 0 until there is one
 * @param resources what it had cost when it was committed, and then in the end
 * @param copying whether it is committed, and its last copies are still being counted
 * @param replacesBlocks false if its blocks are stored as they are: its clustering has failed, or
 *     it began in format 4 or earlier
 * @param version the latest of any data set when it began, or 0 before format 6
 */
@Tag(7)
public record LoadEntry(
    @Tag(1) long id,
    @Tag(2) Caller caller,
    @Tag(3) LoadRequest request,
    @Tag(4) Phase phase,
    @Tag(5) long query,
    @Tag(10) ResourceUsage resources,
    @Tag(11) boolean copying,
    @Tag(12) boolean replacesBlocks,
    @Tag(13) long version)
    implements CatalogueEntry {
  /** A load only goes forward through these. */
  public enum Phase {
    /** Blocks are arriving. */
    @Tag(1)
    OPEN,
    /** Its tables are final, but no data set names them yet. */
    @Tag(2)
    CLOSING,
    /** It is remembered only so that a repeated commit gets the same answer. */
    @Tag(3)
    COMMITTED
  }

  public LoadEntry in(Phase next) {
    return new LoadEntry(
        id, caller, request, next, query, resources, copying, replacesBlocks, version);
  }

  public LoadEntry committed(ResourceUsage cost, boolean stillCopying) {
    return new LoadEntry(
        id, caller, request, Phase.COMMITTED, query, cost, stillCopying, replacesBlocks, version);
  }

  /** Whether the nodes charge it for what they use. */
  public boolean isCounted() {
    return phase != Phase.COMMITTED || copying;
  }

  public LoadEntry clusteredBy(long newQuery) {
    return new LoadEntry(
        id, caller, request, phase, newQuery, resources, copying, replacesBlocks, version);
  }

  public LoadEntry keepingBlocks() {
    return new LoadEntry(id, caller, request, phase, 0, resources, copying, false, version);
  }

  public String relationOf(long table) {
    return request.relations().get((int) (table - id)).relation();
  }

  /**
   * The tables that have only one copy. They are read once, to be clustered, and until then the
   * client can replace a block that is lost.
   */
  public List<Long> stagedTables() {
    return request.repeatable() && replacesBlocks ? tables() : List.of();
  }

  public List<Long> tables() {
    return LongStream.range(id, id + request.relations().size()).boxed().toList();
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.LOAD, id);
  }
}
