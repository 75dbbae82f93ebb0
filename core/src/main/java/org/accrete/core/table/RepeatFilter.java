package org.accrete.core.table;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.accrete.core.columns.SelectionVectors;

/**
 * Finds the rows of a {@link RunList}'s run that an earlier run has too. Two runs have no row in
 * common if their hashes, or any column's bounds, lie apart. Otherwise it looks each row up: its
 * key in the index, and the rest by halving the key's group.
 */
final class RepeatFilter {
  private final List<TableFile> runs;
  private final RunSchema schema;
  private final List<Integer> values;
  private final KeyColumns ofKeys;
  private final Map<Integer, List<TableFile>> overlapping = new HashMap<>();

  RepeatFilter(List<TableFile> runs) {
    this.runs = runs;
    schema = runs.getFirst().schema();
    values = schema.values();
    ofKeys = KeyColumns.leading(schema.ofKey().types(), schema.key().size());
  }

  /** Fills in the hashes of a batch that holds only keys. */
  void hash(RowBatch keys, int count) {
    ofKeys.hashAll(keys.columns, count, keys.hashes);
  }

  boolean mayRepeat(int run) {
    return !earlierThan(run).isEmpty();
  }

  private List<TableFile> earlierThan(int run) {
    return overlapping.computeIfAbsent(
        run,
        _ -> runs.stream().limit(run).filter(earlier -> overlap(earlier, runs.get(run))).toList());
  }

  /** Unordered runs are only put end to end. */
  private boolean overlap(TableFile first, TableFile second) {
    return first instanceof Run one
        && second instanceof Run other
        && one.isOrdered()
        && other.isOrdered()
        && one.hashes().overlaps(other.hashes())
        && IntStream.range(0, schema.width())
            .allMatch(column ->
                one.bounds(column, 0, one.rows()).overlap(other.bounds(column, 0, other.rows())));
  }

  /** Lists which of a run's rows, whose keys are given, are no repeats. Says how many they are. */
  int keepNew(int run, RowBatch keys, int[] rows, int count, int[] kept) {
    hash(keys, count);
    long[] isNew = new long[count];
    Arrays.fill(isNew, 1);
    long[][] sought = new long[schema.width()][];
    IntFunction<long[]> columnOfRows =
        column -> {
          if (sought[column] == null) {
            sought[column] = new long[count];
            runs.get(run).gather(column, rows, count, sought[column]);
          }
          return sought[column];
        };
    RowSearch search = new RowSearch(schema.types(), values, count);
    for (TableFile earlier : earlierThan(run)) {
      search.clearIfFound(earlier, keys, columnOfRows, isNew);
    }
    return SelectionVectors.nonZero(isNew, count, kept);
  }

  /** The cursor's rows, which are of this run, less the repeats. */
  RowCursor from(int run, RangeCursor all) {
    return mayRepeat(run) ? new Filtered(run, all) : all;
  }

  private final class Filtered implements RowCursor {
    private final int run;
    private final RangeCursor all;

    Filtered(int run, RangeCursor all) {
      this.run = run;
      this.all = all;
    }

    @Override
    public int width() {
      return all.width();
    }

    @Override
    public long remaining() {
      return all.remaining();
    }

    @Override
    public int read(long[][] into, int at, int limit) {
      int left = 0;
      while (left == 0 && all.remaining() > 0) {
        int first = all.position();
        left = filter(into, at, first, all.read(into, at, limit));
      }
      return left;
    }

    private int filter(long[][] block, int at, int first, int count) {
      RowBatch keys = new RowBatch(schema.key().size(), count);
      for (int k = 0; k < keys.columns.length; k++) {
        runs.get(run).read(schema.key().get(k), first, count, keys.columns[k]);
      }
      int[] kept = new int[count];
      int left = keepNew(run, keys, IntStream.range(first, first + count).toArray(), count, kept);
      for (int column = 0; column < width(); column++) {
        SelectionVectors.compact(block[column], at, kept, left);
      }
      return left;
    }
  }
}
