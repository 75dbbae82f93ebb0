package org.accrete.compiler.planner.components;

import static org.accrete.compiler.planner.components.PhysicalPlanBuilder.BY_VERTEX;
import static org.accrete.compiler.planner.components.PhysicalPlanBuilder.FIRST;
import static org.accrete.compiler.planner.components.PhysicalPlanBuilder.LABEL;
import static org.accrete.compiler.planner.components.PhysicalPlanBuilder.PARENT;
import static org.accrete.compiler.planner.components.PhysicalPlanBuilder.VERTEX;
import static org.accrete.compiler.planner.components.PhysicalPlanBuilder.emit;
import static org.accrete.compiler.planner.components.PhysicalPlanBuilder.into;
import static org.accrete.compiler.planner.components.PhysicalPlanBuilder.unlessFound;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store.Merge;

/**
 * The middle stages of {@link UnionFindPlanner}: labels climb from parent to parent, and those that
 * the roots end up with come down to every tree. The strings name tables.
 *
 * @param trees exists only if the problem has no seeds, and so a tree's first label is its name
 */
record TreeLabels(
    Worklist worklist,
    ComponentsProblem problem,
    String members,
    String trees,
    String parents,
    String labels) {
  /** Sees to it that the stage brings the labels nearer. */
  void advance() {
    String seeds = problem.defineSeedsOfGroups(worklist, members).orElse(trees);
    if (!worklist.needAll(List.of(members, parents, seeds))) {
      return;
    }
    ComponentsProblem grown = problem.named(Long.toString(worklist.context().table(parents).id()));
    String best = grown.name("best_below");
    String children = grown.name("children");
    Consumer<PhysicalPlanBuilder> climbing =
        builder -> {
          climb(builder, seeds, best);
          indexChildren(builder, children);
        };
    Stream.of(best, children)
        .forEach(name ->
            worklist.defineLater(
                name, () -> PhysicalPlanBuilder.build(worklist, problem, best, climbing)));
    if (worklist.needAll(List.of(best, children))) {
      PhysicalPlanBuilder.build(
          worklist, problem, labels, builder -> descend(builder, best, children));
    }
  }

  /** Where trees are their own seeds, only a label that betters a parent's name need reach it. */
  private void climb(PhysicalPlanBuilder builder, String seeds, String best) {
    Merge merge = problem.labels().merge();
    long rows = builder.stats(seeds).rows();
    int store = builder.store(builder.labels(best), merge, BY_VERTEX, FIRST, rows);
    Source fired = new Source.Fired(store, into(VERTEX, LABEL));
    Step toParent = builder.probe(parents, VERTEX, 1, PARENT);
    Step offer = emit(store, PARENT, LABEL);
    if (problem.seeds().isPresent()) {
      builder.pipe(builder.stats(seeds), into(PARENT, LABEL), offer);
      builder.pipe(fired, toParent, offer);
    } else {
      ScalarOperator better = merge == Merge.MIN ? ScalarOperator.LESS : ScalarOperator.GREATER;
      Step ifBetter = builder.keep(LABEL, better, PARENT);
      builder.pipe(builder.stats(parents), into(LABEL, PARENT), ifBetter, offer);
      builder.pipe(fired, toParent, ifBetter, offer);
    }
  }

  /** A tree with many children or members is a hub: its label will go to every partition. */
  private void indexChildren(PhysicalPlanBuilder builder, String children) {
    List<Integer> parent = List.of(1);
    List<Long> hubs =
        Stream.of(members, parents)
            .flatMap(name -> builder.stats(name).hubs(parent).stream())
            .distinct()
            .toList();
    RelationStats pairs = builder.stats(parents);
    Route route = new Route.Sliced(parent, hubs, FIRST);
    int store = builder.store(builder.links(children), Merge.COLLECT, route, parent, pairs.rows());
    builder.pipe(pairs, into(VERTEX, PARENT), emit(store, VERTEX, PARENT));
  }

  private void descend(PhysicalPlanBuilder builder, String best, String children) {
    Route route = new Route.Sliced(FIRST, builder.hubsOf(children), List.of());
    long rows = builder.stats(parents).rows();
    int store = builder.store(builder.labels(labels), Merge.SET, route, FIRST, rows);
    Step take = emit(store, VERTEX, LABEL);
    Step findParent = builder.find(parents, VERTEX, 0);
    builder.pipe(builder.stats(best), into(VERTEX, LABEL), findParent, unlessFound(0), take);
    if (problem.seeds().isEmpty()) {
      builder.pipe(
          builder.stats(trees),
          into(VERTEX, LABEL),
          findParent,
          unlessFound(0),
          builder.find(best, VERTEX, 1),
          unlessFound(1),
          take);
    }
    builder.pipe(
        new Source.Fired(store, into(PARENT, LABEL)),
        builder.probe(children, PARENT, 0, VERTEX),
        take);
  }
}
