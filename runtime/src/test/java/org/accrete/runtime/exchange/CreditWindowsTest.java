package org.accrete.runtime.exchange;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CreditWindowsTest {
  private static final int CREDIT_BYTES = 4 << 20;
  private static final int BATCH_BYTES = 100;

  @ParameterizedTest
  @ValueSource(ints = {4, 64, 200, 1000, 4000})
  void whatIsInFlightDoesNotGrowWithTheCluster(int members) {
    CreditWindows credits = new CreditWindows(CREDIT_BYTES, members, 1, 1);
    long inFlight = 0;
    for (int member = 0; credits.available(0); member = (member + 1) % members) {
      credits.spend(member, 0, BATCH_BYTES);
      inFlight += BATCH_BYTES;
    }
    assertTrue(inFlight > CREDIT_BYTES / 2, inFlight + " bytes would starve the sender");
    assertTrue(inFlight <= 4L * CREDIT_BYTES + BATCH_BYTES, inFlight + " bytes are in flight");
  }
}
