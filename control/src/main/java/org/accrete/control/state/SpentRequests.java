package org.accrete.control.state;

import java.util.Arrays;
import java.util.Optional;
import org.accrete.control.api.Refusal;
import org.accrete.core.wire.Tag;

/**
 * What is left of some expired {@link RequestReceipt}s: eight bytes for each.
 *
 * @param number higher for later entries
 * @param fingerprints sorted
 */
@Tag(73)
@SuppressWarnings("ArrayRecordComponent")
public record SpentRequests(@Tag(1) long number, @Tag(2) Fate fate, @Tag(3) long[] fingerprints)
    implements CatalogueEntry {
  /**
   * What the requests of one entry have in common.
   *
   * @param harmless whether they were queries that save nothing
   */
  public record Fate(
      @Tag(1) String analyst, @Tag(2) boolean harmless, @Tag(3) Optional<Refusal.Kind> refusal) {}

  public boolean has(long fingerprint) {
    return Arrays.binarySearch(fingerprints, fingerprint) >= 0;
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.SPENT_REQUESTS, number);
  }
}
