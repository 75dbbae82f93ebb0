package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Window;
import org.accrete.core.rows.SortKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TopRowsTest {
  private static final int VECTOR_ROWS = 16;

  private final SymbolDictionary symbols = new SymbolDictionary();
  private final List<long[]> sent = new ArrayList<>();

  @ParameterizedTest
  @EnumSource(Type.class)
  void theFirstRowsOfEveryGroupAreSentHoweverLittleRoomThereIs(Type type) {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      SortKey leading = new SortKey(1, random.nextBoolean());
      int limit = 1 + random.nextInt(6);
      long spread = random.nextBoolean() ? 1 : 1_000_003;
      Comparator<long[]> rising = Comparator.comparing(row -> row[1], orderOf(type));
      Comparator<long[]> order =
          (leading.descending() ? rising.reversed() : rising).thenComparingLong(row -> row[2]);
      List<long[]> all = new ArrayList<>();
      sent.clear();
      try (TopRows top = open(type, leading, limit, random.nextInt(200))) {
        for (int vector = 0; vector < 300; vector++) {
          List<long[]> rows =
              Stream.generate(() ->
                      new long[] {
                        spread * random.nextInt(-9, 9), draw(type, random), random.nextInt(4), 1
                      })
                  .limit(random.nextInt(VECTOR_ROWS + 1))
                  .toList();
          all.addAll(rows);
          add(top, rows);
          if (random.nextInt(50) == 0) {
            drain(top);
          }
        }
        drain(top);
      }
      assertEquals(first(all, order, limit), first(sent, order, limit), "seed " + seed);
    }
  }

  @Test
  void rowsThatKeepImprovingAreHeldBackAndAReplayIsSentAgain() {
    try (TopRows top = open(Type.NUMBER, new SortKey(1, true), 3, 100)) {
      for (int attempt = 1; attempt <= 2; attempt++) {
        for (long value = 0; value < 1000; value++) {
          add(top, List.of(new long[] {0, value, 0, 1}));
        }
        drain(top);
        drain(top);
        assertEquals(3 * attempt, sent.size());
      }
    }
  }

  @Test
  void aHubThatComesAfterManySmallGroupsIsThinnedOut() {
    try (TopRows top = open(Type.NUMBER, new SortKey(1, true), 3, 50)) {
      for (long row = 0; row < 10_000; row++) {
        add(top, List.of(new long[] {Math.min(row, 20), row, 0, 1}));
      }
      drain(top);
    }
    assertTrue(sent.size() < 1000, sent.size() + " rows");
  }

  private TopRows open(Type type, SortKey leading, int limit, int room) {
    return new TopRows(
        List.of(Type.NUMBER, type, Type.NUMBER, Type.NUMBER),
        new Window.RunningTotal(1, List.of(leading, new SortKey(2, false)), limit, true),
        room,
        new ScratchBuffers(new NativeMemory(), symbols, VECTOR_ROWS));
  }

  private long draw(Type type, Random random) {
    int number = random.nextInt(-40, 40);
    return switch (type) {
      case SYMBOL -> symbols.intern("a long beginning " + number);
      case FLOAT -> Values.ofFloat(number / 4.0);
      default -> number;
    };
  }

  private Comparator<Long> orderOf(Type type) {
    return switch (type) {
      case SYMBOL -> Comparator.comparing(symbols::text);
      case FLOAT -> Comparator.comparingDouble(Double::longBitsToDouble);
      case UNSIGNED -> Long::compareUnsigned;
      case NUMBER -> Long::compare;
    };
  }

  private void add(TopRows top, List<long[]> rows) {
    long[][] columns = new long[4][];
    Arrays.setAll(columns, column -> rows.stream().mapToLong(row -> row[column]).toArray());
    top.add(columns, rows.size(), this::receive);
  }

  private void drain(TopRows top) {
    int expected = sent.size() + top.unsent();
    top.drain(this::receive);
    assertEquals(expected, sent.size());
  }

  private void receive(long[][] columns, int count) {
    IntStream.range(0, count)
        .forEach(
            row -> sent.add(Arrays.stream(columns).mapToLong(column -> column[row]).toArray()));
  }

  private static List<String> first(List<long[]> rows, Comparator<long[]> order, int limit) {
    Map<Long, TreeSet<long[]>> groups = new TreeMap<>();
    rows.forEach(row -> groups.computeIfAbsent(row[0], _ -> new TreeSet<>(order)).add(row));
    return groups.values().stream()
        .flatMap(group -> group.stream().limit(limit))
        .map(Arrays::toString)
        .toList();
  }
}
