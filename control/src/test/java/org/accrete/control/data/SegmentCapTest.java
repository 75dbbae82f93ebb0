package org.accrete.control.data;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.Statistics.ColumnBounds;
import org.junit.jupiter.api.Test;

class SegmentCapTest {
  /** Three segments fit. */
  private static final SegmentCap CAP = SegmentCap.ofMemory(2800, _ -> 100);

  @Test
  void snapshotsStayApartInGroupsThatAnAppendDoesNotChange() {
    assertEquals(List.of(3, 3, 1), sizes(7, at -> new ColumnBounds(at, at)));
    assertEquals(List.of(3, 3, 2), sizes(8, at -> new ColumnBounds(at, at)));
    assertEquals(List.of(3, 3, 2), sizes(8, at -> new ColumnBounds(-at, -at)));
  }

  @Test
  void soDoIdsThatOverlapOnlyTheirNeighbours() {
    assertEquals(List.of(3, 3, 2), sizes(8, at -> new ColumnBounds(10 * at - 12, 10 * at + 9)));
  }

  @Test
  void boundsOutsideTheKeyCountOnlyBeyondHalfOfTheMemory() {
    assertEquals(List.of(14), sizes(0, 14, at -> new ColumnBounds(at, at)));
    assertEquals(List.of(3, 3, 3, 3, 3), sizes(0, 15, at -> new ColumnBounds(at, at)));
  }

  @Test
  void segmentsThatNoBoundsTellApartHaveNoCap() {
    assertEquals(List.of(8), sizes(8, at -> new ColumnBounds(at - 1000, at + 1000)));
    assertEquals(List.of(8), sizes(8, _ -> ColumnBounds.UNKNOWN));
  }

  private static List<Integer> sizes(int count, LongFunction<ColumnBounds> bounds) {
    return sizes(1, count, bounds);
  }

  /** The second column has these bounds. */
  private static List<Integer> sizes(int key, int count, LongFunction<ColumnBounds> bounds) {
    List<Table> segments =
        LongStream.range(0, count)
            .mapToObj(at ->
                new Table(
                    at,
                    List.of(Type.NUMBER, Type.NUMBER),
                    new Route.Hashed(List.of(key)),
                    List.of(key),
                    new Statistics(
                        10,
                        0,
                        List.of(),
                        List.of(),
                        List.of(new ColumnBounds(0, 1 << 20), bounds.apply(at)),
                        0)))
            .toList();
    return CAP.groups(segments).stream().map(List::size).toList();
  }
}
