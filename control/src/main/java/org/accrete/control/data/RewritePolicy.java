package org.accrete.control.data;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.core.plan.Table;
import org.accrete.core.rows.RowOrigin;
import org.accrete.core.table.Part;

/**
 * Chooses the segments of a relation that should become one. Only time depends on this, never an
 * answer.
 *
 * <p>Segments that lack the relation's layout come first. Then compaction is size-tiered, so a
 * relation of n appends has about log n segments, and a row is merged about log n times. A relation
 * is merged whole only when it has stopped growing, which is judged by what the merge would cost.
 * No merge passes the {@link SegmentCap}.
 *
 * <p>A large relation that refreshes read or write is never merged whole, or each snapshot would
 * write all earlier ones again. Its latest segments also stay apart, so that their bounds let a
 * refresh skip the others.
 */
record RewritePolicy(Catalogue state, PlannerThresholds thresholds) {
  /** Fewer segments of like size are not worth a merge while more may come. */
  private static final int TIER = 4;

  /** Each costs every probe another run. */
  private static final int MOST_TAGS_APART = 8;

  /** The new snapshot, and the two that a rule may join it with. */
  private static final int LATEST_APART = 3;

  /** So few rows cost no more to merge than their files cost to keep apart. */
  private static final long FEW_ROWS = 1 << 17;

  private static final long QUIET_MILLIS = 1_000;

  /** What one worker merges, with the copies that others make of it. */
  private static final double ROWS_PER_SECOND = 7e6;

  /** Whether the relation stays in its tables until it changes. */
  static boolean isFinal(DatasetEntry.StoredRelation relation, Catalogue state) {
    return state.rows(relation) == 0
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

  /** The first of the misfits that no tag divides, so that tags can share the result. */
  List<Table> toCluster(DatasetEntry.StoredRelation relation, boolean isInTag, Set<Long> tagEnds) {
    List<Table> misfits = toCluster(relation);
    if (!relation.removed().isEmpty()) {
      return misfits;
    } else if (isInTag) {
      // A tag and its data set must not each give a shared segment their own layout in turn.
      misfits =
          misfits.stream()
              .dropWhile(Table::isClustered)
              .takeWhile(each -> !each.isClustered())
              .toList();
    }
    return splitAfter(misfits, tagEnds).getFirst();
  }

  /**
   * For a relation whose segments all lie alike, and which has not changed for so long.
   *
   * @param tagEnds the tables that are the last of a relation in some tag
   */
  List<Table> toMerge(
      DatasetEntry.StoredRelation relation,
      SegmentBoundaries boundaries,
      Set<Long> tagEnds,
      long idleMillis) {
    List<Table> rows = tables(relation.tables());
    boolean isRefreshed =
        rows.stream().mapToLong(each -> each.statistics().rows()).sum() > FEW_ROWS
            && (relation.origin() == RowOrigin.SAVED || boundaries.isFollowed(rows.getFirst()));
    int apart = isRefreshed ? LATEST_APART : 0;
    return Stream.of(relation.tables(), relation.removed())
        .filter(ids -> ids.size() - apart > 1)
        .map(ids -> tables(ids.subList(0, ids.size() - apart)))
        .flatMap(segments -> groups(segments, boundaries.within(segments)).stream())
        .flatMap(group -> withinCap(group, tagEnds, isRefreshed ? 0 : idleMillis))
        .filter(chosen -> chosen.size() > 1)
        .findFirst()
        .orElse(List.of());
  }

  /** A group that is full will not grow, so it need not wait until the relation is quiet. */
  private Stream<List<Table>> withinCap(List<Table> segments, Set<Long> tagEnds, long idleMillis) {
    long memoryBytes =
        state.view().live().stream().mapToLong(each -> each.identity().memoryBytes()).sum();
    List<List<Table>> groups =
        SegmentCap.ofMemory(
                memoryBytes, table -> state.parts(table).stream().mapToLong(Part::bytes).sum())
            .groups(segments);
    return IntStream.range(0, groups.size())
        .boxed()
        .flatMap(at ->
            candidates(
                groups.get(at), tagEnds, at < groups.size() - 1 ? Long.MAX_VALUE : idleMillis));
  }

  /**
   * A merge across a tag leaves it with segments of its own. So only size-tiered merges do that,
   * and only past many tags: a row is then stored at most about log n times, however many tags have
   * it.
   */
  private Stream<List<Table>> candidates(List<Table> segments, Set<Long> tagEnds, long idleMillis) {
    List<List<Table>> shared = splitAfter(segments, tagEnds);
    return Stream.concat(
        shared.stream().map(group -> toMerge(group, idleMillis)),
        Stream.of(tier(segments)).filter(_ -> shared.size() > MOST_TAGS_APART));
  }

  private static List<List<Table>> splitAfter(List<Table> segments, Set<Long> ends) {
    List<List<Table>> groups = new ArrayList<>();
    int first = 0;
    for (int next = 1; next < segments.size(); next++) {
      if (ends.contains(segments.get(next - 1).id())) {
        groups.add(segments.subList(first, next));
        first = next;
      }
    }
    groups.add(segments.subList(first, segments.size()));
    return groups;
  }

  private List<Table> toMerge(List<Table> segments, long idleMillis) {
    List<Table> tier = tier(segments);
    long rows = segments.stream().mapToLong(each -> each.statistics().rows()).sum();
    return !tier.isEmpty() || idleMillis < quietMillis(rows) ? tier : segments;
  }

  /** The last segments, if there are enough of like size. */
  private static List<Table> tier(List<Table> segments) {
    int first = segments.size();
    long laterRows = 0;
    for (int at = segments.size() - 1; at >= 0; at--) {
      long rows = segments.get(at).statistics().rows();
      first = rows <= laterRows ? at : first;
      laterRows += rows;
    }
    return segments.size() - first >= TIER ? segments.subList(first, segments.size()) : List.of();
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
