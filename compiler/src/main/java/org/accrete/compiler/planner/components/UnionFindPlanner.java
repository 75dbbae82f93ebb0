package org.accrete.compiler.planner.components;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.accrete.compiler.planner.components.PhysicalPlanBuilder.BY_VERTEX;
import static org.accrete.compiler.planner.components.PhysicalPlanBuilder.FIRST;
import static org.accrete.compiler.planner.components.PhysicalPlanBuilder.LABEL;
import static org.accrete.compiler.planner.components.PhysicalPlanBuilder.PARENT;
import static org.accrete.compiler.planner.components.PhysicalPlanBuilder.VERTEX;
import static org.accrete.compiler.planner.components.PhysicalPlanBuilder.emit;
import static org.accrete.compiler.planner.components.PhysicalPlanBuilder.into;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Table;

/**
 * Labels any graph in four stages, with no index of its links.
 *
 * <ol>
 *   <li>Each partition unites the links that it has into {@linkplain Source.Forest trees}. Each
 *       vertex becomes a <em>member</em> of one of its trees, and trees that share a vertex are
 *       given <em>parents</em> until those of a component all descend from one root.
 *   <li>The trees' labels climb to the roots, and
 *   <li>the best come down again ({@link TreeLabels}).
 *   <li>Each member takes its tree's label.
 * </ol>
 *
 * <p>Which parents are given depends on the schedule, and the trees on where the links lie. Tables
 * that depend on either are named after the tables that they were made from.
 */
final class UnionFindPlanner {

  private final Worklist worklist;
  private final ComponentsProblem problem;
  private final RelationStats links;
  private final String members;
  private final String trees;
  private final String parents;
  private final String treeLabels;

  UnionFindPlanner(Worklist worklist, ComponentsProblem problem, RelationStats links) {
    this.worklist = worklist;
    this.links = links.oneWay();
    String tables = links.tables().stream().map(Table::id).toList().toString();
    this.problem = problem.named(UUID.nameUUIDFromBytes(tables.getBytes(UTF_8)).toString());
    members = this.problem.name("members");
    trees = this.problem.name("trees");
    parents = this.problem.name("parents");
    treeLabels = this.problem.name("tree_labels");
  }

  /**
   * Takes two stages instead, for links so few that a stage costs more than their joins. The forest
   * is shallow whatever the graph, so labels can simply be propagated through it.
   */
  void advanceInFewStages() {
    defineForest();
    if (worklist.needAll(List.of(members, parents))) {
      problem.propagateOver(worklist, List.of(members, parents));
    }
  }

  /** Sees to it that the stage brings the labels nearer. */
  void advance() {
    defineForest();
    worklist.defineLater(
        treeLabels,
        new TreeLabels(worklist, problem, members, trees, parents, treeLabels)::advance);
    List<String> loners = problem.defineSeedsOutside(worklist, members).stream().toList();
    if (worklist.needAll(Lists.concat(List.of(members, treeLabels), loners))) {
      PhysicalPlanBuilder.build(
          worklist, problem, problem.labels().name(), builder -> labelMembers(builder, loners));
    }
  }

  private void defineForest() {
    Stream.of(members, trees, parents)
        .forEach(name ->
            worklist.defineLater(
                name, () -> PhysicalPlanBuilder.build(worklist, problem, members, this::unite)));
  }

  private void unite(PhysicalPlanBuilder builder) {
    long rows = (long) links.distinct(List.of(0));
    List<Integer> key = problem.seeds().isPresent() ? FIRST : List.of();
    int memberStore =
        builder.store(builder.links(members).as(roleOfMembers()), Merge.LINK, BY_VERTEX, key, rows);
    int parentStore = builder.store(builder.links(parents), Merge.LINK, BY_VERTEX, FIRST, rows);
    List<Binding> both = into(VERTEX, PARENT);
    List<Step> steps = new ArrayList<>(List.of(emit(memberStore, VERTEX, PARENT)));
    if (problem.seeds().isEmpty()) {
      steps.add(builder.keep(VERTEX, ScalarOperator.EQUAL, PARENT));
      int store = builder.store(builder.links(trees), Merge.COLLECT, BY_VERTEX, FIRST, rows);
      steps.add(emit(store, VERTEX, PARENT));
    }
    builder.pipe(
        new Source.LocalComponents(
            builder.stage().scan(links, both),
            builder.vertexType(),
            problem.labels().merge(),
            plotLinks(worklist),
            both),
        steps.toArray(Step[]::new));
    builder.pipe(new Source.Fired(memberStore, both), emit(parentStore, VERTEX, PARENT));
    builder.pipe(new Source.Fired(parentStore, both), emit(parentStore, VERTEX, PARENT));
  }

  /** Where vertices are their own seeds, the name of a tree is a label of all its members. */
  private Seal.Role roleOfMembers() {
    return problem.seeds().isEmpty()
            && problem.labels().role() instanceof Seal.Output(String relation, _)
        ? new Seal.Preview(relation, problem.labels().merge())
        : new Seal.Temporary();
  }

  /** The most links that are united in one piece. */
  static int plotLinks(Worklist worklist) {
    return Math.clamp(worklist.context().thresholds().propagatedEdges() * 512, 8, 1 << 23);
  }

  private void labelMembers(PhysicalPlanBuilder builder, List<String> loners) {
    PhysicalPlanBuilder.Shape shape =
        builder.labels(problem.labels().name()).as(problem.labels().role());
    // An answer is spared the exchange that would let other rules look its vertices up.
    boolean stays = shape.role() instanceof Seal.Output;
    Route route = stays ? new Route.Anywhere() : BY_VERTEX;
    int store =
        builder.store(
            shape, Merge.COLLECT, route, stays ? List.of() : FIRST, builder.stats(members).rows());
    builder.pipe(
        builder.stats(members),
        into(VERTEX, PARENT),
        new Step.Exchange(
            new Route.Sliced(List.of(PARENT), builder.hubsOf(treeLabels), List.of(VERTEX))),
        builder.probe(treeLabels, PARENT, 1, LABEL),
        emit(store, VERTEX, LABEL));
    loners.forEach(
        name -> builder.pipe(builder.stats(name), into(VERTEX, LABEL), emit(store, VERTEX, LABEL)));
  }
}
