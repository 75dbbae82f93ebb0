package org.accrete.compiler.planner;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.IndexCatalogue;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Table;

/**
 * Plans the last step of a clustered load. Each relation becomes an index of all its columns, which
 * is then stored in the place of its blocks.
 */
public final class ClusteringPlanner {
  private ClusteringPlanner() {}

  /** {@code keys} gives the position of each stored relation's key. */
  public static NextAction next(Map<String, Integer> keys, PlanningContext context) {
    Map<String, Table> clustered = new TreeMap<>();
    for (Map.Entry<String, Integer> key : new TreeMap<>(keys).entrySet()) {
      Index index = indexOf(key.getKey(), List.of(key.getValue()), context);
      Table built = context.sealed().get(index.name());
      if (built == null) {
        // One at a time, since an index is built in memory.
        StageBuilder stage = new StageBuilder();
        stage.build(index);
        return new NextAction.Run(stage.plan(), stage.state(), List.of(), List.of());
      }
      clustered.put(key.getKey(), built);
    }
    return new NextAction.Done(clustered);
  }

  private static Index indexOf(String relation, List<Integer> key, PlanningContext context) {
    Table blocks = Objects.requireNonNull(context.stored().get(relation)).getFirst();
    RelationSource rows = RelationSource.OfTable.whole(blocks, Optional.empty());
    RelationStats stats = new RelationStats(relation, blocks.types(), List.of(rows), context);
    List<Integer> columns = Lists.upTo(blocks.types().size());
    return IndexCatalogue.sliced(stats, columns, key)
        .orElseGet(() -> IndexCatalogue.hashed(stats, columns, key, key));
  }
}
