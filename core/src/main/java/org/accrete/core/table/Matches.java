package org.accrete.core.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.accrete.core.columns.SelectionVectors;
import org.jspecify.annotations.Nullable;

/**
 * Expands a vector of keys to their distinct rows in a {@link RunList}, a vector at a time. The
 * keys keep their order, on which aggregates rely. One key's rows come run by run.
 */
public final class Matches {
  private static final int SHORT_GROUP = 4;
  private static final int[] FIRST_RUN = {0};

  private final int inputCapacity;

  /** For each run that is visited, where each key's rows are. */
  private final List<GroupRanges> ranges = new ArrayList<>();

  /** For each key, its group in the run that was searched last. */
  private final int[] groups;

  /** For each row that was last produced: its number in its run, its key's, and its run's. */
  private final int[] rows;

  private final int[] keyOfRow;
  private int[] runOfRow = new int[0];
  private final int[] chosen;
  private RunList list = RunList.of(List.of());

  /** Kept only if there are several runs. */
  private RowBatch keys = new RowBatch(0, 0);

  private @Nullable ValueSearch search;

  /** The rows that were last produced, if they have been sorted by run. */
  private final List<RowsOfRun> byRun = new ArrayList<>();

  /** The runs that may have the keys. All other numbers of runs here are places among these. */
  private int[] visited = FIRST_RUN;

  private int runCount;
  private int keyCount;
  private int rowCount;
  private int run;
  private int input;
  private int produced;

  /** Some of the rows that were last produced: their places among those, and their numbers. */
  @SuppressWarnings("ArrayRecordComponent")
  private record RowsOfRun(int run, int[] places, int[] numbers) {}

  public Matches(int inputCapacity, int outputCapacity) {
    this.inputCapacity = inputCapacity;
    groups = new int[inputCapacity];
    rows = new int[outputCapacity];
    keyOfRow = new int[outputCapacity];
    chosen = new int[outputCapacity];
  }

  /** Starts on the keys that have these ordinals, any of which may be {@link TableFile#ABSENT}. */
  public void openGroups(RunList runs, int[] ordinals, int count) {
    if (runs.runs().size() > 1) {
      int any = Math.max(0, Arrays.stream(ordinals, 0, count).max().orElse(0));
      keys =
          runs.keysOf(
              Arrays.stream(ordinals, 0, count).map(each -> each < 0 ? any : each).toArray(),
              count);
    }
    start(runs, ordinals, count);
  }

  /** The same for a caller that still has the keys that it gave to {@link RunList#find}. */
  public void open(RunList runs, long[][] sought, int[] ordinals, int count) {
    if (runs.runs().size() > 1) {
      keys = new RowBatch(runs.schema().key().size(), count);
      for (int k = 0; k < keys.columns.length; k++) {
        System.arraycopy(sought[k], 0, keys.columns[k], 0, count);
      }
      runs.repeats().hash(keys, count);
    }
    start(runs, ordinals, count);
  }

  private void start(RunList runs, int[] ordinals, int count) {
    list = runs;
    visited = runs.runs().size() == 1 ? FIRST_RUN : runs.runsFor(keys.columns, count);
    runCount = visited.length;
    keyCount = runCount == 0 ? 0 : count;
    rowCount = 0;
    seek(0, 0, 0);
    for (int each = 0; each < runCount; each++) {
      if (each == ranges.size()) {
        ranges.add(new GroupRanges(inputCapacity));
      }
      findGroups(visited[each], ordinals);
      ranges.get(each).read(file(each), groups, count);
    }
  }

  private TableFile file(int place) {
    return list.runs().get(visited[place]);
  }

  private void findGroups(int inRun, int[] ordinals) {
    TableFile file = list.runs().get(inRun);
    if (inRun == 0) {
      int last = file.groups() - 1;
      for (int i = 0; i < keyCount; i++) {
        groups[i] = ordinals[i] | ((last - ordinals[i]) >> 31);
      }
    } else {
      list.findIn(inRun, keys, ordinals, keyCount, groups);
    }
  }

  /**
   * Directly after opening: leaves each key only the rows that have its value in the first column
   * outside the key.
   */
  public void keepEqual(long[] wanted) {
    if (search == null) {
      search = new ValueSearch(inputCapacity);
    }
    for (int each = 0; each < runCount; each++) {
      search.narrow(file(each), ranges.get(each), wanted, keyCount);
    }
  }

  /** Directly after opening: leaves each key only its first row in each run, or its last. */
  public void keepEnd(boolean last) {
    for (int each = 0; each < runCount; each++) {
      ranges.get(each).keepEnd(last, keyCount);
    }
  }

  public boolean isDone() {
    return input == keyCount;
  }

  /**
   * Produces the next rows, and says how many: 0 only at the end.
   *
   * @param parents gets each row's key, as its place among those given
   */
  public int next(int[] parents) {
    System.arraycopy(keyOfRow, 0, parents, 0, next());
    return rowCount;
  }

  /** The same for a caller that need not know the rows' keys. */
  public int next() {
    rowCount = 0;
    while (rowCount == 0 && !isDone()) {
      advance();
    }
    return rowCount;
  }

  /** As {@link #next}, but in bounded time, so it may give no rows before it {@link #isDone}. */
  public int advance(int[] parents) {
    advance();
    System.arraycopy(keyOfRow, 0, parents, 0, rowCount);
    return rowCount;
  }

  private void advance() {
    if (runCount > 1 && runOfRow.length == 0) {
      runOfRow = new int[rows.length];
    }
    rowCount = 0;
    while (takeShortGroups() && takeRest(ranges.get(run))) {
      produced = 0;
      if (++run == runCount) {
        run = 0;
        input++;
      }
    }
    byRun.clear();
    if (runCount > 1 && rowsByRun().stream().anyMatch(this::mayRepeat)) {
      dropRepeats();
    }
  }

  /**
   * Produces keys for as long as each has only a few rows, with no branch on how few. Says whether
   * any key is left.
   */
  private boolean takeShortGroups() {
    if (runCount == 1 && produced == 0) {
      GroupRanges inRun = ranges.getFirst();
      int key = input;
      int end = rowCount;
      for (; key < keyCount && end + SHORT_GROUP <= rows.length; key++) {
        int start = inRun.start(key);
        int size = inRun.end(key) - start;
        if (size > SHORT_GROUP) {
          break;
        }
        for (int i = 0; i < SHORT_GROUP; i++) {
          rows[end + i] = start + i;
          keyOfRow[end + i] = key;
        }
        end += size;
      }
      input = key;
      rowCount = end;
    }
    return input < keyCount;
  }

  /** Produces the current key's rows in the current run, and says whether all had room. */
  private boolean takeRest(GroupRanges inRun) {
    int start = inRun.start(input) + produced;
    int left = inRun.end(input) - start;
    int some = Math.min(left, rows.length - rowCount);
    append(start, some);
    return some == left;
  }

  private void append(int start, int count) {
    for (int i = 0; i < count; i++) {
      rows[rowCount + i] = start + i;
      keyOfRow[rowCount + i] = input;
    }
    noteAppended(count);
  }

  private void noteAppended(int count) {
    if (runCount > 1) {
      Arrays.fill(runOfRow, rowCount, rowCount + count, run);
    }
    rowCount += count;
    produced += count;
  }

  private boolean mayRepeat(RowsOfRun some) {
    return list.repeats().mayRepeat(visited[some.run]);
  }

  private void dropRepeats() {
    long[] isNew = new long[rowCount];
    Arrays.fill(isNew, 1);
    boolean anyRepeat = false;
    for (RowsOfRun some : byRun) {
      anyRepeat |= mayRepeat(some) && clearRepeats(some, isNew);
    }
    if (!anyRepeat) {
      return;
    }
    byRun.clear();
    rowCount = SelectionVectors.nonZero(isNew, rowCount, chosen);
    for (int i = 0; i < rowCount; i++) {
      rows[i] = rows[chosen[i]];
      keyOfRow[i] = keyOfRow[chosen[i]];
      runOfRow[i] = runOfRow[chosen[i]];
    }
  }

  /** Says whether there were any. */
  private boolean clearRepeats(RowsOfRun some, long[] isNew) {
    int count = some.places.length;
    RowBatch ofRows = new RowBatch(keys.columns.length, count);
    for (int i = 0; i < count; i++) {
      chosen[i] = keyOfRow[some.places[i]];
      isNew[some.places[i]] = 0;
    }
    SelectionVectors.gather(keys.columns, chosen, count, ofRows.columns);
    int kept = list.repeats().keepNew(visited[some.run], ofRows, some.numbers, count, chosen);
    for (int i = 0; i < kept; i++) {
      isNew[some.places[chosen[i]]] = 1;
    }
    return kept < count;
  }

  /** Reads a column of the rows that were last produced. */
  public void read(int column, long[] out) {
    if (rowCount == 0) {
      return;
    }
    TableFile first = file(0);
    if (runCount == 1) {
      for (int i = 0; first.isKey(column) && i < rowCount; i++) {
        chosen[i] = groups[keyOfRow[i]];
      }
      first.gather(column, first.isKey(column) ? chosen : rows, rowCount, out);
    } else if (first.isKey(column)) {
      SelectionVectors.gather(
          keys.columns[first.schema().key().indexOf(column)], keyOfRow, rowCount, out);
    } else {
      long[] values = new long[rowCount];
      for (RowsOfRun some : rowsByRun()) {
        file(some.run).gather(column, some.numbers, some.numbers.length, values);
        for (int i = 0; i < some.places.length; i++) {
          out[some.places[i]] = values[i];
        }
      }
    }
  }

  private List<RowsOfRun> rowsByRun() {
    for (int each = 0, left = byRun.isEmpty() ? rowCount : 0; left > 0; each++) {
      int[] places = Arrays.copyOf(chosen, listRowsOf(each));
      int[] numbers = new int[places.length];
      for (int i = 0; i < places.length; i++) {
        numbers[i] = rows[places[i]];
      }
      if (places.length > 0) {
        byRun.add(new RowsOfRun(each, places, numbers));
      }
      left -= places.length;
    }
    return byRun;
  }

  private int listRowsOf(int inRun) {
    int count = 0;
    for (int i = 0; i < rowCount; i++) {
      chosen[count] = i;
      count += ((runOfRow[i] ^ inRun) - 1) >>> 31;
    }
    return count;
  }

  /** With {@link #input} and {@link #produced}, how far it has come. */
  public int run() {
    return runCount == 0 ? 0 : visited[run];
  }

  public int input() {
    return input;
  }

  public int produced() {
    return produced;
  }

  /** Goes on from where it once was, with the same keys and the same runs. */
  public void seek(int toRun, int toInput, int toProduced) {
    // A run that is not visited has none of the rows.
    int place = BinarySearch.first(0, runCount, each -> visited[each] >= toRun);
    run = place < runCount ? place : 0;
    input = Math.min(keyCount, place < runCount ? toInput : toInput + 1);
    produced = toProduced;
  }
}
