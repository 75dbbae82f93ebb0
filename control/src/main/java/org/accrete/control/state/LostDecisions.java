package org.accrete.control.state;

import org.accrete.core.wire.Tag;

/**
 * Says that the cluster was recovered from a log that may have ended early, and has yet to find all
 * its data. Meanwhile no node deletes a file of the former cluster for being unknown.
 *
 * @param firstLostTable the lowest id that the log had not issued
 * @param firstOwnTable the lowest that this cluster issues
 * @param lastFormerVersion this cluster's own versions are higher
 */
@Tag(74)
public record LostDecisions(
    @Tag(1) long firstLostTable, @Tag(2) long firstOwnTable, @Tag(3) long lastFormerVersion)
    implements CatalogueEntry {
  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.LOST_DECISIONS, 0);
  }
}
