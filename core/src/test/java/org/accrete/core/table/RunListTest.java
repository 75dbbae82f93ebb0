package org.accrete.core.table;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Pager;
import org.junit.jupiter.api.Test;

class RunListTest {
  private static final int FIRST_BY_KEY_RANGE = 300;

  /** A partition of runs that share rows, or else of one long stream that filled several. */
  private static final class Sample {
    final RandomRows any;
    final List<List<Long>> rows;
    final RunList runs;

    Sample(int seed) {
      any = new RandomRows(seed);
      List<List<Long>> all = new ArrayList<>();
      List<TableFile> files = new ArrayList<>();
      for (int left = any.random.nextInt(5); left > 0; left--) {
        List<List<Long>> some = new ArrayList<>(any.draw());
        all.stream().filter(_ -> any.random.nextInt(3) == 0).forEach(some::add);
        all.addAll(some);
        TableFile file = any.run(some).open(any.symbols);
        file.cacheIn(any.random.nextBoolean() ? Pager.NONE : new LendingPager());
        files.add(file);
      }
      rows = any.merged(all, RowMerge.SET);
      runs =
          RunList.of(
              seed >= FIRST_BY_KEY_RANGE
                  ? byKeyRange()
                  : seed % 4 == 0 ? fill(1 + rows.size() / 3) : files);
    }

    /** Neighbours share some keys, and some rows. */
    private List<TableFile> byKeyRange() {
      int column = any.schema.key().isEmpty() ? 0 : any.schema.key().getFirst();
      List<List<Long>> rising =
          rows.stream()
              .sorted(Comparator.comparingLong(row -> row.isEmpty() ? 0L : row.get(column)))
              .toList();
      int step = 1 + rising.size() / 7;
      List<TableFile> files = new ArrayList<>();
      for (int first = 0; first < rising.size(); first += step) {
        int end = Math.min(rising.size(), first + step + any.random.nextInt(step));
        files.add(any.run(rising.subList(first, end)).open(any.symbols));
      }
      Collections.shuffle(files, any.random);
      return files;
    }

    private List<TableFile> fill(int runRows) {
      RunContext context =
          new RunContext(any.memory, any.symbols, new RunLimits(64, 64, 2, runRows));
      List<TableFile> files = new ArrayList<>();
      for (RowCursor cursor = RowCursor.of(any.block(rows)); cursor.remaining() > 0; ) {
        ByteSink bytes = new ByteSink();
        try (RunWriter writer =
            new RunWriter(any.schema, context, some -> bytes.put(some, 0, (int) some.byteSize()))) {
          writer.addFrom(cursor);
          assertTrue(writer.isFull() || cursor.remaining() == 0);
          Part part = writer.finish().part(0, 0, files.size());
          MemorySegment file = any.memory.allocate(part.bytes()).unverified();
          files.add(
              TableFile.open(
                  part, file.copyFrom(MemorySegment.ofArray(bytes.take())), any.symbols));
        }
      }
      return files;
    }
  }

  @Test
  void eachKeyGivesItsDistinctRowsTogetherEvenIfTheJoinIsResumed() {
    for (int seed = 0; seed < 400; seed++) {
      Sample sample = new Sample(seed);
      RandomRows any = sample.any;
      List<List<Long>> sought = new ArrayList<>(sample.rows);
      sought.addAll(any.draw());
      Collections.shuffle(sought, any.random);
      Map<List<Long>, List<List<Long>>> byKey =
          sample.rows.stream().collect(Collectors.groupingBy(any::keyOf));
      sought
          .subList(Math.min(sought.size(), 2 + Math.min(40, byKey.size())), sought.size())
          .clear();
      List<List<List<Long>>> found = join(sample, sought);
      for (int i = 0; i < sought.size(); i++) {
        assertEquals(
            byKey.getOrDefault(any.keyOf(sought.get(i)), List.of()),
            any.merged(found.get(i), RowMerge.ALL),
            "seed " + seed);
      }
    }
  }

  private static List<List<List<Long>>> join(Sample sample, List<List<Long>> sought) {
    int[] groups = sample.any.find(sample.runs, sought);
    List<List<List<Long>>> found =
        Stream.<List<List<Long>>>generate(ArrayList::new).limit(groups.length).toList();
    int[] parents = new int[50];
    long[][] values = new long[sample.any.schema.width()][parents.length];
    Matches matches = new Matches(groups.length, parents.length);
    matches.openGroups(sample.runs, groups, groups.length);
    for (int count, last = 0; (count = matches.next(parents)) > 0; ) {
      for (int column = 0; column < values.length; column++) {
        matches.read(column, values[column]);
      }
      for (int row : IntStream.range(0, count).toArray()) {
        assertTrue(parents[row] >= last);
        last = parents[row];
        found.get(last).add(Arrays.stream(values).map(column -> column[row]).toList());
      }
      Matches resumed = new Matches(groups.length, parents.length);
      resumed.open(sample.runs, sample.any.keysOf(sought), groups, groups.length);
      resumed.seek(matches.run(), matches.input(), matches.produced());
      matches = resumed;
    }
    return found;
  }

  @Test
  void keysAreSoughtOnlyInTheRunsWhoseBoundsAdmitThem() {
    SymbolDictionary symbols = new SymbolDictionary();
    List<Type> types = List.of(Type.NUMBER);
    List<TableFile> snapshots = new ArrayList<>();
    for (long snapshot = 0; snapshot < 20; snapshot++) {
      long[][] ids = {LongStream.range(0, 100 + snapshot % 3).toArray()};
      long first = 1000 * snapshot;
      Arrays.setAll(ids[0], at -> first + at);
      snapshots.add(
          TableImage.sorted(
                  RowCursor.of(new RowBlock(types, ids, ids[0].length, symbols)),
                  new RunSchema(types, List.of(0)),
                  RowMerge.SET,
                  new RunContext(new NativeMemory(), symbols))
              .open(symbols));
    }
    RunList runs = RunList.of(snapshots.reversed());
    assertEquals(snapshots, runs.runs());

    long[][] keys = {{3005, 17_001, 3999, 3007}};
    int[] ordinals = new int[4];
    runs.find(keys, Arrays.stream(keys[0]).map(Hashing::ofOne).toArray(), 4, ordinals);
    Matches matches = new Matches(4, 4);
    matches.openGroups(runs, ordinals, 4);
    assertEquals(3, matches.next());
    long[] probes = new long[20];
    probes[3] = 2;
    probes[17] = 1;
    assertArrayEquals(probes, snapshots.stream().mapToLong(TableFile::probes).toArray());
  }

  @Test
  void eachKeyHasOneOrdinalFromWhichItCanBeRead() {
    for (int seed = 0; seed < 400; seed++) {
      Sample sample = new Sample(seed);
      int[] ordinals = sample.any.find(sample.runs, sample.rows);
      assertEquals(
          sample.rows.stream().map(sample.any::keyOf).distinct().count(),
          Arrays.stream(ordinals).distinct().count());
      assertTrue(
          Arrays.stream(ordinals).allMatch(each -> each >= 0 && each < sample.runs.groups()));
      for (int column : sample.any.schema.key()) {
        long[] keys = new long[ordinals.length];
        sample.runs.gatherKey(column, ordinals, ordinals.length, keys);
        assertArrayEquals(sample.any.block(sample.rows).columns()[column], keys, "seed " + seed);
      }
    }
  }

  @Test
  void aCursorDropsRepeatsOfWholeRowsThoughItReadsOnlySomeColumns() {
    for (int seed = 0; seed < 400; seed++) {
      Sample sample = new Sample(seed);
      RandomRows any = sample.any;
      List<Integer> columns = new ArrayList<>(any.schema.key());
      columns.addAll(
          any.schema.values().subList(0, any.random.nextInt(any.schema.values().size() + 1)));
      Collections.shuffle(columns, any.random);
      assertEquals(
          sample.rows.stream().map(row -> columns.stream().map(row::get).toList()).toList(),
          Stream.of(0, 1)
              .flatMap(half ->
                  any.read(sample.runs.cursor(columns, HashRange.ofPartition(half, 2))).stream())
              .toList(),
          "seed " + seed);
    }
  }
}
