package org.accrete.compiler.planner.components;

import static org.accrete.compiler.planner.components.ComponentsStageBuilder.BY_VERTEX;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.FIRST;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.LABEL;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.PARENT;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.VERTEX;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.emit;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.into;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.unlessFound;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store.Merge;

/**
 * Gives each vertex of a {@link VertexElimination}'s forest the best id in its tree.
 *
 * <ol>
 *   <li>Slice by slice, each <em>inner</em> vertex (one with children) learns the best id below it.
 *   <li>In the opposite order, the roots' labels come down to the inner vertices.
 *   <li>Every vertex takes its parent's label. Leaves have no state until then.
 * </ol>
 */
final class ForestLabelling {
  private static final List<Integer> SECOND = List.of(1);

  private final Worklist worklist;
  private final VertexElimination elimination;
  private final List<VertexSlice> slices;
  private final Merge merge;

  /** Its tables are named after the forest's, since another forest has other inner vertices. */
  private final ComponentsProblem problem;

  private ForestLabelling(
      Worklist worklist, ComponentsProblem problem, VertexElimination elimination) {
    this.worklist = worklist;
    this.elimination = elimination;
    slices = elimination.slices();
    merge = problem.labels().merge();
    List<Long> ids =
        elimination.forest().stream().map(name -> worklist.context().table(name).id()).toList();
    this.problem = problem.named(ids.toString().replaceAll("\\D+", "-"));
  }

  /** Sees to it that the stage brings the labels nearer. The problem must have no seeds. */
  static void advance(Worklist worklist, ComponentsProblem problem, VertexElimination elimination) {
    if (worklist.needAll(elimination.forest())) {
      new ForestLabelling(worklist, problem, elimination).advance();
    }
  }

  private void advance() {
    for (VertexSlice slice : slices) {
      define(
          List.of(bestBelow(slice)),
          names(slice.earlier(), this::bestBelow),
          plan -> climb(plan, slice));
      define(
          List.of(children(slice)), List.of(bestBelow(slice)), plan -> indexChildren(plan, slice));
      define(
          List.of(treeLabels(slice), roots(slice)),
          Lists.concat(
              List.of(bestBelow(slice), children(slice)), names(slice.later(), this::treeLabels)),
          plan -> descend(plan, slice));
    }
    if (worklist.needAll(
        Lists.concat(names(slices, this::treeLabels), names(slices, this::roots)))) {
      ComponentsStageBuilder.build(worklist, problem, problem.labels().name(), this::labelAll);
    }
  }

  /** One stage derives the tables, once its inputs are there. */
  private void define(
      List<String> tables, List<String> inputs, Consumer<ComponentsStageBuilder> layout) {
    for (String table : tables) {
      worklist.defineLater(
          table,
          () -> {
            if (worklist.needAll(inputs)) {
              ComponentsStageBuilder.build(worklist, problem, tables.getFirst(), layout);
            }
          });
    }
  }

  /**
   * Every vertex offers its parent the better of their two ids. So a label need only go further if
   * it is better than both.
   */
  private void climb(ComponentsStageBuilder plan, VertexSlice slice) {
    long rows = plan.stats(parents(slice)).rows();
    ComponentsStageBuilder.Shape shape = plan.labels(bestBelow(slice)).as(problem.previewRole());
    int best = plan.store(shape, merge, BY_VERTEX, FIRST, rows);

    boolean least = merge == Merge.MIN;
    ScalarOperator better = least ? ScalarOperator.LESS : ScalarOperator.GREATER;
    Expression betterId =
        new Expression.Apply(
            least ? ScalarOperator.MIN : ScalarOperator.MAX,
            List.of(plan.vertex(VERTEX), plan.vertex(PARENT)),
            plan.vertexType());
    Step inSlice = slice.holds(plan.vertex(PARENT));
    Step fromBelow = plan.keep(LABEL, better, VERTEX);
    Step betterThanParent = plan.keep(LABEL, better, PARENT);
    Step offer = emit(best, PARENT, LABEL);

    for (VertexSlice below : slice.thisAndEarlier()) {
      plan.pipe(
          plan.stats(parents(below)),
          into(VERTEX, PARENT),
          inSlice,
          new Step.Compute(LABEL, betterId),
          offer);
    }
    for (VertexSlice below : slice.earlier()) {
      plan.pipe(
          plan.stats(bestBelow(below)),
          into(VERTEX, LABEL),
          fromBelow,
          toParent(plan, below),
          inSlice,
          betterThanParent,
          offer);
    }
    plan.pipe(
        plan.fired(best, into(VERTEX, LABEL)),
        fromBelow,
        toParent(plan, slice),
        inSlice,
        betterThanParent,
        offer);
  }

  private void indexChildren(ComponentsStageBuilder plan, VertexSlice slice) {
    RelationStats inner = plan.stats(bestBelow(slice));
    Route byParent = new Route.Sliced(SECOND, hubs(plan, slice), FIRST);
    int children =
        plan.store(plan.links(children(slice)), Merge.COLLECT, byParent, SECOND, inner.rows());
    plan.pipe(
        inner,
        into(VERTEX),
        toParent(plan, slice),
        slice.holds(plan.vertex(PARENT)),
        emit(children, VERTEX, PARENT));
  }

  /** The vertices with very many children. Their labels will go to every partition. */
  private List<Long> hubs(ComponentsStageBuilder plan, VertexSlice slice) {
    return slice.thisAndEarlier().stream()
        .flatMap(below -> plan.stats(parents(below)).hubs(problem.keys().columns(SECOND)).stream())
        .distinct()
        .toList();
  }

  private void descend(ComponentsStageBuilder plan, VertexSlice slice) {
    List<Long> hubs = plan.hubsOf(children(slice));
    long rows = plan.stats(bestBelow(slice)).rows();
    ComponentsStageBuilder.Shape shape = plan.labels(treeLabels(slice));
    int labels =
        hubs.isEmpty()
            ? plan.store(shape.as(problem.previewRole()), Merge.SET, BY_VERTEX, FIRST, rows)
            : plan.store(shape, Merge.SET, new Route.Sliced(FIRST, hubs, List.of()), FIRST, rows);
    int roots = plan.store(plan.labels(roots(slice)), Merge.COLLECT, BY_VERTEX, FIRST, rows);
    Step take = emit(labels, VERTEX, LABEL);

    RelationStats inner = plan.stats(bestBelow(slice));
    Step findParent = plan.find(parents(slice), VERTEX, 0);
    plan.pipe(
        inner, into(VERTEX, LABEL), findParent, unlessFound(0), take, emit(roots, VERTEX, LABEL));
    Step isOwnParent = plan.keep(VERTEX, ScalarOperator.EQUAL, PARENT);
    plan.pipe(inner, into(VERTEX, LABEL), toParent(plan, slice), isOwnParent, take);
    for (VertexSlice above : slice.later()) {
      plan.pipe(inner, into(VERTEX), takeParentsLabel(plan, toParent(plan, slice), above, take));
    }
    plan.pipe(
        plan.fired(labels, into(PARENT, LABEL)),
        plan.probe(children(slice), PARENT, 0, VERTEX),
        take);
  }

  /**
   * The pipelines run in order, so only one slice's labels are being probed at a time. The last
   * slice has most, and goes first, while the answer takes little memory.
   */
  private void labelAll(ComponentsStageBuilder plan) {
    ComponentsStageBuilder.Shape shape =
        plan.labels(problem.labels().name()).as(problem.labels().role());
    // An answer is spared the exchange that would let other rules look its vertices up. Its rows
    // are
    // grouped by label, which is then stored once for each group.
    boolean stays = shape.role() instanceof Seal.Output;
    long rows = slices.stream().mapToLong(slice -> plan.stats(parents(slice)).rows()).sum();
    int labels =
        stays
            ? plan.store(shape, Merge.COLLECT, new Route.Anywhere(), SECOND, rows)
            : plan.store(shape, Merge.COLLECT, BY_VERTEX, FIRST, rows);
    Step take = emit(labels, VERTEX, LABEL);

    for (VertexSlice slice : slices.reversed()) {
      for (VertexSlice below : slice.thisAndEarlier()) {
        plan.pipe(
            plan.stats(parents(below)),
            into(VERTEX, PARENT),
            takeParentsLabel(plan, ComponentsStageBuilder.NO_STEP, slice, take));
      }
      plan.pipe(plan.stats(roots(slice)), into(VERTEX, LABEL), take);
    }
  }

  /** The steps for a vertex whose parent is in the given slice. */
  private Step[] takeParentsLabel(
      ComponentsStageBuilder plan, Step findParent, VertexSlice slice, Step take) {
    Route route = worklist.context().table(treeLabels(slice)).route();
    List<Long> hubs = route instanceof Route.Sliced sliced ? sliced.hubs() : List.of();
    return Stream.of(
            findParent,
            slice.holds(plan.vertex(PARENT)),
            new Step.Exchange(new Route.Sliced(List.of(PARENT), hubs, List.of(VERTEX))),
            plan.probe(treeLabels(slice), PARENT, 1, LABEL),
            take)
        .toArray(Step[]::new);
  }

  private Step toParent(ComponentsStageBuilder plan, VertexSlice slice) {
    return plan.probe(parents(slice), VERTEX, 1, PARENT);
  }

  private static List<String> names(List<VertexSlice> slices, Function<VertexSlice, String> name) {
    return slices.stream().map(name).toList();
  }

  private String parents(VertexSlice slice) {
    return elimination.parents(slice);
  }

  /** (inner vertex, the best id in its subtree) */
  private String bestBelow(VertexSlice slice) {
    return slice.name(problem, "best_below");
  }

  /** (inner vertex, parent), where both are in the slice; keyed by the parent */
  private String children(VertexSlice slice) {
    return slice.name(problem, "children");
  }

  /** (inner vertex, label) */
  private String treeLabels(VertexSlice slice) {
    return slice.name(problem, "tree_labels");
  }

  /** (vertex with no parent, label) */
  private String roots(VertexSlice slice) {
    return slice.name(problem, "roots");
  }
}
