package org.accrete.control.query;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.accrete.compiler.planner.FusedPlanner;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.QueryTemplate;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.core.memory.LruMap;
import org.accrete.core.table.Part;
import org.accrete.core.wire.Footprint;
import org.accrete.runtime.port.FusedOrder;

/**
 * The fused plans that were used last, and the queries that proved to have none.
 *
 * <p>A plan's key names everything that it was made from. Tables never change, so an append, a
 * replacement, a drop, or an index that is built or evicted gives the next query another key.
 * Nothing is ever invalidated: plans that no query asks for are pushed out.
 */
final class FusedPlanCache {
  /** It may take this fraction of what queries may keep in the catalogue. */
  private static final int CATALOGUE_PER_CACHE = 8;

  /** A program about some stored tables, whatever its facts. */
  record Question(QueryTemplate template, Map<String, List<Long>> stored) {}

  private record Key(Question question, List<Long> cachedTables, int partitions) {}

  /** {@code indexBuilds} are those of {@link FusedPlanner.Planned}. */
  record Entry(FusedOrder.Plan plan, Map<Integer, NextAction.Run> indexBuilds) {}

  private final LeaderContext context;
  private final Catalogue state;
  private final LruMap<Key, CompletableFuture<Optional<Entry>>> plans;

  FusedPlanCache(LeaderContext context, Catalogue state) {
    this.context = context;
    this.state = state;
    plans =
        new LruMap<>(
            ClusterView.catalogueBytes(context.self().memoryBytes()) / CATALOGUE_PER_CACHE);
  }

  /**
   * The plan for the tables that exist now. Queries share the future. It fails if a table has gone
   * before the plan was made, and may be cancelled if planning takes too long.
   */
  CompletableFuture<Optional<Entry>> planFor(
      Question question, int partitions, String analyst, Supplier<PlanningContext> planning) {
    Key key =
        new Key(
            question,
            state.all(CachedIndex.class).stream().map(CachedIndex::table).toList(),
            partitions);
    return plans
        .find(key)
        .filter(plan -> !plan.isCompletedExceptionally())
        .orElseGet(() -> make(key, analyst, planning.get()));
  }

  private CompletableFuture<Optional<Entry>> make(
      Key key, String analyst, PlanningContext planning) {
    record Measured(FusedPlanner.Result planned, long bytes) {}
    CompletableFuture<Measured> made =
        context
            .planningPool()
            .submit(
                analyst,
                () -> {
                  var planned =
                      FusedPlanner.plan(
                          key.question.template, planning, context.fusedQueries().budgetRows());
                  return new Measured(planned, Footprint.of(List.of(key, planned)));
                });
    CompletableFuture<Optional<Entry>> plan = new CompletableFuture<>();
    plans.put(key, plan, WorkingState.SMALL_BYTES);
    var _ = plan.whenComplete((_, _) -> made.cancel(false));
    var _ =
        made.thenAccept(
                result -> {
                  Optional<Entry> entry =
                      result.planned instanceof FusedPlanner.Planned planned
                          ? Optional.of(bind(planned, key.partitions))
                          : Optional.empty();
                  plans.put(
                      key, plan, result.bytes + Footprint.of(entry.map(each -> each.plan.parts())));
                  plan.complete(entry);
                })
            .whenComplete((_, failure) -> {
              if (failure != null) {
                plans.remove(key);
                plan.completeExceptionally(failure);
              }
            });
    return plan;
  }

  private Entry bind(FusedPlanner.Planned planned, int partitions) {
    Map<Long, List<Part>> parts = new TreeMap<>();
    for (long table : planned.plan().tables()) {
      if (!state.hasTable(table)) {
        throw Refusal.unavailable("a table went while the plan was being made");
      }
      parts.put(table, state.parts(table));
    }
    return new Entry(
        new FusedOrder.Plan(context.fusedQueries().newId(), planned.plan(), partitions, parts),
        planned.indexBuilds());
  }
}
