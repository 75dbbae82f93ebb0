package org.accrete.runtime.components;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.accrete.core.table.Part;
import org.junit.jupiter.api.Test;

final class BroadcastFetchTest {
  private static final int MOST = BroadcastFetch.MOST_ASKED;

  private final LentParts lent = new LentParts();
  private final List<Part> parts =
      IntStream.range(0, 1200).mapToObj(partition -> lent.add(1, partition, 7, 8)).toList();
  private final BroadcastFetch fetch = new BroadcastFetch(parts);

  @Test
  void aNodeAsksForAFewPartsAndForMoreOnceHalfHaveCome() {
    assertFalse(fetch.advance(lent.storage));
    assertEquals(parts.subList(0, MOST), List.copyOf(lent.reads.keySet()));

    lendUpTo(MOST / 2 - 1);
    assertEquals(MOST, lent.reads.size());
    lendUpTo(MOST / 2);
    assertEquals(MOST + MOST / 2, lent.reads.size());
  }

  @Test
  void aLatePartHoldsUpNoOther() {
    for (int round = 0; round < 30; round++) {
      lent.lend(part -> part.partition() != 1);
      assertFalse(fetch.advance(lent.storage));
    }
    assertEquals(1199, fetch.takeArrived().size());
    lent.lend(_ -> true);
    assertTrue(fetch.advance(lent.storage));
    assertEquals(1, fetch.takeArrived().size());
    assertEquals(List.of(), lent.demanded);
  }

  @Test
  void largePartsComeAFewAtATime() {
    List<Part> large =
        parts.stream()
            .map(part -> new Part(1, part.partition(), 0, 1, BroadcastFetch.MOST_BYTES / 5, 0))
            .toList();
    assertFalse(new BroadcastFetch(large).advance(lent.storage));
    assertEquals(5, lent.reads.size());
  }

  @Test
  void aPartThatNobodyLendsIsDemanded() {
    BroadcastFetch ofOne = new BroadcastFetch(parts.subList(0, 1));
    assertFalse(ofOne.advance(lent.storage));
    lent.reads.values().forEach(read -> read.completeExceptionally(new IOException("no holder")));

    assertTrue(ofOne.advance(lent.storage));
    assertEquals(parts.subList(0, 1), lent.demanded);
  }

  @Test
  void closingGivesBackEveryLeaseAndEndsEveryRead() {
    lendUpTo(0);
    lendUpTo(10);
    lent.lend(part -> part.partition() < 20);

    fetch.close();

    assertEquals(0, lent.openLeases);
    assertTrue(lent.reads.values().stream().allMatch(CompletableFuture::isDone));
  }

  private void lendUpTo(int end) {
    lent.lend(part -> part.partition() < end);
    assertFalse(fetch.advance(lent.storage));
    assertFalse(fetch.advance(lent.storage));
  }
}
