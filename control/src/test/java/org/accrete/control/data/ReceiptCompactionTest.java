package org.accrete.control.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.accrete.control.leadership.ManualClock;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.RequestReceipt;
import org.accrete.control.state.SpentRequests;
import org.accrete.core.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class ReceiptCompactionTest {
  private final ManualClock clock = new ManualClock();
  private final WorkingState working = UncommittedState.of(clock);

  @Test
  void aFloodOfQueriesPushesOutOnlyItsOwnOldest() {
    clock.advance(2 * RequestReceipt.KEPT_MILLIS);
    spend("ada", false, 1, 2);
    spend("bob", true, 2, 3);
    for (long from = 10_000; from < 200_000; from += 10_000) {
      spend("ada", true, from, from + 10_000);
    }

    List<SpentRequests> kept = working.state().all(SpentRequests.class);
    assertEquals(
        List.of(1L, 2L, 100_000L, 199_999L),
        Stream.of(1L, 2L, 10_000L, 100_000L, 199_999L)
            .filter(request -> kept.stream().anyMatch(each -> each.has(request)))
            .toList());
    assertTrue(kept.stream().mapToLong(working.state()::bytesOf).sum() <= 1 << 20);
  }

  @Test
  void noRequestIsEverForgotten() {
    clock.advance(2 * RequestReceipt.KEPT_MILLIS);
    for (long from = 1; from < 200_000; from += 10_000) {
      spend("ada", false, from, from + 10_000);
    }
    boolean isKnown =
        working.state().all(SpentRequests.class).stream().anyMatch(each -> each.has(1));
    ExpectedFailure.of(
        "bugs/request-repeated-after-its-receipt.md",
        "a copy would act again",
        () -> assertTrue(isKnown, "a copy would act again"));
  }

  private void spend(String analyst, boolean harmless, long from, long to) {
    new ReceiptCompaction(working)
        .compact(
            LongStream.range(from, to)
                .mapToObj(n ->
                    new RequestReceipt("submit " + analyst + " " + n, n, 0)
                        .withFingerprint(n, harmless))
                .toList());
  }
}
