package org.accrete.core.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.MemoryExhausted;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a table: any number of runs of one schema, read as one. They may have keys and
 * even rows in common. Such a key or row belongs to the first run that has it. The largest run
 * comes first, so that most rows need no check, unless the runs have {@link KeyRanges}. For one
 * thread at a time.
 *
 * <p>A key's <i>ordinal</i> is its group's number in that run, plus the groups of all runs before.
 * It is the same for every reader of the same parts.
 */
public final class RunList {
  private final List<TableFile> runs;
  private final @Nullable KeyRanges ranges;
  private final long bytes;

  /** For each run, its first ordinal, and then the end of the last. */
  private final long[] firstOrdinals;

  private @Nullable RepeatFilter repeats;

  private RunList(List<TableFile> runs, @Nullable KeyRanges ranges) {
    this.runs = runs;
    this.ranges = ranges;
    bytes = runs.stream().mapToLong(TableFile::bytes).sum();
    firstOrdinals = new long[runs.size() + 1];
    for (int run = 0; run < runs.size(); run++) {
      firstOrdinals[run + 1] = firstOrdinals[run] + runs.get(run).groups();
      if (!runs.get(run).schema().equals(schema())) {
        throw new IllegalArgumentException("a partition's runs differ in their columns or keys");
      }
    }
  }

  /** Every reader of a partition must list its runs in the same order. */
  public static RunList of(List<TableFile> runs) {
    List<TableFile> largestFirst =
        runs.stream()
            .filter(run -> run.rows() > 0)
            .sorted(Comparator.comparingInt(TableFile::rows).reversed())
            .toList();
    return KeyRanges.of(largestFirst)
        .map(RunList::of)
        .orElseGet(() -> new RunList(largestFirst, null));
  }

  private static RunList of(KeyRanges ranges) {
    return new RunList(ranges.runs, ranges);
  }

  /** Another reader of the same bytes, for another thread. */
  public RunList reopen() {
    return ranges == null
        ? new RunList(runs.stream().map(TableFile::reopen).toList(), null)
        : of(ranges.reopen());
  }

  /** None is empty. */
  public List<TableFile> runs() {
    return runs;
  }

  /** It counts a row as often as it is stored. */
  public long rows() {
    return runs.stream().mapToLong(TableFile::rows).sum();
  }

  public long bytes() {
    return bytes;
  }

  /**
   * Whether the keys are few enough to have ordinals. If not, {@link #find} only tells presence.
   */
  public boolean hasOrdinals() {
    return firstOrdinals[runs.size()] < Integer.MAX_VALUE;
  }

  /** Where the ordinals end. Those of keys that an earlier run has are not used. */
  public int groups() {
    if (!hasOrdinals()) {
      throw MemoryExhausted.ofRows();
    }
    return (int) firstOrdinals[runs.size()];
  }

  /** The most keys in a run, if the runs have {@link KeyRanges}, and otherwise 0. */
  public int keysInARange() {
    return ranges == null ? 0 : runs.stream().mapToInt(TableFile::groups).max().orElse(0);
  }

  /** Finds each key's ordinal, or {@link TableFile#ABSENT}. See {@link TableFile#find}. */
  public void find(long[][] keys, long[] hashes, int count, int[] groups) {
    if (runs.size() == 1) {
      runs.getFirst().find(keys, hashes, count, groups);
      return;
    }
    Arrays.fill(groups, 0, count, TableFile.ABSENT);
    if (runs.isEmpty()) {
      return;
    }
    RowBatch missing = new RowBatch(schema().key().size(), count);
    int[] chosen = IntStream.range(0, count).toArray();
    int[] found = new int[count];
    int left = count;
    for (int run : runsFor(keys, count)) {
      if (left > 0) {
        findChosen(run, keys, hashes, chosen, left, missing, found);
        left = noteFound(run, found, chosen, left, groups);
      }
    }
  }

  /** The numbers of the runs that may have any of these keys, in order. */
  int[] runsFor(long[][] keys, int count) {
    return ranges == null
        ? IntStream.range(0, runs.size()).toArray()
        : ranges.runsFor(keys[0], count);
  }

  private int noteFound(int run, int[] found, int[] chosen, int count, int[] groups) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      int absent = found[i] >> 31;
      groups[chosen[i]] = (int) Math.min(Integer.MAX_VALUE, firstOrdinals[run] + found[i]) | absent;
      chosen[left] = chosen[i];
      left -= absent;
    }
    return left;
  }

  /** Finds keys' groups in one run. Only those that an earlier run has too need looking up. */
  void findIn(int run, RowBatch keys, int[] ordinals, int count, int[] groups) {
    int[] chosen = new int[count];
    int sought = 0;
    long first = hasOrdinals() ? firstOrdinals[run] : Long.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      long group = ordinals[i] - first;
      groups[i] = (int) (group | (group | (firstOrdinals[run + 1] - 1 - ordinals[i])) >> 63);
      chosen[sought] = i;
      sought += (int) ((group & ~ordinals[i]) >>> 63);
    }
    RowBatch some = new RowBatch(keys.columns.length, sought);
    int[] found = new int[sought];
    findChosen(run, keys.columns, keys.hashes, chosen, sought, some, found);
    for (int i = 0; i < sought; i++) {
      groups[chosen[i]] = found[i];
    }
  }

  private void findChosen(
      int run, long[][] keys, long[] hashes, int[] chosen, int count, RowBatch room, int[] found) {
    if (ranges == null) {
      findAll(run, keys, hashes, chosen, count, room, found);
      return;
    }
    int[] places = new int[count];
    int admitted = ranges.admitted(run, keys[0], chosen, count, places);
    int[] some = new int[admitted];
    Arrays.setAll(some, i -> chosen[places[i]]);
    findAll(run, keys, hashes, some, admitted, room, some);
    Arrays.fill(found, 0, count, TableFile.ABSENT);
    for (int i = 0; i < admitted; i++) {
      found[places[i]] = some[i];
    }
  }

  private void findAll(
      int run, long[][] keys, long[] hashes, int[] chosen, int count, RowBatch room, int[] found) {
    SelectionVectors.gather(keys, chosen, count, room.columns);
    SelectionVectors.gather(hashes, chosen, count, room.hashes);
    runs.get(run).find(room.columns, room.hashes, count, found);
  }

  /**
   * As {@link #gatherKey} for the key's k-th column, but quicker if the ordinals are consecutive.
   */
  public void readKey(int k, int[] groups, int count, long[] out) {
    int gaps = runs.size() - 1;
    for (int i = 0; i < count; i++) {
      gaps |= groups[i] - groups[0] - i;
    }
    if (gaps == 0) {
      runs.getFirst().readStored(schema().key().get(k), groups[0], count, out, 0);
    } else {
      gatherKey(schema().key().get(k), groups, count, out);
    }
  }

  /** Reads a key column by ordinal. */
  public void gatherKey(int column, int[] groups, int count, long[] out) {
    if (runs.size() == 1) {
      runs.getFirst().gather(column, groups, count, out);
      return;
    }
    int[] chosen = new int[count];
    int[] positions = new int[count];
    long[] values = new long[count];
    int least = Arrays.stream(groups, 0, count).min().orElse(0);
    int first = BinarySearch.first(1, runs.size(), run -> firstOrdinals[run] > least) - 1;
    for (int run = first, left = count, end = groups(); left > 0; run++) {
      int some = 0;
      for (int i = 0; i < count; i++) {
        long position = Objects.checkIndex(groups[i], end) - firstOrdinals[run];
        if (position >= 0 && groups[i] < firstOrdinals[run + 1]) {
          chosen[some] = i;
          positions[some++] = (int) position;
        }
      }
      runs.get(run).gather(column, positions, some, values);
      for (int i = 0; i < some; i++) {
        out[chosen[i]] = values[i];
      }
      left -= some;
    }
  }

  /** Adds to each key's total how many rows it has, counting each as often as it is stored. */
  public void addGroupSizes(long[][] keys, long[] hashes, int count, long[] totals) {
    int[] groups = new int[count];
    GroupRanges rows = new GroupRanges(count);
    for (int number : runsFor(keys, count)) {
      TableFile run = runs.get(number);
      run.find(keys, hashes, count, groups);
      rows.read(run, groups, count);
      for (int i = 0; i < count; i++) {
        totals[i] += rows.end(i) - rows.start(i);
      }
    }
  }

  /**
   * Some columns of the distinct rows whose keys' hashes are in a range. A key's rows are adjacent.
   * They are ordered by the other columns from left to right, up to the first that is left out.
   *
   * @param columns which must include the key
   */
  public RowCursor cursor(List<Integer> columns, HashRange range) {
    if (runs.isEmpty()) {
      return new RangeCursor(columns.size(), 0, 0, (_, _, _, _, _) -> {});
    } else if (runs.size() == 1) {
      return RangeCursor.of(runs.getFirst(), columns, range);
    } else if (!columns.containsAll(schema().key())) {
      throw new IllegalArgumentException("runs cannot be merged without their key");
    }
    List<RowCursor> cursors = new ArrayList<>();
    for (int run = 0; run < runs.size(); run++) {
      runs.get(run).shareReadAhead(runs.size());
      cursors.add(repeats().from(run, RangeCursor.of(runs.get(run), columns, range)));
    }
    RunSchema projected =
        new RunSchema(
            columns.stream().map(schema().types()::get).toList(),
            schema().key().stream().map(columns::indexOf).toList());
    boolean ordered = runs.stream().allMatch(TableFile::isOrdered);
    List<Integer> sortedBy =
        schema().values().stream()
            .map(columns::indexOf)
            .takeWhile(at -> ordered && at >= 0)
            .toList();
    RowOrder order = new RowOrder(projected, sortedBy, runs.getFirst().symbols());
    RunLimits limits = RunLimits.forVectorsOf(runs.getFirst().blockRows());
    return RunMerger.merge(cursors, order, columns.size(), limits);
  }

  /** It must have a run. */
  RunSchema schema() {
    return runs.getFirst().schema();
  }

  RepeatFilter repeats() {
    if (repeats == null) {
      repeats = new RepeatFilter(runs);
    }
    return repeats;
  }

  /** The keys that have these ordinals, and their hashes. */
  RowBatch keysOf(int[] groups, int count) {
    List<Integer> key = schema().key();
    RowBatch keys = new RowBatch(key.size(), count);
    for (int k = 0; k < key.size(); k++) {
      gatherKey(key.get(k), groups, count, keys.columns[k]);
    }
    repeats().hash(keys, count);
    return keys;
  }
}
