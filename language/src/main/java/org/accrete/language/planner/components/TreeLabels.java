package org.accrete.language.planner.components;

import static org.accrete.language.planner.components.Drawing.BY_VERTEX;
import static org.accrete.language.planner.components.Drawing.FIRST;
import static org.accrete.language.planner.components.Drawing.LABEL;
import static org.accrete.language.planner.components.Drawing.PARENT;
import static org.accrete.language.planner.components.Drawing.VERTEX;
import static org.accrete.language.planner.components.Drawing.emit;
import static org.accrete.language.planner.components.Drawing.into;
import static org.accrete.language.planner.components.Drawing.unlessFound;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Source;
import org.accrete.language.plan.Step;
import org.accrete.language.plan.Store.Merge;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.worklist.Worklist;
import org.accrete.language.program.Operator;

/**
 * The middle stages of {@link Forests}: labels climb from parent to parent, and those that the
 * roots end up with come down to every tree. The strings name tables.
 *
 * @param trees exists only if the problem has no seeds, and so a tree's first label is its name
 */
record TreeLabels(
    Worklist worklist,
    Labelling problem,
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
    Labelling grown = problem.named(Long.toString(worklist.situation().table(parents).id()));
    String best = grown.name("best_below");
    String children = grown.name("children");
    Consumer<Drawing> climbing =
        drawing -> {
          climb(drawing, seeds, best);
          indexChildren(drawing, children);
        };
    Stream.of(best, children)
        .forEach(name ->
            worklist.defineLater(name, () -> Drawing.draw(worklist, problem, best, climbing)));
    if (worklist.needAll(List.of(best, children))) {
      Drawing.draw(worklist, problem, labels, drawing -> descend(drawing, best, children));
    }
  }

  /** Where trees are their own seeds, only a label that betters a parent's name need reach it. */
  private void climb(Drawing drawing, String seeds, String best) {
    Merge merge = problem.labels().merge();
    long rows = drawing.extent(seeds).rows();
    int store = drawing.store(drawing.labels(best), merge, BY_VERTEX, FIRST, rows);
    Source fired = new Source.Fired(store, into(VERTEX, LABEL));
    Step toParent = drawing.probe(parents, VERTEX, 1, PARENT);
    Step offer = emit(store, PARENT, LABEL);
    if (problem.seeds().isPresent()) {
      drawing.pipe(drawing.extent(seeds), into(PARENT, LABEL), offer);
      drawing.pipe(fired, toParent, offer);
    } else {
      Operator better = merge == Merge.MIN ? Operator.LESS : Operator.GREATER;
      Step ifBetter = drawing.keep(LABEL, better, PARENT);
      drawing.pipe(drawing.extent(parents), into(LABEL, PARENT), ifBetter, offer);
      drawing.pipe(fired, toParent, ifBetter, offer);
    }
  }

  /** A tree with many children or members is a hub: its label will go to every partition. */
  private void indexChildren(Drawing drawing, String children) {
    List<Integer> parent = List.of(1);
    List<Long> hubs =
        Stream.of(members, parents)
            .flatMap(name -> drawing.extent(name).hubs(parent).stream())
            .distinct()
            .toList();
    Extent pairs = drawing.extent(parents);
    Route route = new Route.Sliced(parent, hubs, FIRST);
    int store = drawing.store(drawing.links(children), Merge.COLLECT, route, parent, pairs.rows());
    drawing.pipe(pairs, into(VERTEX, PARENT), emit(store, VERTEX, PARENT));
  }

  private void descend(Drawing drawing, String best, String children) {
    Route route = new Route.Sliced(FIRST, drawing.hubsOf(children), List.of());
    long rows = drawing.extent(parents).rows();
    int store = drawing.store(drawing.labels(labels), Merge.SET, route, FIRST, rows);
    Step take = emit(store, VERTEX, LABEL);
    Step findParent = drawing.find(parents, VERTEX, 0);
    drawing.pipe(drawing.extent(best), into(VERTEX, LABEL), findParent, unlessFound(0), take);
    if (problem.seeds().isEmpty()) {
      drawing.pipe(
          drawing.extent(trees),
          into(VERTEX, LABEL),
          findParent,
          unlessFound(0),
          drawing.find(best, VERTEX, 1),
          unlessFound(1),
          take);
    }
    drawing.pipe(
        new Source.Fired(store, into(PARENT, LABEL)),
        drawing.probe(children, PARENT, 0, VERTEX),
        take);
  }
}
