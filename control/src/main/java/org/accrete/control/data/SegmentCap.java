package org.accrete.control.data;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.Statistics.ColumnBounds;

/**
 * Keeps compaction from making segments that are larger than the cluster can work on at once.
 *
 * <p>Snapshots follow each other in some column, by whose bounds a query skips them, and a
 * recursion holds a few at a time. One segment in hash order would lose that. Segments whose bounds
 * tell nothing apart have no cap, since every probe would have to try each of them. For the same
 * reason, only the bounds of its key count while a relation fits in memory.
 */
record SegmentCap(long mostBytes, ToLongFunction<Table> bytes) {
  /** A recursion needs two segments at their border, and its state beside each. */
  private static final int MEMORY_PER_SEGMENT = 8;

  /** A relation fits in memory if it would fill no more segments than this. */
  private static final int SEGMENTS_THAT_FIT = MEMORY_PER_SEGMENT / 2;

  static SegmentCap ofMemory(long clusterBytes, ToLongFunction<Table> bytes) {
    return new SegmentCap(clusterBytes / MEMORY_PER_SEGMENT, bytes);
  }

  /**
   * The neighbours that may become one segment. They are counted from the oldest, so an append
   * changes only the last group.
   */
  List<List<Table>> groups(List<Table> segments) {
    List<List<Table>> groups = new ArrayList<>();
    boolean fits = segments.stream().mapToLong(bytes).sum() / SEGMENTS_THAT_FIT <= mostBytes;
    int first = 0;
    long sum = 0;
    for (int next = 0; next < segments.size(); next++) {
      long size = bytes.applyAsLong(segments.get(next));
      if (next > first
          && sum + size > mostBytes
          && follows(segments.get(next), segments.subList(first, next), fits)) {
        groups.add(segments.subList(first, next));
        first = next;
        sum = 0;
      }
      sum += size;
    }
    groups.add(segments.subList(first, segments.size()));
    return groups;
  }

  /** Whether, in some column, it lies wholly to one side of the middle of the earlier rows. */
  private static boolean follows(Table segment, List<Table> earlier, boolean onlyByKey) {
    Statistics next = segment.statistics();
    return IntStream.range(0, next.bounds().size())
        .filter(column -> !onlyByKey || segment.key().indexOf(column) == 0)
        .anyMatch(column -> {
          ColumnBounds all =
              earlier.stream()
                  .map(each -> each.statistics().bounds())
                  .map(bounds -> bounds.isEmpty() ? ColumnBounds.UNKNOWN : bounds.get(column))
                  .reduce(ColumnBounds.OF_NO_ROWS, ColumnBounds::union);
          long middle = all.least() + ((all.greatest() - all.least()) >>> 1);
          return !next.bounds().get(column).admit(middle);
        });
  }
}
