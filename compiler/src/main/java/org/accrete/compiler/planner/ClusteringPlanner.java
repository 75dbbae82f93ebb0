package org.accrete.compiler.planner;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.context.StoredNames;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Table;

/**
 * Chooses the layout of a stored relation, and plans the stages that give it to segments that lie
 * otherwise. Each is an ordinary index build.
 */
public final class ClusteringPlanner {
  /** In the place of a column, leaves the choice to {@link Layouts}. */
  public static final int DEFAULT_KEY = -1;

  private ClusteringPlanner() {}

  /** {@code key} is the position of the stored relation's key. */
  public static NextAction next(String relation, int key, PlanningContext context) {
    List<Table> rows =
        Objects.requireNonNull(context.stored().get(StoredNames.toCluster(relation)));
    List<Table> removed = context.tombstonesOf(rows.getFirst());
    if (!removed.isEmpty()) {
      Worklist worklist = new Worklist(context);
      String live = defineDifference(relation, rows, removed, worklist);
      if (worklist.need(live).isEmpty()) {
        return run(worklist.stage());
      }
      rows = List.of(context.table(live));
    }
    List<Table> rest = context.stored().getOrDefault(StoredNames.rest(relation), List.of());
    Index index = indexOf(relation, rows, rest, key, context);
    Table built = context.sealed().get(index.name());
    if (built != null) {
      return new NextAction.Done(Map.of(relation, built));
    }
    StageBuilder stage = new StageBuilder();
    stage.build(index);
    return run(stage);
  }

  private static NextAction run(StageBuilder stage) {
    return new NextAction.Run(stage.plan(), stage.state(), List.of(), List.of());
  }

  private static String defineDifference(
      String relation, List<Table> rows, List<Table> removed, Worklist worklist) {
    RelationStats all = statsOf("segments of " + relation, rows, worklist.context());
    RelationStats dead = statsOf("tombstones of " + relation, removed, worklist.context());
    worklist.give(all);
    worklist.give(dead);
    Clause live =
        Clause.difference("rows of " + relation, all.name(), List.of(dead.name()), all.types());
    return worklist.define(Definition.of(Merge.SET, List.of(live)).stored());
  }

  /**
   * How these tables' rows are to lie, as one segment beside the {@code rest} of their relation.
   */
  public static Table layoutOf(
      List<Table> tables, List<Table> rest, int key, PlanningContext context) {
    return indexOf("", tables, rest, key, context).table();
  }

  private static Index indexOf(
      String relation, List<Table> tables, List<Table> rest, int key, PlanningContext context) {
    RelationStats all =
        statsOf(relation, Stream.concat(rest.stream(), tables.stream()).toList(), context);
    Layouts layouts =
        new Layouts(all, Optional.of(key).filter(column -> column != DEFAULT_KEY), context);
    // Only new rows may change a layout, or two segments could be rewritten in turn for ever.
    boolean areNew = tables.getFirst().span().isEmpty();
    Layouts.Layout layout =
        rest.reversed().stream()
            .filter(Table::isClustered)
            .findFirst()
            .map(Layouts.Layout::of)
            .map(current -> areNew ? layouts.forAppendTo(current) : current)
            .orElseGet(layouts::forNewRelation);

    return Index.unbuilt(
        statsOf(relation, tables, context),
        Lists.upTo(all.types().size()),
        layout.key(),
        _ -> layout.route());
  }

  private static RelationStats statsOf(
      String relation, List<Table> tables, PlanningContext context) {
    Table union = Table.union(tables).asLoaded();
    return new RelationStats(
        relation,
        union.types(),
        List.of(RelationSource.OfTable.whole(union, Optional.empty())),
        context);
  }
}
