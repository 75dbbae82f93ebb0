package org.accrete.compiler.planner.components;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;

/**
 * Plans the propagation of labels over symmetric links as the search for connected components that
 * it is. Propagation itself joins every link at least once, takes as many hops as the graph is
 * wide, and on a path with rising labels is quadratic. So a large graph goes through {@link
 * VertexElimination}, after setting its {@link AfforestSampling} component aside where that pays:
 * where its index will serve later queries, or uniting would gain little.
 */
final class ComponentsPlanner {
  private static final double VERTICES_PER_LINK_IN_A_CHUNK = 4;

  /** The links that a giant leaves count as few up to this many times {@code propagatedEdges}. */
  private static final int FEW_LINKS_TO_PROPAGATED = 64;

  private final Worklist worklist;

  ComponentsPlanner(Worklist worklist) {
    this.worklist = worklist;
  }

  /**
   * All three relations may start with the same {@link KeyPrefix}. If there are no seeds, each
   * vertex of a link is its own.
   */
  void define(Definition labels, String links, Optional<String> seeds) {
    solve(new ComponentsProblem(labels, links, seeds), true);
  }

  private void solve(ComponentsProblem problem, boolean isWhole) {
    worklist.defineLater(
        problem.labels().name(),
        () -> {
          problem.seeds().ifPresent(worklist::need);
          worklist
              .need(problem.links())
              .ifPresent(links -> reduce(problem.over(links), links, isWhole));
        });
  }

  private void reduce(ComponentsProblem problem, RelationStats links, boolean isWhole) {
    long propagatedEdges = worklist.context().thresholds().propagatedEdges();
    long fewLinks = isWhole ? propagatedEdges : propagatedEdges * FEW_LINKS_TO_PROPAGATED;
    if (links.rows() <= propagatedEdges / FEW_LINKS_TO_PROPAGATED) {
      // Even as a path they take only a hundred hops.
      problem.propagate(worklist);
      return;
    } else if (links.rows() <= fewLinks) {
      // A stage costs more than these joins, and the forest is shallow whatever the graph.
      List<String> forest = new VertexElimination(worklist, problem, links).forest();
      if (worklist.needAll(forest)) {
        problem.propagateOver(worklist, forest);
      }
      return;
    }
    Optional<AfforestSampling> afforest =
        isWhole && problem.keys().isEmpty() && (links.isShared() || isThinlySpread(links))
            ? AfforestSampling.suspected(worklist, problem, links)
            : Optional.empty();
    Optional<Boolean> isLarge =
        afforest.isPresent() ? afforest.get().isLarge() : Optional.of(false);
    if (isLarge.isPresent() && isLarge.get()) {
      solve(afforest.orElseThrow().setAside(), false);
    } else if (isLarge.isPresent()) {
      eliminate(problem, links);
    }
  }

  private void eliminate(ComponentsProblem problem, RelationStats links) {
    if (problem.seeds().isEmpty()) {
      ForestLabelling.advance(worklist, problem, new VertexElimination(worklist, problem, links));
    } else {
      ComponentsProblem own = problem.withOwnIds();
      worklist.defineLater(own.labels().name(), () -> eliminate(own, links));
      problem.spreadSeeds(worklist, own.labels().name());
    }
  }

  /** Whether links in no order would seldom meet in a chunk, so that uniting them gains little. */
  private boolean isThinlySpread(RelationStats links) {
    long inChunk =
        Math.min(
            links.rows() / 2 / worklist.context().partitions(),
            VertexElimination.chunkLinks(worklist));
    return inChunk * VERTICES_PER_LINK_IN_A_CHUNK < links.distinct(List.of(0));
  }
}
