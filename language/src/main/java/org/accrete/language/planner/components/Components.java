package org.accrete.language.planner.components;

import java.util.List;
import java.util.Optional;
import org.accrete.language.plan.Store.Merge;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Definition;
import org.accrete.language.planner.clause.Lists;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.extent.Feed;
import org.accrete.language.planner.worklist.Worklist;

/**
 * Plans the propagation of labels over symmetric links as the search for connected components that
 * it is. Propagation itself joins every link at least once, takes as many hops as the graph is
 * wide, and on a path with rising labels is quadratic. So a large graph is united into {@link
 * Forests}, after setting its {@link Giant} component aside where that pays.
 */
public final class Components {
  /** With this many links for each seed, the query is a lookup that should not touch the rest. */
  private static final int LINKS_PER_SEED = 4096;

  private static final double VERTICES_PER_LINK_IN_A_PLOT = 4;

  private final Worklist worklist;

  public Components(Worklist worklist) {
    this.worklist = worklist;
  }

  /** Defines the labels, or needs what deciding how must wait for. */
  public void define(Definition labels, Propagation propagation) {
    Definition links = Definition.of(Merge.SET, propagation.links());
    Extent seeds =
        worklist.need(worklist.define(Definition.of(Merge.SET, propagation.seeds()))).orElse(null);
    if (seeds == null) {
      return;
    }
    long largest =
        worklist.largest(
            links.clauses().stream().flatMap(each -> each.relationsRead().stream()).toList());
    if (seeds.rows() * LINKS_PER_SEED < largest) {
      worklist.define(labels);
      return;
    }
    worklist
        .need(worklist.define(links))
        .ifPresent(graph ->
            solve(new Labelling(labels, links.name(), merged(seeds, graph, labels)), true));
  }

  /** The relation with each vertex's seed, unless that is simply the vertex. */
  private Optional<String> merged(Extent seeds, Extent links, Definition labels) {
    List<Feed> starts = links.feeds().stream().map(feed -> feed.select(List.of(0, 0))).toList();
    List<Feed> ends = links.feeds().stream().map(feed -> feed.select(List.of(1, 1))).toList();
    if (!seeds.feeds().isEmpty()
        && Lists.concat(starts, ends).containsAll(seeds.feeds())
        && (seeds.feeds().containsAll(starts) || seeds.feeds().containsAll(ends))) {
      return Optional.empty();
    }
    Clause copy = Clause.copying(seeds.name() + ".best", seeds.name(), labels.types());
    return Optional.of(
        seeds.rows() > 2 * seeds.distinct(List.of(0))
            ? worklist.define(Definition.of(labels.merge(), List.of(copy)))
            : seeds.name());
  }

  /** Defines the problem's labels now if its links are known, and those of each smaller one. */
  private void solve(Labelling problem, boolean isWhole) {
    Runnable definer =
        () -> {
          problem.seeds().ifPresent(worklist::need);
          worklist.need(problem.links()).ifPresent(links -> reduce(problem, links, isWhole));
        };
    worklist.defineLater(problem.labels().name(), definer);
    if (worklist.known(problem.links()).isPresent()) {
      definer.run();
    }
  }

  private void reduce(Labelling problem, Extent links, boolean isWhole) {
    if (links.rows() <= worklist.situation().thresholds().propagatedEdges()) {
      problem.propagate(worklist);
      return;
    }
    Optional<Giant> giant =
        isWhole && isThinlySpread(links)
            ? Giant.suspected(worklist, problem, links)
            : Optional.empty();
    Optional<Boolean> isLarge = giant.isPresent() ? giant.get().isLarge() : Optional.of(false);
    if (isLarge.isPresent() && isLarge.get()) {
      solve(giant.orElseThrow().setAside(), false);
    } else if (isLarge.isPresent()) {
      new Forests(worklist, problem, links).advance();
    }
  }

  /** Whether links in no order would seldom meet in a plot, so that uniting them gains little. */
  private boolean isThinlySpread(Extent links) {
    long inPlot =
        Math.min(links.rows() / 2 / worklist.situation().partitions(), Forests.plotLinks(worklist));
    return inPlot * VERTICES_PER_LINK_IN_A_PLOT < links.distinct(List.of(0));
  }
}
