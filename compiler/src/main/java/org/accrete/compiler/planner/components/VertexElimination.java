package org.accrete.compiler.planner.components;

import static org.accrete.compiler.planner.components.ComponentsStageBuilder.FIRST;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.PARENT;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.VERTEX;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.emit;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.into;

import java.util.List;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.EliminationOrder;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store.Merge;

/**
 * Finds a shallow spanning forest of a graph in one stage of a few dozen hops, by Sibeyn's node
 * reduction. A link goes to its earlier end, which keeps one neighbour as its parent and links each
 * of the others to that parent. A link costs several times what it does in a {@link Flood}, so this
 * is for small graphs.
 *
 * <p>Invariant: in each component, every vertex but the last has a later one as its parent; the
 * last has none, or itself. Which parent depends on the schedule.
 */
final class VertexElimination {
  private VertexElimination() {}

  /** Defines a table of (vertex, parent), and returns its name. */
  static String defineForest(Worklist worklist, ComponentsProblem problem, RelationStats links) {
    String name = problem.name("parents");
    worklist.defineLater(
        name,
        () ->
            ComponentsStageBuilder.build(
                worklist, problem, name, plan -> eliminate(plan, plan.links(name), links)));
    return name;
  }

  private static void eliminate(
      ComponentsStageBuilder plan, ComponentsStageBuilder.Shape shape, RelationStats links) {
    // Each vertex starts at least one of the symmetric links.
    long vertices = (long) links.distinct(plan.keys().columns(FIRST));
    int parents = plan.store(shape, Merge.LINK, vertices);
    List<Binding> ends = into(VERTEX, PARENT);
    Step rises =
        new Step.Filter(EliminationOrder.isNoLater(plan.vertex(VERTEX), plan.vertex(PARENT)));
    Step offer = emit(parents, VERTEX, PARENT);
    plan.pipe(links, ends, rises, offer);
    plan.pipe(plan.fired(parents, ends), offer);
  }
}
