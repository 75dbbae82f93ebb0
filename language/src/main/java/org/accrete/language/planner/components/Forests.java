package org.accrete.language.planner.components;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.accrete.language.planner.components.Drawing.LABEL;
import static org.accrete.language.planner.components.Drawing.PARENT;
import static org.accrete.language.planner.components.Drawing.TEST;
import static org.accrete.language.planner.components.Drawing.VERTEX;
import static org.accrete.language.planner.components.Drawing.emit;
import static org.accrete.language.planner.components.Drawing.into;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.accrete.base.columns.Type;
import org.accrete.language.plan.Binding;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Seal;
import org.accrete.language.plan.Source;
import org.accrete.language.plan.Step;
import org.accrete.language.plan.Store.Merge;
import org.accrete.language.plan.Table;
import org.accrete.language.planner.clause.Expressions;
import org.accrete.language.planner.clause.Lists;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.extent.Feed;
import org.accrete.language.planner.worklist.Worklist;
import org.accrete.language.program.Operator;

/**
 * Labels any graph in four stages, with no index of its links.
 *
 * <ol>
 *   <li>Each partition unites the links that it has into {@linkplain Source.Forest trees}. Each
 *       vertex becomes a <em>member</em> of one of its trees, and trees that share a vertex are
 *       given <em>parents</em> until those of a component all descend from one root.
 *   <li>The best label of each tree climbs to its root.
 *   <li>The roots' labels come down to every tree.
 *   <li>Each member takes its tree's label.
 * </ol>
 *
 * <p>Which parents are given depends on the schedule, and the trees on where the links lie. Tables
 * that depend on either are named after the tables that they were made from.
 */
final class Forests {
  private static final List<Integer> FIRST = List.of(0);
  private static final Route BY_VERTEX = new Route.Hashed(FIRST);

  private final Worklist worklist;
  private final Labelling problem;
  private final Extent links;
  private final String members;
  private final String trees;
  private final String parents;
  private final String treeLabels;

  Forests(Worklist worklist, Labelling problem, Extent links) {
    this.worklist = worklist;
    this.links = oneWay(links);
    String tables = links.tables().stream().map(Table::id).toList().toString();
    this.problem = problem.named(UUID.nameUUIDFromBytes(tables.getBytes(UTF_8)).toString());
    members = this.problem.name("members");
    trees = this.problem.name("trees");
    parents = this.problem.name("parents");
    treeLabels = this.problem.name("tree_labels");
  }

  /** Sees to it that the stage brings the labels nearer. */
  void advance() {
    Stream.of(members, trees, parents)
        .forEach(name -> worklist.defineLater(name, () -> draw(members, this::unite)));
    worklist.defineLater(treeLabels, this::labelTrees);
    List<String> loners = problem.defineSeedsOutside(worklist, members).stream().toList();
    if (worklist.needAll(Lists.concat(List.of(members, treeLabels), loners))) {
      draw(problem.labels().name(), drawing -> labelMembers(drawing, loners));
    }
  }

  private void unite(Drawing drawing) {
    long rows = (long) links.distinct(List.of(0));
    List<Integer> key = problem.seeds().isPresent() ? FIRST : List.of();
    int memberStore =
        drawing.store(drawing.links(members).as(roleOfMembers()), Merge.LINK, BY_VERTEX, key, rows);
    int parentStore = drawing.store(drawing.links(parents), Merge.LINK, BY_VERTEX, FIRST, rows);
    List<Binding> both = into(VERTEX, PARENT);
    List<Step> steps = new ArrayList<>(List.of(emit(memberStore, VERTEX, PARENT)));
    if (problem.seeds().isEmpty()) {
      steps.add(
          new Step.Filter(
              Expressions.numeric(Operator.EQUAL, drawing.vertex(VERTEX), drawing.vertex(PARENT))));
      int store = drawing.store(drawing.links(trees), Merge.COLLECT, BY_VERTEX, FIRST, rows);
      steps.add(emit(store, VERTEX, PARENT));
    }
    drawing.pipe(
        new Source.Forest(
            drawing.stage().scan(links, both),
            drawing.vertexType(),
            problem.labels().merge(),
            plotLinks(worklist),
            both),
        steps.toArray(Step[]::new));
    drawing.pipe(new Source.Fired(memberStore, both), emit(parentStore, VERTEX, PARENT));
    drawing.pipe(new Source.Fired(parentStore, both), emit(parentStore, VERTEX, PARENT));
  }

  /** Where vertices are their own seeds, the name of a tree is a label of all its members. */
  private Seal.Role roleOfMembers() {
    return problem.seeds().isEmpty()
            && problem.labels().role() instanceof Seal.Output(String relation)
        ? new Seal.Preview(relation, problem.labels().merge())
        : new Seal.Working();
  }

  /** The most links that are united in one piece. */
  static int plotLinks(Worklist worklist) {
    return Math.clamp(worklist.situation().thresholds().propagatedEdges() * 512, 8, 1 << 23);
  }

  private void labelTrees() {
    String seeds = problem.defineSeedsOfGroups(worklist, members).orElse(trees);
    if (!worklist.needAll(List.of(members, parents))) {
      return;
    }
    Labelling grown = problem.named(Long.toString(worklist.situation().table(parents).id()));
    String best = grown.name("best_below");
    String children = grown.name("children");
    Runnable climbing =
        () ->
            worklist
                .need(seeds)
                .ifPresent(first -> draw(best, drawing -> climb(drawing, first, best, children)));
    worklist.defineLater(best, climbing);
    worklist.defineLater(children, climbing);
    if (worklist.needAll(List.of(best, children))) {
      draw(treeLabels, drawing -> descend(drawing, best, children));
    }
  }

  /** A tree with many children or members is a hub: its label will go to every partition. */
  private void climb(Drawing drawing, Extent seeds, String best, String children) {
    Merge merge = problem.labels().merge();
    int bestStore = drawing.store(drawing.labels(best), merge, BY_VERTEX, FIRST, seeds.rows());
    drawing.pipe(seeds, into(VERTEX, LABEL), emit(bestStore, VERTEX, LABEL));
    drawing.pipe(
        new Source.Fired(bestStore, into(VERTEX, LABEL)),
        drawing.probe(parents, VERTEX, 1, PARENT),
        emit(bestStore, PARENT, LABEL));

    List<Long> hubs =
        Stream.of(members, parents)
            .flatMap(name -> extent(name).hubs(List.of(1)).stream())
            .distinct()
            .toList();
    Route route = new Route.Sliced(List.of(1), hubs, List.of(0));
    long rows = extent(parents).rows();
    int childStore = drawing.store(drawing.links(children), Merge.COLLECT, route, List.of(1), rows);
    drawing.pipe(extent(parents), into(VERTEX, PARENT), emit(childStore, VERTEX, PARENT));
  }

  private void descend(Drawing drawing, String best, String children) {
    Route route = new Route.Sliced(FIRST, hubsOf(children), List.of());
    int store =
        drawing.store(drawing.labels(treeLabels), Merge.SET, route, FIRST, extent(best).rows());
    drawing.pipe(
        extent(best),
        into(VERTEX, LABEL),
        new Step.Exists(drawing.read(parents), List.of(VERTEX), TEST),
        new Step.Filter(Expressions.numeric(Operator.EQUAL, new Register(TEST, Type.NUMBER), 0)),
        emit(store, VERTEX, LABEL));
    drawing.pipe(
        new Source.Fired(store, into(PARENT, LABEL)),
        drawing.probe(children, PARENT, 0, VERTEX),
        emit(store, VERTEX, LABEL));
  }

  private void labelMembers(Drawing drawing, List<String> loners) {
    Drawing.Shape shape = drawing.labels(problem.labels().name()).as(problem.labels().role());
    // An answer is spared the exchange that would let other rules look its vertices up.
    boolean stays = shape.role() instanceof Seal.Output;
    Route route = stays ? new Route.Anywhere() : BY_VERTEX;
    int store =
        drawing.store(
            shape, Merge.COLLECT, route, stays ? List.of() : FIRST, extent(members).rows());
    drawing.pipe(
        extent(members),
        into(VERTEX, PARENT),
        new Step.Exchange(new Route.Sliced(List.of(PARENT), hubsOf(treeLabels), List.of(VERTEX))),
        drawing.probe(treeLabels, PARENT, 1, LABEL),
        emit(store, VERTEX, LABEL));
    loners.forEach(
        name -> drawing.pipe(extent(name), into(VERTEX, LABEL), emit(store, VERTEX, LABEL)));
  }

  private List<Long> hubsOf(String table) {
    return ((Route.Sliced) worklist.situation().table(table).route()).hubs();
  }

  private Extent extent(String name) {
    return worklist.known(name).orElseThrow();
  }

  private void draw(String name, Consumer<Drawing> layout) {
    List<Type> types = problem.labels().types();
    worklist.draw(
        name,
        stage ->
            layout.accept(
                new Drawing(stage, worklist.situation(), types.getFirst(), types.getLast())));
  }

  /** Uniting has no direction, so of two feeds that mirror each other one is enough. */
  private Extent oneWay(Extent symmetric) {
    List<Feed> feeds = new ArrayList<>();
    for (Feed feed : symmetric.feeds()) {
      if (!feeds.contains(feed) && !feeds.contains(feed.select(List.of(1, 0)))) {
        feeds.add(feed);
      }
    }
    return new Extent(symmetric.name(), symmetric.types(), feeds, worklist.situation());
  }
}
