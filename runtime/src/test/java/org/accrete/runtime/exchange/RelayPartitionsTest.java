package org.accrete.runtime.exchange;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.IntUnaryOperator;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Store;
import org.junit.jupiter.api.Test;

class RelayPartitionsTest {
  /** The first of four nodes in a square reaches the last by way of the second. */
  private static int inSquare(int member) {
    return member == 3 ? 1 : member;
  }

  @Test
  void onlyRowsForAnotherRowAndColumnGoToARelay() {
    assertArrayEquals(
        new int[] {0, 1, 2, 1, 1},
        relays(RelayPartitionsTest::inSquare, 0, 1, 2, 3, 3).byPartition());
  }

  @Test
  void aRelayThatOwnsNoPartitionMergesNothing() {
    assertFalse(relays(RelayPartitionsTest::inSquare, 0, 2, 3).merge(channel(Store.Merge.MIN)));
  }

  @Test
  void onlyValuesThatCanBeBetteredAreMergedAndOnlyIfThereAreTwoHops() {
    assertTrue(relays(RelayPartitionsTest::inSquare, 0, 1, 2, 3).merge(channel(Store.Merge.MAX)));
    assertFalse(
        relays(RelayPartitionsTest::inSquare, 0, 1, 2, 3).merge(channel(Store.Merge.COLLECT)));
    assertFalse(relays(member -> member, 0, 1, 2, 3).merge(channel(Store.Merge.MAX)));
  }

  @Test
  void rowsTurnAtTheOtherCornerOnlyWhileTheirRelayIsFarBehind() {
    RelayPartitions relays = relays(RelayPartitionsTest::inSquare, 0, 1, 2, 3);
    relays.avoidBacklogs(member -> member == 1 ? 100_000 : 10_000);
    assertArrayEquals(new int[] {0, 1, 2, 2}, relays.byPartition());
    relays.avoidBacklogs(member -> member == 1 ? 100_000 : 60_000);
    assertArrayEquals(new int[] {0, 1, 2, 1}, relays.byPartition());
  }

  private static RelayPartitions relays(IntUnaryOperator nextHop, int... owners) {
    IntUnaryOperator otherHop = member -> nextHop.applyAsInt(member) == member ? member : 2;
    return new RelayPartitions(
        new RoutingTable(
            new FrameCodec.Header(1, 1, 0, 0),
            4,
            owners,
            1,
            nextHop,
            otherHop,
            (_, _) -> {},
            new Departures(List.of(() -> {}))));
  }

  private static Channel channel(Store.Merge merge) {
    Type number = Type.NUMBER;
    return new Channel(List.of(number, number), new Route.Hashed(List.of(0)), merge);
  }
}
