package org.accrete.compiler.planner.components;

import static org.accrete.compiler.planner.components.ComponentsStageBuilder.BY_VERTEX;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.FIRST;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.PARENT;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.VERTEX;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.emit;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.into;

import java.util.List;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store.Merge;

/**
 * Finds a shallow spanning forest of a graph, with no index of its links, by Sibeyn's node
 * reduction. A link goes to its earlier end, which keeps one neighbour as its parent and links each
 * of the others to that parent. A path of n links makes n more, however long it is.
 *
 * <p>There is a stage for each {@link VertexSlice}. It seals the slice's <em>parents</em>, and the
 * <em>fill</em>: the links that it and the earlier stages made between later vertices.
 *
 * <p>Invariant: in each component, every vertex but the last has a later one as its parent; the
 * last has none, or itself. Which parent depends on the schedule. But the invariant speaks of one
 * vertex at a time, so a lost table can be derived again beside the others.
 *
 * <p>Each slice contracts the links anew, and all must get the same contraction. That depends on
 * how the links lie, so the problem must be named {@link ComponentsProblem#over} their tables.
 */
final class VertexElimination {
  /** A stage's memory for each vertex of its slice, with as much again for the rest of the node. */
  private static final int BYTES_PER_VERTEX = 128;

  private static final int MOST_SLICES = 16;

  private final Worklist worklist;
  private final ComponentsProblem problem;
  private final RelationStats links;
  private final long vertices;
  private final List<VertexSlice> slices;

  VertexElimination(Worklist worklist, ComponentsProblem problem, RelationStats links) {
    this.worklist = worklist;
    this.problem = problem;
    this.links = links.oneWay();
    // Each vertex starts at least one of the symmetric links.
    vertices = (long) links.distinct(problem.keys().columns(FIRST));
    slices = VertexSlice.all(countSlices());
    for (VertexSlice slice : slices) {
      worklist.defineLater(parents(slice), () -> advance(slice));
      worklist.defineLater(fill(slice), () -> advance(slice));
    }
  }

  /** The most links that one partition contracts in one piece. */
  static int chunkLinks(Worklist worklist) {
    return Math.clamp(worklist.context().thresholds().propagatedEdges() * 512, 8, 1 << 23);
  }

  List<VertexSlice> slices() {
    return slices;
  }

  /** Names the table of (vertex, parent) for the vertices of a slice. */
  String parents(VertexSlice slice) {
    return slice.name(problem, "parents");
  }

  /** Names all the tables of parents. */
  List<String> forest() {
    return slices.stream().map(this::parents).toList();
  }

  private String fill(VertexSlice slice) {
    return slice.name(problem, "fill");
  }

  /** Once the first slice is sealed the count stays, although machines come and go. */
  private int countSlices() {
    double bytes = (double) vertices * BYTES_PER_VERTEX / worklist.context().partitions();
    long needed = (long) Math.ceil(bytes / worklist.context().thresholds().partitionBytes());
    return IntStream.rangeClosed(1, MOST_SLICES)
        .filter(
            count -> worklist.context().sealed().containsKey(parents(new VertexSlice(0, count))))
        .findFirst()
        .orElse(Math.clamp(needed, 1, MOST_SLICES));
  }

  private void advance(VertexSlice slice) {
    List<String> inherited = slice.earlier().reversed().stream().limit(1).map(this::fill).toList();
    if (worklist.needAll(inherited)) {
      ComponentsStageBuilder.build(
          worklist, problem, parents(slice), plan -> eliminate(plan, slice, inherited));
    }
  }

  private void eliminate(ComponentsStageBuilder plan, VertexSlice slice, List<String> inherited) {
    long rows = vertices / slice.count();
    // Where vertices are their own seeds, any vertex of a component is a label of all the others.
    ComponentsStageBuilder.Shape shape = plan.links(parents(slice)).as(problem.previewRole());
    int parents = plan.store(shape, Merge.LINK, BY_VERTEX, FIRST, rows);
    List<Binding> ends = into(VERTEX, PARENT);
    Step inSlice = slice.holds(plan.vertex(VERTEX));
    Step offer = emit(parents, VERTEX, PARENT);
    Source pairs = plan.fired(parents, ends);

    plan.pipe(plan.contracted(links, ends, chunkLinks(worklist)), inSlice, offer);
    inherited.forEach(fill -> plan.pipe(plan.stats(fill), ends, inSlice, offer));
    plan.pipe(pairs, inSlice, offer);

    if (!slice.later().isEmpty()) {
      int fill =
          plan.store(plan.links(fill(slice)), Merge.COLLECT, new Route.Anywhere(), List.of(), rows);
      Step beyond = slice.precedes(plan.vertex(VERTEX));
      Step keep = emit(fill, VERTEX, PARENT);
      inherited.forEach(earlier -> plan.pipe(plan.stats(earlier), ends, beyond, keep));
      plan.pipe(pairs, beyond, keep);
    }
  }
}
