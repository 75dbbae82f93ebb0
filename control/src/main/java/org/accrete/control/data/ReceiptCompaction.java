package org.accrete.control.data;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.RequestReceipt;
import org.accrete.control.state.SpentRequests;
import org.accrete.core.query.Ledger;

/**
 * Shrinks expired receipts to {@link SpentRequests}, which never expire. If those outgrow their
 * room, the analysts who have most lose their oldest, and those of harmless queries first.
 */
record ReceiptCompaction(WorkingState workingState) {
  private static final int FINGERPRINTS_PER_ENTRY = 2048;
  private static final int CATALOGUE_PER_ROOM = 16;

  /** Receipts wait so long for each other, since an entry that grows is logged again whole. */
  private static final long BATCH_MILLIS = 20_000;

  void compact(List<RequestReceipt> expired) {
    expired.stream().filter(receipt -> receipt.fingerprint() == 0).forEach(workingState::remove);
    List<RequestReceipt> batch = expired.stream().filter(each -> each.fingerprint() != 0).toList();
    long dueAtMillis = workingState.millis() - RequestReceipt.KEPT_MILLIS - BATCH_MILLIS;
    if (batch.stream().anyMatch(receipt -> receipt.atMillis() < dueAtMillis)) {
      batch.forEach(workingState::remove);
      batch.stream()
          .collect(
              Collectors.groupingBy(RequestReceipt::fate, LinkedHashMap::new, Collectors.toList()))
          .forEach(this::add);
      evict();
    }
  }

  private void add(SpentRequests.Fate fate, List<RequestReceipt> receipts) {
    List<SpentRequests> all = workingState.state().all(SpentRequests.class);
    long number = all.isEmpty() ? 0 : all.getLast().number();
    List<SpentRequests> unfilled =
        all.stream()
            .filter(each -> each.fate().equals(fate))
            .filter(each -> each.fingerprints().length < FINGERPRINTS_PER_ENTRY)
            .toList();
    unfilled.forEach(workingState::remove);
    long[] fingerprints =
        LongStream.concat(
                unfilled.stream().flatMapToLong(each -> Arrays.stream(each.fingerprints())),
                receipts.stream().mapToLong(RequestReceipt::fingerprint))
            .toArray();
    for (int from = 0; from < fingerprints.length; from += FINGERPRINTS_PER_ENTRY) {
      int to = Math.min(fingerprints.length, from + FINGERPRINTS_PER_ENTRY);
      workingState.put(
          new SpentRequests(
              ++number, fate, Arrays.stream(fingerprints, from, to).sorted().toArray()));
    }
  }

  private void evict() {
    Catalogue state = workingState.state();
    List<SpentRequests> all = state.all(SpentRequests.class);
    Ledger held = Ledger.of(all, each -> each.fate().analyst(), state::bytesOf);
    long level = held.level(state.view().catalogueBytes() / CATALOGUE_PER_ROOM);
    Comparator<SpentRequests> harmlessFirst = Comparator.comparing(each -> !each.fate().harmless());
    for (SpentRequests each : all.stream().sorted(harmlessFirst).toList()) {
      if (held.heldBy(each.fate().analyst()) > level) {
        held.add(each.fate().analyst(), -state.bytesOf(each));
        workingState.remove(each);
      }
    }
  }
}
