package org.accrete.compiler.planner.components;

import java.util.Optional;
import org.accrete.compiler.planner.components.FloodStages.Placement;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Seal;

/**
 * Plans the propagation of labels over symmetric links as the search for connected components that
 * it is. Propagation itself joins every link at least once, takes as many hops as the graph is
 * wide, and on a path with rising labels is quadratic. So a large graph is contracted: by {@link
 * AfforestSampling} if it is a small world, and otherwise by a {@link Flood}. That is repeated
 * until what is left is small enough for {@link VertexElimination}.
 */
final class ComponentsPlanner {
  /** Links so many times fewer than {@code propagatedEdges} need not even a spanning forest. */
  private static final int FEW_LINKS_TO_PROPAGATED = 64;

  /** A flood both ways is followed by another only if it left at most this share of the links. */
  private static final double MOST_LEFT = 0.75;

  private final Worklist worklist;

  ComponentsPlanner(Worklist worklist) {
    this.worklist = worklist;
  }

  /**
   * All three relations may start with the same {@link KeyPrefix}. If there are no seeds, each
   * vertex of a link is its own.
   */
  void define(Definition labels, String links, Optional<String> seeds) {
    solve(
        new ComponentsProblem(labels, links, seeds),
        labels.role() instanceof Seal.Output ? Placement.ANYWHERE : Placement.BY_VERTEX,
        Level.FIRST);
  }

  /**
   * How far the contraction has got.
   *
   * @param mostLinks with more than this, it has stalled
   */
  private record Level(boolean isFirst, long mostLinks) {
    static final Level FIRST = new Level(true, Long.MAX_VALUE);

    Level after(RelationStats links) {
      return new Level(false, isFirst ? mostLinks : (long) (MOST_LEFT * (double) links.rows()));
    }
  }

  private void solve(ComponentsProblem problem, Placement placement, Level level) {
    worklist.defineLater(
        problem.labels().name(),
        () -> {
          problem.seeds().ifPresent(worklist::need);
          worklist
              .need(problem.links())
              .ifPresent(links -> reduce(problem.over(links), links, placement, level));
        });
  }

  private void reduce(
      ComponentsProblem problem, RelationStats links, Placement placement, Level level) {
    long propagatedEdges = worklist.context().thresholds().propagatedEdges();
    long fewLinks = propagatedEdges * (level.isFirst() ? 1 : worklist.context().partitions());
    if (links.rows() <= propagatedEdges / FEW_LINKS_TO_PROPAGATED) {
      // Even as a path they take only a hundred hops.
      problem.propagate(worklist);
      return;
    } else if (links.rows() <= fewLinks || links.rows() > level.mostLinks()) {
      // A stage costs more than these joins, and the forest is shallow whatever the graph.
      String forest = VertexElimination.defineForest(worklist, problem, links);
      worklist.need(forest).ifPresent(_ -> problem.propagateOver(worklist, forest));
      return;
    }
    Optional<AfforestSampling> afforest =
        level.isFirst() && problem.keys().isEmpty()
            ? AfforestSampling.suspected(worklist, problem, links)
            : Optional.empty();
    Optional<Boolean> isLarge =
        afforest.isPresent() ? afforest.get().isLarge() : Optional.of(false);
    if (isLarge.isPresent() && isLarge.get()) {
      solve(afforest.orElseThrow().setAside(), Placement.ANYWHERE, level.after(links));
    } else if (isLarge.isPresent()) {
      // Contacts have no direction, so only a flood both ways is sure to shrink them.
      FloodIndex index = new FloodIndex(worklist.indexes(), links);
      Flood.need(worklist, problem, level.isFirst() ? index.cheapestFirst() : index.bothWays())
          .ifPresent(flood -> contract(flood, placement, level.after(links)));
    }
  }

  private void contract(Flood flood, Placement placement, Level next) {
    BroadcastCells broadcast = new BroadcastCells(flood);
    if (broadcast.pays() && !GroupedCells.hasBegun(flood)) {
      broadcast.define(placement);
    } else {
      solve(GroupedCells.contract(flood, placement), Placement.BY_VERTEX, next);
    }
  }
}
