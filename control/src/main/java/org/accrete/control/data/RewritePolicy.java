package org.accrete.control.data;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.core.plan.Table;

/**
 * Chooses the segments of a relation that should become one. Only time depends on this, never an
 * answer.
 *
 * <p>Segments that lack the relation's layout come first. Then compaction is size-tiered, so a
 * relation of n appends has about log n segments, and a row is merged about log n times. A relation
 * is merged whole only when it has stopped growing, which is judged by what the merge would cost.
 */
record RewritePolicy(Catalogue state, PlannerThresholds thresholds) {
  /** Fewer segments of like size are not worth a merge while more may come. */
  private static final int TIER = 4;

  private static final long QUIET_MILLIS = 1_000;

  /** What one worker merges, with the copies that others make of it. */
  private static final double ROWS_PER_SECOND = 7e6;

  /** Whether the relation stays in its tables until it changes. */
  static boolean isFinal(DatasetEntry.StoredRelation relation, Catalogue state) {
    return relation.loadedRows() == 0
        || (relation.tables().size() == 1
            && relation.removed().size() <= 1
            && hasItsKey(relation, state.table(relation.tables().getFirst())));
  }

  static boolean hasItsKey(DatasetEntry.StoredRelation relation, Table table) {
    return table.isClustered()
        && relation.clusterBy().map(List::of).orElse(table.key()).equals(table.key());
  }

  /** From the first to the last segment that does not lie as the newest one with a layout does. */
  List<Table> toCluster(DatasetEntry.StoredRelation relation) {
    List<Table> segments = tables(relation.tables());
    Table first = segments.getFirst();
    if (relation.allTables().size() == 1
        && first.inRuns()
        && relation.clusterBy().isEmpty()
        && first.statistics().rows() <= thresholds.unclusteredRows()) {
      return List.of();
    }
    Optional<Table> model =
        segments.reversed().stream().filter(each -> hasItsKey(relation, each)).findFirst();
    List<Integer> misfits =
        IntStream.range(0, segments.size())
            .filter(at -> model.filter(segments.get(at)::hasLayoutOf).isEmpty())
            .boxed()
            .toList();
    if (misfits.isEmpty()) {
      return List.of();
    }
    return relation.removed().isEmpty()
        ? segments.subList(misfits.getFirst(), misfits.getLast() + 1)
        : tables(relation.allTables());
  }

  /** For a relation whose segments all lie alike, and which has not changed for so long. */
  List<Table> toMerge(
      DatasetEntry.StoredRelation relation, SegmentBoundaries boundaries, long idleMillis) {
    return Stream.of(relation.tables(), relation.removed())
        .filter(ids -> ids.size() > 1)
        .map(this::tables)
        .flatMap(segments -> groups(segments, boundaries.within(segments)).stream())
        .map(group -> toMerge(group, idleMillis))
        .filter(chosen -> chosen.size() > 1)
        .findFirst()
        .orElse(List.of());
  }

  private List<Table> toMerge(List<Table> segments, long idleMillis) {
    int first = segments.size();
    long laterRows = 0;
    for (int at = segments.size() - 1; at >= 0; at--) {
      long rows = segments.get(at).statistics().rows();
      first = rows <= laterRows ? at : first;
      laterRows += rows;
    }
    if (segments.size() - first >= TIER) {
      return segments.subList(first, segments.size());
    }
    return idleMillis < quietMillis(laterRows) ? List.of() : segments;
  }

  /** It grows with the square, or hourly appends would each have a huge relation merged whole. */
  private double quietMillis(long rows) {
    int workers = state.view().live().stream().mapToInt(each -> each.identity().workers()).sum();
    double seconds = rows / ROWS_PER_SECOND / Math.max(1, workers);
    return QUIET_MILLIS + 1_000 * seconds * (1 + seconds);
  }

  /** The neighbours that none of these versions divides. */
  private static Collection<List<Table>> groups(List<Table> segments, List<Long> versions) {
    Map<Long, List<Table>> groups = new TreeMap<>();
    for (Table segment : segments) {
      long last = segment.span().orElseThrow().lastVersion();
      long earlier = versions.stream().filter(version -> version < last).count();
      groups.computeIfAbsent(earlier, _ -> new ArrayList<>()).add(segment);
    }
    return groups.values();
  }

  private List<Table> tables(List<Long> ids) {
    return ids.stream().map(state::table).toList();
  }
}
