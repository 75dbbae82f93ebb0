package org.accrete.core.table;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.table.Statistics.ColumnBounds;

/**
 * The bounds of the first key column in runs that follow each other in it, as snapshots do whose
 * ids rise. A key is then sought only in the runs that can have it, so a recursion that moves
 * through the snapshots touches a few runs at a time, however many there are.
 */
final class KeyRanges {
  /** In the order of their least keys, which every partition of a table then shares. */
  final List<TableFile> runs;

  private final ColumnBounds[] bounds;

  private KeyRanges(List<TableFile> runs) {
    this.runs = runs;
    bounds = runs.stream().map(KeyRanges::boundsOf).toArray(ColumnBounds[]::new);
  }

  /** There are none if the first run spans most of the keys. No run may be empty. */
  static Optional<KeyRanges> of(List<TableFile> largestFirst) {
    if (largestFirst.size() < 2 || !largestFirst.stream().allMatch(KeyRanges::hasNumericKey)) {
      return Optional.empty();
    }
    ColumnBounds all =
        largestFirst.stream().map(KeyRanges::boundsOf).reduce(ColumnBounds::union).orElseThrow();
    return 3 * widthOf(boundsOf(largestFirst.getFirst())) >= 2 * widthOf(all)
        ? Optional.empty()
        : Optional.of(
            new KeyRanges(
                largestFirst.stream()
                    .sorted(Comparator.comparingLong(run -> boundsOf(run).least()))
                    .toList()));
  }

  KeyRanges reopen() {
    return new KeyRanges(runs.stream().map(TableFile::reopen).toList());
  }

  private static boolean hasNumericKey(TableFile run) {
    List<Integer> key = run.schema().key();
    return !key.isEmpty() && run.types().get(key.getFirst()) == Type.NUMBER;
  }

  private static ColumnBounds boundsOf(TableFile run) {
    return run.bounds(run.schema().key().getFirst(), 0, run.rows());
  }

  private static double widthOf(ColumnBounds range) {
    return (double) range.greatest() - (double) range.least();
  }

  /** The numbers of the runs that may have any of these keys, in order. */
  int[] runsFor(long[] keys, int count) {
    ColumnBounds sought = ColumnBounds.of(Type.NUMBER, keys, count);
    return IntStream.range(0, bounds.length)
        .filter(run -> bounds[run].overlap(sought))
        .filter(run -> Arrays.stream(keys, 0, count).anyMatch(bounds[run]::admit))
        .toArray();
  }

  /** Lists the places in {@code chosen} of the keys that a run may have, and says how many. */
  int admitted(int run, long[] keys, int[] chosen, int count, int[] places) {
    long least = bounds[run].least();
    long greatest = bounds[run].greatest();
    int listed = 0;
    for (int i = 0; i < count; i++) {
      long key = keys[chosen[i]];
      places[listed] = i;
      listed += key >= least && key <= greatest ? 1 : 0;
    }
    return listed;
  }
}
