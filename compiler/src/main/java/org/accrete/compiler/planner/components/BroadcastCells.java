package org.accrete.compiler.planner.components;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.IndexCatalogue;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Route;

/**
 * Labels the vertices of a {@link Flood} where they lie. Every node reads the graph of cells, and
 * finds its components in memory. One scan of the vertices then finds each component's best seed,
 * and another writes the answer.
 */
record BroadcastCells(Flood flood) {
  /** Whether it fits in each node's memory, and costs less than {@link GroupedCells}. */
  boolean pays() {
    long contacts = flood.contacts().rows();
    return new BroadcastCosts(flood.worklist().context(), flood.problem().labelType())
        .pays(
            (double) flood.cells().rows(),
            flood.cellCount(),
            (double) contacts,
            filtering().broadcastRows(contacts));
  }

  /** Defines the labels. */
  void define(FloodStages.Placement placement) {
    Worklist worklist = flood.worklist();
    Optional<String> unlinked = flood.defineUnlinked();
    Optional<String> seeds = flood.problem().seeds();
    List<String> first = Stream.of(unlinked, seeds).flatMap(Optional::stream).toList();
    worklist.defineLater(
        flood.problem().labels().name(),
        () -> {
          boolean hasVertices = flood.needVertices();
          Optional<RelationStats> contacts = filtering().need(flood.contacts());
          if (worklist.needAll(first) && hasVertices && contacts.isPresent()) {
            label(
                contacts.get(),
                seeds.flatMap(worklist::known),
                unlinked.flatMap(worklist::known),
                placement);
          }
        });
  }

  private void label(
      RelationStats contacts,
      Optional<RelationStats> seeds,
      Optional<RelationStats> unlinked,
      FloodStages.Placement placement) {
    Worklist worklist = flood.worklist();
    FloodStages stages = new FloodStages(flood.problem());
    String best = flood.problem().name("best_seeds");
    worklist.defineLater(
        best,
        () -> {
          Optional<Index> index = seeds.map(this::indexOf);
          if (index.map(each -> Flood.needIndex(worklist, each)).orElse(true)) {
            worklist.defineByPlan(
                best, stage -> stages.findBestSeeds(stage, flood, contacts, index, best));
          }
        });
    worklist
        .need(best)
        .ifPresent(labels ->
            worklist.defineByPlan(
                flood.problem().labels().name(),
                stage -> stages.labelInPlace(stage, flood, contacts, labels, unlinked, placement)));
  }

  /** It lies as the vertices do. If each seed is its own vertex, it need not have the labels. */
  private Index indexOf(RelationStats seeds) {
    List<Integer> key = Lists.upTo(cellColumn());
    boolean areVertices =
        seeds.rows() > 0
            && seeds.rowSources().stream()
                .allMatch(
                    each -> each.columns().getLast().equals(each.columns().get(cellColumn() - 1)));
    List<Integer> columns = areVertices ? key : Lists.plus(key, cellColumn());
    return flood.worklist().indexes().available(seeds).stream()
        .filter(index -> index.key().equals(key) && index.columns().containsAll(columns))
        .filter(index ->
            index.table().route() instanceof Route.Hashed(var route)
                && index.inRelation(route).equals(flood.route().key()))
        .findFirst()
        .orElseGet(() -> IndexCatalogue.hashed(seeds, columns, key, flood.route().key()));
  }

  private ContactFiltering filtering() {
    return new ContactFiltering(flood.worklist(), flood.problem(), Math.max(1, flood.cellCount()));
  }

  private int cellColumn() {
    return flood.problem().labels().types().size() - 1;
  }
}
