package org.accrete.control.leader;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.control.state.DatasetRecord;
import org.accrete.control.state.LostDecisions;

/**
 * What a data set's record adds to a recovered catalogue.
 *
 * <p>Invariant: adopting it undoes nothing that happened after it was written. Versions and ids of
 * tables only rise, also across recoveries, so the record's own numbers say what is later. That
 * needs no memory of earlier recoveries or adoptions.
 */
final class FoundRecord {
  private final DatasetRecord.Contents contents;
  private final Set<Long> tables;

  /** A higher version is later than the record. */
  private final long lastVersion;

  /** This table, and any with a higher id, is later than the record. */
  private final long firstLaterTable;

  FoundRecord(DatasetRecord.Contents contents, LostDecisions gap) {
    this.contents = contents;
    List<DatasetEntry> versions =
        contents.entries().stream()
            .filter(DatasetEntry.class::isInstance)
            .map(DatasetEntry.class::cast)
            .toList();
    tables = versions.stream().flatMap(each -> each.tables().stream()).collect(Collectors.toSet());
    // If one log was recovered twice, the record may be of the other heir, and have any numbers.
    lastVersion =
        Math.min(
            gap.lastFormerVersion(),
            versions.stream()
                .mapToLong(each -> Math.max(each.created(), each.version()))
                .max()
                .orElse(0));
    firstLaterTable = Math.min(gap.firstOwnTable(), contents.serial());
  }

  DatasetRecord.Contents contents() {
    return contents;
  }

  /** The data set's tables that had given way to others when the record was written. */
  Stream<Long> replacedTables(Catalogue state) {
    return state.versionsOf(contents.dataset()).stream()
        .flatMap(each -> each.tables().stream())
        .filter(this::replaces);
  }

  /** Whether the data set has gone on since, or has kept nothing of the record. */
  boolean isOvertaken(Catalogue state, LostDecisions gap) {
    return contents.serial() < gap.firstLostSerial(contents.dataset())
        || state.versionsOf(contents.dataset()).stream()
            .anyMatch(each -> each.hasGainedSince(lastVersion))
        || withoutDropped(state).stream()
            .noneMatch(entry -> entry instanceof DatasetEntry own && !own.isTag());
  }

  /** The entries to adopt. */
  List<CatalogueEntry> entries(Catalogue state, LostDecisions gap) {
    return withoutDropped(state).stream()
        .map(entry -> entry instanceof DatasetEntry own ? withRewritten(own, state, gap) : entry)
        .toList();
  }

  private boolean replaces(long table) {
    return table < firstLaterTable && !tables.contains(table);
  }

  private List<CatalogueEntry> withoutDropped(Catalogue state) {
    DatasetEntry now = state.find(DatasetEntry.class, contents.dataset()).orElse(null);
    if (now == null) {
      return List.of();
    } else if (now.version() <= lastVersion) {
      return contents.entries();
    }
    List<CatalogueEntry> kept = new ArrayList<>();
    for (CatalogueEntry entry : contents.entries()) {
      if (!(entry instanceof DatasetEntry version)) {
        kept.add(entry);
      } else if (version.isTag()) {
        state.find(DatasetEntry.class, version.name()).ifPresent(_ -> kept.add(version));
      } else {
        Optional.of(version.keeping(name -> now.find(name).isPresent(), now.version()))
            .filter(rest -> !rest.relations().isEmpty())
            .ifPresent(kept::add);
      }
    }
    return kept;
  }

  /**
   * Rows that have moved to later tables stay there, since nobody has kept the earlier ones whole.
   */
  private DatasetEntry withRewritten(DatasetEntry recorded, Catalogue state, LostDecisions gap) {
    DatasetEntry merged = recorded;
    for (StoredRelation now :
        state
            .find(DatasetEntry.class, recorded.name())
            .map(DatasetEntry::allRelations)
            .orElse(List.of())) {
      if (recorded
              .findAmongAll(now.name())
              .filter(then -> then.version() == now.version())
              .isPresent()
          && now.allTables().stream().anyMatch(table -> table >= firstLaterTable)
          && gap.unfound(now.allTables().stream().filter(this::replaces)).isEmpty()) {
        merged = merged.withRewritten(now);
      }
    }
    return merged;
  }
}
