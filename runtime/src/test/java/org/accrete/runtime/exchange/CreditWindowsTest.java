package org.accrete.runtime.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CreditWindowsTest {
  private static final int CREDIT_BYTES = 4 << 20;
  private static final int BATCH_BYTES = 100;

  @ParameterizedTest
  @ValueSource(ints = {4, 64, 200, 1000, 4000})
  void whatIsInFlightDoesNotGrowWithTheCluster(int members) {
    CreditWindows credits = new CreditWindows(CREDIT_BYTES, members, 1, 1, new SharedCredit());
    long inFlight = 0;
    for (int member = 0; credits.available(0); member = (member + 1) % members) {
      credits.spend(member, 0, BATCH_BYTES);
      inFlight += BATCH_BYTES;
    }
    assertTrue(inFlight > CREDIT_BYTES / 2, inFlight + " bytes would starve the sender");
    assertTrue(inFlight <= 4L * CREDIT_BYTES + BATCH_BYTES, inFlight + " bytes are in flight");
  }

  @Test
  void manyStagesShareAFewWindowsAndNoneIsShutOut() {
    SharedCredit shared = new SharedCredit();
    shared.setRunningStages(12);
    List<CreditWindows> stages =
        Stream.generate(() -> new CreditWindows(CREDIT_BYTES, 4, 1, 1, shared)).limit(12).toList();

    long inFlight = 0;
    for (CreditWindows stage : stages) {
      assertTrue(stage.available(0));
      inFlight += fill(stage);
    }
    assertTrue(inFlight < 5L * CREDIT_BYTES / 4, inFlight + " bytes");

    stages.subList(0, 11).forEach(CreditWindows::close);
    assertTrue(fill(stages.getLast()) > CREDIT_BYTES / 4 / 2);
  }

  @Test
  void whileStagesShareNoCreditIsHeldBack() {
    SharedCredit shared = new SharedCredit();
    CreditWindows receiver = new CreditWindows(CREDIT_BYTES, 4, 1, 1, shared);
    List<Integer> repaid = new ArrayList<>();
    assertEquals(0, receiver.consume(new Batch(0, 0, 0, 1, ByteBuffer.allocate(0), 2, 0, 100), 0));

    receiver.settle((_, bytes) -> repaid.add(bytes));
    assertEquals(List.of(), repaid);
    shared.setRunningStages(12);
    receiver.settle((_, bytes) -> repaid.add(bytes));
    receiver.settle((_, bytes) -> repaid.add(bytes));
    assertEquals(List.of(100), repaid);
  }

  private static long fill(CreditWindows stage) {
    long sent = 0;
    for (; stage.available(0); sent += BATCH_BYTES) {
      stage.spend(0, 0, BATCH_BYTES);
    }
    return sent;
  }
}
