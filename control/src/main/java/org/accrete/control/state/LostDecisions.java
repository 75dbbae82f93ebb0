package org.accrete.control.state;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.control.api.DatasetName;
import org.accrete.core.storage.TemporaryRuns;
import org.accrete.core.table.Part;
import org.accrete.core.wire.Tag;

/**
 * Says that the cluster was recovered from a log that may have ended early, and has yet to find all
 * its data. Meanwhile no node deletes a file of the former cluster for being unknown.
 *
 * @param firstLostTable the lowest id that the log had not issued
 * @param firstOwnTable the lowest that this cluster issues
 * @param lastFormerVersion this cluster's own versions are higher
 * @param found the former tables that have been seen whole since, and so had not been freed
 * @param soughtBefore for each data set that an earlier recovery had yet to find, what {@code
 *     firstLostTable} was then. Any other has moved on from the records of that time. For one that
 *     has adopted a record, the serial after that.
 */
@Tag(74)
public record LostDecisions(
    @Tag(1) long firstLostTable,
    @Tag(2) long firstOwnTable,
    @Tag(3) long lastFormerVersion,
    @Tag(4) List<Long> found,
    @Tag(5) Map<String, Long> soughtBefore)
    implements CatalogueEntry {
  private static final int ORDINALS = 64;

  /** The files of a {@link DatasetRecord} are known by a few ordinals from this one on. */
  public static final int FIRST_RECORD_ORDINAL = TemporaryRuns.END_ORDINAL;

  /** The same for {@link ArchivedQueries}. */
  public static final int FIRST_ARCHIVE_ORDINAL = FIRST_RECORD_ORDINAL + ORDINALS;

  public LostDecisions(long firstLostTable, long firstOwnTable, long lastFormerVersion) {
    this(firstLostTable, firstOwnTable, lastFormerVersion, List.of(), Map.of());
  }

  public LostDecisions withFound(List<Long> tables) {
    List<Long> all = Stream.concat(found.stream(), tables.stream()).toList();
    return new LostDecisions(firstLostTable, firstOwnTable, lastFormerVersion, all, soughtBefore);
  }

  /** Those of these tables that have yet to be found. */
  public List<Long> unfound(Stream<Long> tables) {
    Set<Long> seen = Set.copyOf(found);
    return tables.filter(each -> each < firstOwnTable && !seen.contains(each)).distinct().toList();
  }

  /** A record of the data set with a lower serial says nothing that the log does not. */
  public long firstLostSerial(String dataset) {
    return soughtBefore.getOrDefault(dataset, firstLostTable);
  }

  /** That record and all earlier ones have then been used up. */
  public LostDecisions withAdopted(DatasetRecord.Contents contents) {
    Map<String, Long> serials = new TreeMap<>(soughtBefore);
    serials.put(contents.dataset(), contents.serial() + 1);
    return new LostDecisions(firstLostTable, firstOwnTable, lastFormerVersion, found, serials);
  }

  /** What a further recovery takes over as {@link #soughtBefore}. */
  public Map<String, Long> stillSought(List<DatasetEntry> datasets) {
    Map<String, Long> sought = new TreeMap<>();
    for (DatasetEntry each : datasets) {
      if (!unfound(each.relations().stream().flatMap(stored -> stored.allTables().stream()))
          .isEmpty()) {
        sought.computeIfAbsent(DatasetName.parse(each.name()).dataset(), this::firstLostSerial);
      }
    }
    // A log of format 8 lists nothing as found, but only what had been found could gain anything.
    datasets.stream()
        .filter(each -> each.hasGainedSince(lastFormerVersion))
        .forEach(each -> sought.remove(DatasetName.parse(each.name()).dataset()));
    return sought;
  }

  /** No block of a load may have one of those ordinals. */
  public static boolean reserves(int ordinal) {
    return ordinal >= FIRST_RECORD_ORDINAL && ordinal < FIRST_ARCHIVE_ORDINAL + ORDINALS;
  }

  /** Whether the file holds what a lost decision moved out of others. */
  public static boolean seeks(Part file) {
    return reserves(file.ordinal());
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.LOST_DECISIONS, 0);
  }
}
