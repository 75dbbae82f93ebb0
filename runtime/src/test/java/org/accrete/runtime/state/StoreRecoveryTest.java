package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Countdown;
import org.accrete.core.plan.EliminationOrder;
import org.accrete.core.plan.Store.Merge;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Whatever the order of merges, firings, checkpoints and crashes, every kind of store ends with the
 * facts that its rows imply, and has fired them all. A crash restores any prefix of the saved
 * sections, and repeats only what the last whole checkpoint does not cover.
 */
class StoreRecoveryTest {
  private static final int VECTOR = 4;

  /** Its chain is too long to be searched. */
  private static final int LARGE_GROUP = 10;

  private static final long[] VALUES = {Long.MIN_VALUE, -1, 0, 1, 2, 3, 4, Long.MAX_VALUE};
  private static final EliminationOrder ORDER =
      new EliminationOrder(Type.NUMBER, new SymbolDictionary());

  @ParameterizedTest
  @EnumSource
  void noCrashChangesWhatAStoreEndsWith(Merge merge) {
    for (int seed = 0; seed < 1500; seed++) {
      History history = new History(merge, new Random(seed));
      history.run();
      Set<List<Long>> facts = new HashSet<>();
      history.store.facts().forEachBlock(0, (rows, count) -> facts.addAll(rows(rows, count)));
      if (merge == Merge.LINK) {
        assertEquals(roots(history.input), followParents(facts), "seed " + seed);
      } else {
        if (merge == Merge.FIRST) {
          assertEquals(List.of(), unmet(history.input, facts, history.pairs), "seed " + seed);
        } else {
          assertEquals(implied(merge, history.input), facts, "seed " + seed);
        }
        facts.removeAll(history.fired);
        assertEquals(Set.of(), facts, "never fired, with seed " + seed);
      }
    }
  }

  /** How much of each list a checkpoint holds, and the store's marks as it began. */
  private record Cut(
      int generation, int merged, int fired, int pairs, List<SequentialPending.Mark> marks) {}

  private static final class History {
    final List<List<Long>> input = new ArrayList<>();
    final List<List<Long>> fired = new ArrayList<>();
    final List<List<Long>> pairs = new ArrayList<>();
    StoreState store;

    private final Merge merge;
    private final int width;
    private final Random random;
    private final Deque<List<Long>> inTransit = new ArrayDeque<>();
    private final List<List<Long>> merged = new ArrayList<>();
    private final List<byte[]> sections = new ArrayList<>();
    private int generation = 1;
    private Cut covered = new Cut(0, 0, 0, 0, List.of());
    private Cut begun = covered;

    History(Merge merge, Random random) {
      this.merge = merge;
      this.random = random;
      width = merge == Merge.TOTAL || merge == Merge.COUNTDOWN ? 3 : 2;
      store = emptyStore();
    }

    void run() {
      for (int step = 0; step < 120; step++) {
        switch (random.nextInt(16)) {
          case 0 ->
              IntStream.range(0, merge == Merge.COUNTDOWN ? 6 : 1).forEach(_ -> send(randomRow()));
          case 1, 2, 3 -> deliver();
          case 4, 5 -> fire();
          case 6 -> crash();
          default -> save();
        }
      }
      while (!inTransit.isEmpty() || store.pending().count() > 0) {
        deliver();
        fire();
      }
    }

    private List<Long> randomRow() {
      long key = VALUES[random.nextInt(VALUES.length)];
      long value = random.nextInt(4) == 0 ? key : VALUES[random.nextInt(VALUES.length)];
      long later = ORDER.later(key, value);
      return switch (merge) {
        case TOTAL -> List.of(key, random.nextLong(2), random.nextLong(1, 9));
        case LINK -> List.of(key ^ value ^ later, later);
        case COUNTDOWN ->
            countdownRow(random.nextInt(4) == 0 ? 1 + random.nextInt(2) : LARGE_GROUP);
        default -> List.of(key, value);
      };
    }

    /** A group expects as many rows as its number says, and every third is a miss. */
    private List<Long> countdownRow(long group) {
      long value = random.nextLong(group + 1);
      return List.of(
          group, value, value == 0 ? group : value % 3 == 0 ? Countdown.MISS : Countdown.MATCH);
    }

    /** A link comes with a row for its parent, as it does from a spanning forest. */
    private void send(List<Long> row) {
      List<List<Long>> rows =
          merge == Merge.LINK ? List.of(row, List.of(row.get(1), row.get(1))) : List.of(row);
      input.addAll(rows);
      rows.forEach(random.nextBoolean() ? inTransit::addFirst : inTransit::addLast);
    }

    private void deliver() {
      long[][] columns = new long[width][VECTOR];
      int count = Math.min(inTransit.size(), random.nextInt(1, VECTOR + 1));
      for (int i = 0; i < count; i++) {
        merged.add(inTransit.removeFirst());
        for (int column = 0; column < width; column++) {
          columns[column][i] = merged.getLast().get(column);
        }
      }
      store.merge(columns, count);
    }

    private void fire() {
      if (store.pending().count() > 0) {
        long[][] columns = new long[store.facts().width()][VECTOR];
        List<List<Long>> rows =
            rows(columns, store.pending().take(random.nextInt(1, VECTOR + 1), columns));
        store.pending().fired(generation);
        fired.addAll(rows);
        if (merge == Merge.LINK) {
          inTransit.addAll(rows);
        }
      }
    }

    private void save() {
      if (begun.generation() == covered.generation()) {
        List<SequentialPending.Mark> marks =
            store.pending() instanceof SequentialPending cursor ? cursor.marks() : List.of();
        begun = new Cut(generation++, merged.size(), fired.size(), pairs.size(), marks);
        store.beginCheckpoint();
      }
      ByteSink out = new ByteSink();
      if (store.save(out)) {
        sections.add(out.take());
      } else {
        covered = begun;
      }
    }

    /** The successor then saves all that it has for a new backup. */
    private void crash() {
      List<Long> before = keysInOrder();
      store = emptyStore();
      sections.forEach(section -> store.restore(ColumnCodec.reader(section)));
      if (merge != Merge.COLLECT) {
        // The cursor of a join counts on this.
        assertEquals(before.subList(0, store.facts().size()), keysInOrder());
      }
      if (store.pending() instanceof SequentialPending cursor) {
        cursor.restore(covered.marks());
      }
      store.pending().rewind(covered.generation(), covered.generation());
      List<List<Long>> uncovered = merged.subList(covered.merged(), merged.size());
      Collections.shuffle(uncovered, random);
      inTransit.addAll(uncovered);
      uncovered.clear();
      fired.subList(covered.fired(), fired.size()).clear();
      pairs.subList(covered.pairs(), pairs.size()).clear();

      sections.clear();
      store.markAllDirty();
      begun = covered;
      do {
        save();
      } while (begun.generation() != covered.generation());
    }

    private List<Long> keysInOrder() {
      List<Long> keys = new ArrayList<>();
      store
          .facts()
          .forEachBlock(0, (rows, count) -> rows(rows, count).forEach(row -> keys.add(row.get(0))));
      return keys;
    }

    private StoreState emptyStore() {
      ScratchBuffers scratch =
          new ScratchBuffers(new NativeMemory(), new SymbolDictionary(), VECTOR);
      List<Type> types = Collections.nCopies(width, Type.NUMBER);
      if (merge == Merge.COUNTDOWN) {
        return new CountdownStore(
            types,
            new Countdown(1, 1, Countdown.Function.SUM, false, 0, 1, 0),
            Optional.empty(),
            scratch);
      }
      return merge == Merge.FIRST
          ? new FirstValueStore(
              types, Optional.empty(), (rows, count) -> pairs.addAll(rows(rows, count)), scratch)
          : StoreState.of(merge, types, true, scratch);
    }
  }

  private static Set<List<Long>> implied(Merge merge, List<List<Long>> input) {
    Set<List<Long>> distinct = new HashSet<>(input);
    if (merge == Merge.SET || merge == Merge.COLLECT) {
      return distinct;
    } else if (merge == Merge.COUNTDOWN) {
      return distinct.stream().collect(Collectors.groupingBy(List::getFirst)).entrySet().stream()
          .filter(group -> group.getValue().size() > group.getKey())
          .map(group ->
              List.of(
                  group.getKey(),
                  group.getValue().stream()
                      .filter(row -> row.getLast() == Countdown.MATCH)
                      .mapToLong(row -> row.get(1))
                      .sum(),
                  0L))
          .collect(Collectors.toSet());
    }
    Map<Long, Long> values = new HashMap<>();
    Map<List<Long>, Long> slices = new HashMap<>();
    for (List<Long> row : distinct) {
      switch (merge) {
        case MIN -> values.merge(row.get(0), row.get(1), Math::min);
        case MAX -> values.merge(row.get(0), row.get(1), Math::max);
        case COUNT -> values.merge(row.get(0), 1L, Long::sum);
        default -> slices.merge(row.subList(0, 2), row.get(2), Math::max);
      }
    }
    slices.forEach((slice, count) -> values.merge(slice.get(0), count, Long::sum));
    Set<List<Long>> facts = new HashSet<>();
    values.forEach((key, value) -> facts.add(List.of(key, value)));
    return facts;
  }

  /** The offers that are neither held nor paired with what is. */
  private static List<List<Long>> unmet(
      List<List<Long>> offers, Set<List<Long>> facts, List<List<Long>> pairs) {
    Set<List<Long>> met = new HashSet<>(facts);
    for (List<Long> fact : facts) {
      pairs.stream()
          .filter(pair -> pair.contains(fact.get(1)))
          .forEach(pair -> pair.forEach(cell -> met.add(List.of(fact.get(0), cell))));
    }
    return offers.stream().filter(offer -> !met.contains(offer)).toList();
  }

  /** For each vertex, the one of its component that is eliminated last. */
  private static Map<Long, Long> roots(List<List<Long>> links) {
    Map<Long, Long> roots = new HashMap<>();
    links.forEach(link -> link.forEach(vertex -> roots.put(vertex, vertex)));
    for (int round = 0; round < VALUES.length; round++) {
      for (List<Long> link : links) {
        long root =
            ORDER.later(roots.getOrDefault(link.get(0), 0L), roots.getOrDefault(link.get(1), 0L));
        link.forEach(vertex -> roots.put(vertex, root));
      }
    }
    return roots;
  }

  private static Map<Long, Long> followParents(Set<List<Long>> facts) {
    Map<Long, Long> roots = new HashMap<>();
    facts.forEach(fact -> roots.put(fact.get(0), fact.get(1)));
    for (int round = 0; round < VALUES.length; round++) {
      roots.replaceAll((_, parent) -> roots.getOrDefault(parent, parent));
    }
    return roots;
  }

  private static List<List<Long>> rows(long[][] columns, int count) {
    List<List<Long>> rows = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int row = i;
      rows.add(Arrays.stream(columns).map(column -> column[row]).toList());
    }
    return rows;
  }
}
