package org.accrete.engine.exchange;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.IntUnaryOperator;
import org.accrete.base.columns.Type;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Store;
import org.junit.jupiter.api.Test;

class RelaysTest {
  /** The first of four nodes in a square reaches the last by way of the second. */
  private static int inSquare(int member) {
    return member == 3 ? 1 : member;
  }

  @Test
  void onlyRowsForAnotherRowAndColumnGoToARelay() {
    assertArrayEquals(
        new int[] {0, 1, 2, 1, 1}, relays(RelaysTest::inSquare, 0, 1, 2, 3, 3).byPartition());
  }

  @Test
  void aRelayThatOwnsNoPartitionMergesNothing() {
    assertFalse(relays(RelaysTest::inSquare, 0, 2, 3).merge(channel(Store.Merge.MIN)));
  }

  @Test
  void onlyValuesThatCanBeBetteredAreMergedAndOnlyIfThereAreTwoHops() {
    assertTrue(relays(RelaysTest::inSquare, 0, 1, 2, 3).merge(channel(Store.Merge.MAX)));
    assertFalse(relays(RelaysTest::inSquare, 0, 1, 2, 3).merge(channel(Store.Merge.COLLECT)));
    assertFalse(relays(member -> member, 0, 1, 2, 3).merge(channel(Store.Merge.MAX)));
  }

  private static Relays relays(IntUnaryOperator nextHop, int... owners) {
    return new Relays(
        new Routes(new Frames.Header(1, 1, 0, 0), 4, owners, 1, nextHop, (_, _) -> {}));
  }

  private static Channel channel(Store.Merge merge) {
    Type number = Type.NUMBER;
    return new Channel(List.of(number, number), new Route.Hashed(List.of(0)), merge, 0, false);
  }
}
