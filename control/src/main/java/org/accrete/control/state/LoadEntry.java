package org.accrete.control.state;

import java.util.List;
import java.util.stream.LongStream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.core.wire.RetiredTags;
import org.accrete.core.wire.Tag;

/**
 * A load. The blocks of its relation i become table {@code id + i}.
 *
 * @param passes the tables of the passes that cluster its relations
 * @param groupings how the rows of each relation's blocks are ordered
 * @param resources what it had cost when it was committed, and then in the end
 * @param copying whether it is committed, and its last copies are still being counted
 * @param replacesBlocks false if its blocks are stored as they are: its clustering has failed, or
 *     it began in format 4 or earlier
 * @param version the latest of any data set when it began, or 0 before format 6
 */
@Tag(7)
@RetiredTags(5)
public record LoadEntry(
    @Tag(1) long id,
    @Tag(2) Caller caller,
    @Tag(3) LoadRequest request,
    @Tag(4) Phase phase,
    @Tag(14) List<Long> passes,
    @Tag(10) ResourceUsage resources,
    @Tag(11) boolean copying,
    @Tag(12) boolean replacesBlocks,
    @Tag(13) long version,
    @Tag(15) List<Grouping> groupings)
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

  /**
   * A block's rows are in the order of their key's partition. The key is only a guess at the
   * relation's, and is fixed when the load begins, so that a block is always the same file.
   */
  public record Grouping(@Tag(1) List<Integer> key, @Tag(2) int partitions) {
    private static final Grouping NONE = new Grouping(List.of(), 1);
  }

  public LoadEntry in(Phase next) {
    return new LoadEntry(
        id, caller, request, next, passes, resources, copying, replacesBlocks, version, groupings);
  }

  public LoadEntry committed(ResourceUsage cost, boolean stillCopying) {
    return new LoadEntry(
        id,
        caller,
        request,
        Phase.COMMITTED,
        List.of(),
        cost,
        stillCopying,
        replacesBlocks,
        version,
        List.of());
  }

  /** Whether the nodes charge it for what they use. */
  public boolean isCounted() {
    return phase != Phase.COMMITTED || copying;
  }

  public LoadEntry clusteredBy(List<Long> tables) {
    return new LoadEntry(
        id, caller, request, phase, tables, resources, copying, replacesBlocks, version, groupings);
  }

  public LoadEntry keepingBlocks() {
    return new LoadEntry(
        id, caller, request, phase, List.of(), resources, copying, false, version, groupings);
  }

  /** A load that began in format 9 or earlier has none, and its rows stay as they come. */
  public Grouping groupingOf(long table) {
    return groupings.isEmpty() ? Grouping.NONE : groupings.get((int) (table - id));
  }

  public String relationOf(long table) {
    return request.relations().get((int) (table - id)).relation();
  }

  /**
   * Whether its blocks have only one copy, which stays where it was made. They are read once, to be
   * clustered, and until then the client can replace a block that is lost.
   */
  public boolean isStaged() {
    return request.repeatable() && replacesBlocks;
  }

  public List<Long> stagedTables() {
    return isStaged() ? tables() : List.of();
  }

  public List<Long> tables() {
    return LongStream.range(id, id + request.relations().size()).boxed().toList();
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.LOAD, id);
  }
}
