package org.accrete.runtime.output;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Reduction;
import org.accrete.runtime.state.PartialAggregates;
import org.accrete.runtime.state.ScratchBuffers;
import org.accrete.runtime.state.Slice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Slices are aggregated, and their partial aggregates totalled, as replays would leave them. */
class PartialAggregatesTest {
  private static final Reduction COUNT =
      new Reduction(Reduction.Function.COUNT, Type.NUMBER, 1, Reduction.Phase.TOTAL);
  private static final Reduction SUM =
      new Reduction(Reduction.Function.SUM, Type.FLOAT, 1, Reduction.Phase.TOTAL);
  private static final int PARTITIONS = 3;
  private static final int POSITIONS = 16;
  private static final int VECTOR_ROWS = 8;

  private final Set<long[]> received = new TreeSet<>(Arrays::compare);

  /** Where it lies, and what it adds to its group. */
  private record Row(int partition, int position, long group, double value) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyCoverGivesTheTotalBesideWhateverEarlierAttemptsSent(boolean sums) {
    Reduction reduction = sums ? SUM : COUNT;
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      List<Row> rows = new ArrayList<>();
      Map<Long, BigDecimal> totals = new TreeMap<>();
      for (int i = 0; i < 150; i++) {
        double value = Math.scalb(random.nextGaussian(), random.nextInt(-1070, 1000) / (1 + seed));
        rows.add(
            new Row(
                random.nextInt(PARTITIONS), random.nextInt(POSITIONS), random.nextInt(9), value));
        totals.merge(
            rows.getLast().group(), sums ? new BigDecimal(value) : BigDecimal.ONE, BigDecimal::add);
      }
      received.clear();
      boolean unitedInFull = random.nextBoolean();
      send(
          reduction,
          Slice.ofPartitions(List.of(2, 0), PARTITIONS),
          rows.stream().filter(row -> row.partition() != 1).toList(),
          () -> unitedInFull || random.nextBoolean());
      for (int partition = 0; partition < PARTITIONS; partition++) {
        sendInRandomSlices(reduction, rows, partition, random, random::nextBoolean);
        if (partition == 1 || !unitedInFull) {
          sendInRandomSlices(reduction, rows, partition, random, () -> true);
        }
      }
      Map<Long, Long> expected = new TreeMap<>();
      totals.forEach((group, total) ->
          expected.put(group, sums ? Values.ofFloat(total.doubleValue()) : total.longValue()));
      assertEquals(expected, total(reduction), "seed " + seed);
    }
  }

  /** As rules do, each vector goes through the window's keys in order, and may repeat any row. */
  @Test
  void aRowCountsOnceWhicheverRulesDeriveIt() {
    Random random = new Random(1);
    Map<Long, Long> expected = new TreeMap<>();
    Set<List<Long>> seen = new HashSet<>();
    try (PartialAggregates aggregates = open(COUNT)) {
      for (int window = 0; window < 20_000; window++) {
        int groups = 3 + window / 100;
        for (int rule = 0; rule < 3; rule++) {
          long[] keys = random.longs(VECTOR_ROWS, 0, POSITIONS).sorted().toArray();
          long[][] rows = {random.longs(VECTOR_ROWS, 0, groups).toArray(), keys.clone(), keys};
          for (int row = 0; row < VECTOR_ROWS; row++) {
            rows[1][row] = 2 * (keys[row] + (long) window * POSITIONS) + random.nextInt(2);
            boolean isNew = seen.add(List.of(rows[0][row], rows[1][row]));
            expected.merge(rows[0][row], isNew ? 1L : 0, Long::sum);
          }
          aggregates.add(rows, VECTOR_ROWS);
        }
        aggregates.forgetRows(POSITIONS);
      }
      receive(COUNT, Slice.ofPartition(0), aggregates, () -> true);
    }
    assertEquals(expected, total(COUNT));
  }

  @Test
  void aSumThatCancelsStillSupersedesItsParts() {
    List<Row> rows = List.of(new Row(0, 0, 7, 5), new Row(0, 1, 7, -5));
    send(SUM, Slice.ofRange(0, 0, 1), rows.subList(0, 1), () -> true);
    send(SUM, Slice.ofRange(0, 0, 2), rows, () -> true);
    assertEquals(Map.of(7L, 0L), total(SUM));
  }

  @Test
  void slicesThatOverlapInPartFailTheSeal() {
    List<Row> rows = List.of(new Row(1, 0, 7, 1));
    send(COUNT, Slice.ofPartitions(List.of(0, 1), PARTITIONS), rows, () -> true);
    send(COUNT, Slice.ofPartitions(List.of(1, 2), PARTITIONS), rows, () -> true);
    assertThrows(IllegalStateException.class, () -> total(COUNT));
    assertThrows(IllegalArgumentException.class, () -> Slice.ofRange(0, 2, 4));
  }

  private void sendInRandomSlices(
      Reduction reduction, List<Row> rows, int partition, Random random, BooleanSupplier arrives) {
    for (int end = 0; end < POSITIONS; ) {
      int start = end;
      int length = 1 << random.nextInt(1 + Integer.numberOfTrailingZeros(start | POSITIONS));
      List<Row> within =
          rows.stream()
              .filter(
                  row -> row.partition() == partition && row.position() / length == start / length)
              .toList();
      send(reduction, Slice.ofRange(partition, start, length), within, arrives);
      end += length;
    }
  }

  /** Every row is derived twice. */
  private void send(Reduction reduction, long slice, List<Row> rows, BooleanSupplier arrives) {
    try (PartialAggregates aggregates = open(reduction)) {
      for (int at = 0; at < 2 * rows.size(); at++) {
        Row row = rows.get(at % rows.size());
        aggregates.add(
            new long[][] {{row.group()}, {Values.ofFloat(row.value())}, {row.position()}}, 1);
      }
      receive(reduction, slice, aggregates, arrives);
    }
  }

  private static PartialAggregates open(Reduction reduction) {
    return new PartialAggregates(
        Optional.of(reduction),
        2,
        new ScratchBuffers(new NativeMemory(), new SymbolDictionary(), VECTOR_ROWS));
  }

  private void receive(
      Reduction reduction, long slice, PartialAggregates aggregates, BooleanSupplier arrives) {
    long[][] columns = new long[widthOf(reduction)][VECTOR_ROWS];
    aggregates.beginReading();
    for (int count; (count = aggregates.read(slice, columns)) > 0; ) {
      IntStream.range(0, count)
          .filter(_ -> arrives.getAsBoolean())
          .forEach(row ->
              received.add(Arrays.stream(columns).mapToLong(column -> column[row]).toArray()));
    }
  }

  private Map<Long, Long> total(Reduction reduction) {
    try (Rows reduced = new Rows(new NativeMemory(), 3)) {
      GroupAggregator aggregator = new GroupAggregator(reduction, widthOf(reduction), 0, reduced);
      for (long[] row : received) {
        aggregator.add(
            Arrays.stream(row).mapToObj(value -> new long[] {value}).toArray(long[][]::new), 1);
      }
      aggregator.finish();
      Map<Long, Long> totals = new TreeMap<>();
      for (int row = 0; row < reduced.size(); row++) {
        totals.put(reduced.get(row, 0), reduced.get(row, 1));
      }
      return totals;
    }
  }

  private static int widthOf(Reduction reduction) {
    return 1 + reduction.partialColumns();
  }
}
