package org.accrete.control.state;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.core.table.Part;
import org.accrete.core.wire.Tag;

/**
 * Neighbouring segments of a stored relation that are being made into one table.
 *
 * @param query the one that clusters them. It is 0 if they have their layout already, so that the
 *     holders of each partition need only merge its runs.
 * @param id a table's id, which such a merge writes
 */
@Tag(80)
public record Rewrite(
    @Tag(1) long id,
    @Tag(2) String dataset,
    @Tag(3) String relation,
    @Tag(4) List<Long> segments,
    @Tag(5) long query)
    implements CatalogueEntry {
  public boolean isMerge() {
    return query == 0;
  }

  /** Those that it keeps alive. */
  public List<Long> tables() {
    return Stream.concat(segments.stream(), Stream.of(id)).toList();
  }

  /** The runs of its segments, for the partitions that have any. */
  public Map<Integer, List<Part>> runsByPartition(Catalogue state) {
    return segments.stream()
        .flatMap(segment -> state.parts(segment).stream())
        .collect(
            Collectors.groupingBy(state.view()::partitionOf, TreeMap::new, Collectors.toList()));
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.REWRITE, id);
  }
}
