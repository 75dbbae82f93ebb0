package org.accrete.compiler.planner.components;

import static org.accrete.compiler.planner.components.ComponentsStageBuilder.GIANT;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.PARENT;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.VERTEX;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.emit;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.found;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.ifFound;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.into;
import static org.accrete.compiler.planner.components.ComponentsStageBuilder.unlessFound;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store.Merge;

/**
 * The links with an end that the search for a {@link AfforestSampling} missed, with the pivot in
 * the place of any end that it reached. If few vertices were missed, every partition is told them
 * and scans its links, which takes nanoseconds each. Only otherwise are the links indexed.
 *
 * @param missing derives the vertices that were missed
 */
record ResidualEdges(
    Worklist worklist,
    ComponentsProblem problem,
    RelationStats links,
    String reached,
    Clause missing,
    Expression pivot) {
  /** Telling a partition of a vertex costs about as much as scanning this many links. */
  private static final int LINKS_PER_COPY = 32;

  /** Returns the name of the relation, which is symmetric. */
  String define(long missed) {
    String residual = problem.name("strays");
    long affordable =
        Math.max(links.rows() / LINKS_PER_COPY, worklist.context().thresholds().broadcastRows());
    if (missed > 0 && missed * worklist.context().partitions() <= affordable) {
      worklist.defineLater(residual, () -> scan(residual));
    } else {
      lookUp(residual);
    }
    return residual;
  }

  private void scan(String residual) {
    String copies = problem.name("missed_everywhere");
    Clause copy = missing.deriving(copies, missing.head().variables());
    Definition.Form everywhere =
        new Definition.Keyed(new Seal.Temporary(), 1, new Route.Everywhere(), Optional.empty());
    if (worklist
        .need(worklist.define(Definition.of(Merge.SET, List.of(copy)).as(everywhere)))
        .isPresent()) {
      ComponentsStageBuilder.build(
          worklist, problem, residual, builder -> scan(builder, residual, copies));
    }
  }

  private void scan(ComponentsStageBuilder builder, String residual, String copies) {
    long rows = builder.stats(copies).rows();
    int store = builder.store(builder.links(residual), Merge.COLLECT, rows);
    int touching = builder.passage(builder.links(problem.name("touching")));
    List<Binding> ends = into(VERTEX, PARENT);
    Step findFrom = builder.find(copies, VERTEX, 0);
    Step findTo = builder.find(copies, PARENT, 1);
    builder.pipe(
        links.oneWay(),
        ends,
        findFrom,
        findTo,
        new Step.Filter(Expressions.numeric(ScalarOperator.BIT_OR, found(0), found(1))),
        emit(touching, VERTEX, PARENT),
        emit(touching, PARENT, VERTEX));
    Source fired = builder.fired(touching, ends);
    builder.pipe(fired, findFrom, findTo, ifFound(0), ifFound(1), emit(store, VERTEX, PARENT));
    builder.pipe(
        fired,
        findTo,
        unlessFound(1),
        new Step.Compute(GIANT, pivot),
        emit(store, VERTEX, GIANT),
        emit(store, GIANT, VERTEX));
  }

  private void lookUp(String residual) {
    Register from = problem.vertex("from");
    Register to = problem.vertex("to");
    Register giant = problem.vertex("giant");
    Goal outside = Goal.match(missing.head().relation(), from);
    Goal link = Goal.match(problem.links(), from, to);
    Goal intoGiant = Goal.match(reached, to);
    Goal isPivot = new Goal.Define(giant, pivot);
    List<Clause> clauses =
        List.of(
            problem.clause(Atom.of(residual, from, to), outside, link, Goal.absent(reached, to)),
            problem.clause(Atom.of(residual, from, giant), outside, link, intoGiant, isPivot),
            problem.clause(Atom.of(residual, giant, from), outside, link, intoGiant, isPivot));
    worklist.define(Definition.of(Merge.SET, clauses));
  }
}
