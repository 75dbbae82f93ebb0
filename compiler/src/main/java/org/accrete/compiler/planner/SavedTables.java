package org.accrete.compiler.planner;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.incremental.Delta;
import org.accrete.compiler.planner.incremental.Maintenance;
import org.accrete.compiler.planner.incremental.SavedChange;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Table;

/**
 * Makes the tables that a save stores, each in its relation's layout. Every method needs what is
 * missing, and is empty until that is finished.
 */
record SavedTables(Worklist worklist) {
  /** With more than one tombstone for so many rows, a relation is written anew. */
  private static final int ROWS_PER_TOMBSTONE = 3;

  /** A relation to store; see {@link SavedChange}. */
  record Target(String relation, boolean isOutput, Optional<String> identity) {
    String label() {
      return isOutput ? relation : StageBuilder.displayName(relation);
    }
  }

  /** A small table is left as it lies, since queries copy it to every partition anyway. */
  Optional<SavedChange> whole(Target target) {
    PlanningContext context = worklist.context();
    return worklist
        .need(target.relation())
        .flatMap(rows ->
            ownTable(rows)
                .filter(
                    _ -> rows.rows() * context.partitions() <= context.thresholds().broadcastRows())
                .or(() ->
                    laidOut(rows, new Layouts(rows, Optional.empty(), context).forNewRelation())))
        .map(table ->
            SavedChange.whole(target.label(), target.isOutput(), target.identity(), table));
  }

  /** The changes to a relation that has these segments, or all its rows if those will not do. */
  Optional<SavedChange> changed(Target target, List<Table> segments, Maintenance maintenance) {
    Delta delta = maintenance.delta(target.relation());
    RelationStats gained = worklist.known(delta.gained()).orElseThrow();
    RelationStats lost = worklist.known(delta.lost()).orElseThrow();
    Table stored = Table.union(segments);
    if ((gained.rows() > 0 && stored.statistics().rows() == 0)
        || (lost.rows() > 0 && !takesTombstones(target, segments, lost.rows()))) {
      return whole(target);
    }
    Optional<RelationStats> revived = worklist.need(maintenance.defineRevived(target.relation()));
    if (revived.filter(rows -> rows.rows() > 0).isPresent()) {
      return whole(target);
    }
    boolean hasTombstones = !worklist.context().tombstonesOf(segments.getFirst()).isEmpty();
    if (gained.rows() > 0 && hasTombstones && !stored.isClustered()) {
      return whole(target);
    }
    Layouts.Layout layout =
        stored.isClustered()
            ? Layouts.Layout.of(stored)
            : new Layouts(gained, Optional.empty(), worklist.context()).forNewRelation();
    Optional<Table> added = gained.rows() == 0 ? Optional.empty() : laidOut(gained, layout);
    Optional<Table> removed = lost.rows() == 0 ? Optional.empty() : laidOut(lost, layout);
    return Optional.of(
            new SavedChange(
                target.label(),
                stored.types(),
                target.isOutput(),
                target.identity(),
                true,
                added,
                removed))
        .filter(_ ->
            revived.isPresent()
                && added.isPresent() == gained.rows() > 0
                && removed.isPresent() == lost.rows() > 0);
  }

  /**
   * Pages and backups read past tombstones in bounded memory, which long symbols would not allow.
   */
  private boolean takesTombstones(Target target, List<Table> segments, long more) {
    Table stored = Table.union(segments);
    long tombstones =
        more
            + worklist.context().tombstonesOf(segments.getFirst()).stream()
                .mapToLong(each -> each.statistics().rows())
                .sum();
    return stored.isClustered()
        && !stored.key().isEmpty()
        && !(target.isOutput() && stored.types().contains(Type.SYMBOL))
        && tombstones
                * Math.max(1, worklist.context().thresholds().requiredRatio(ROWS_PER_TOMBSTONE))
            < stored.statistics().rows();
  }

  private Optional<Table> laidOut(RelationStats rows, Layouts.Layout layout) {
    List<RelationSource> unshared =
        rows.rowSources().stream()
            .map(each ->
                each instanceof RelationSource.OfTable source
                    ? new RelationSource.OfTable(
                        source.table().asLoaded(), source.columns(), Optional.empty())
                    : each)
            .toList();
    var copy =
        new RelationStats(
            StageBuilder.displayName(rows.name()) + StageBuilder.version("saved " + rows.name()),
            rows.types(),
            unshared,
            worklist.context());
    Index index =
        Index.unbuilt(copy, Lists.upTo(rows.types().size()), layout.key(), _ -> layout.route());
    Optional<Table> table =
        ownTable(rows)
            .filter(index.table()::hasLayoutOf)
            .or(() -> Optional.ofNullable(worklist.context().sealed().get(index.name())));
    worklist.give(copy);
    if (table.isEmpty()) {
      worklist.indexes().request(index);
    }
    return table;
  }

  private Optional<Table> ownTable(RelationStats rows) {
    return Optional.ofNullable(worklist.context().sealed().get(rows.name()))
        .filter(table -> !table.isCached());
  }
}
