package org.accrete.language.planner.components;

import static org.accrete.language.planner.components.Drawing.BY_VERTEX;
import static org.accrete.language.planner.components.Drawing.FIRST;
import static org.accrete.language.planner.components.Drawing.GIANT;
import static org.accrete.language.planner.components.Drawing.PARENT;
import static org.accrete.language.planner.components.Drawing.VERTEX;
import static org.accrete.language.planner.components.Drawing.emit;
import static org.accrete.language.planner.components.Drawing.found;
import static org.accrete.language.planner.components.Drawing.ifFound;
import static org.accrete.language.planner.components.Drawing.into;
import static org.accrete.language.planner.components.Drawing.unlessFound;

import java.util.List;
import java.util.Optional;
import org.accrete.language.plan.Binding;
import org.accrete.language.plan.Expression;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Seal;
import org.accrete.language.plan.Source;
import org.accrete.language.plan.Step;
import org.accrete.language.plan.Store.Merge;
import org.accrete.language.planner.clause.Atom;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Definition;
import org.accrete.language.planner.clause.Expressions;
import org.accrete.language.planner.clause.Goal;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.worklist.Worklist;
import org.accrete.language.program.Operator;

/**
 * The links with an end that the search for a {@link Giant} missed, with the pivot in the place of
 * any end that it reached. If few vertices were missed, every partition is told them and scans its
 * links, which takes nanoseconds each. Only otherwise are the links indexed.
 *
 * @param missing derives the vertices that were missed
 */
record Strays(
    Worklist worklist,
    Labelling problem,
    Extent links,
    String reached,
    Clause missing,
    Expression pivot) {
  /** Telling a partition of a vertex costs about as much as scanning this many links. */
  private static final int LINKS_PER_COPY = 32;

  /** Returns the name of the relation, which is symmetric. */
  String define(long missed) {
    String strays = problem.name("strays");
    long affordable =
        Math.max(links.rows() / LINKS_PER_COPY, worklist.situation().thresholds().copiedRows());
    if (missed > 0 && missed * worklist.situation().partitions() <= affordable) {
      worklist.defineLater(strays, () -> scan(strays));
    } else {
      lookUp(strays);
    }
    return strays;
  }

  private void scan(String strays) {
    String copies = problem.name("missed_everywhere");
    Clause copy = missing.deriving(copies, missing.head().variables());
    Definition.Form everywhere =
        new Definition.Keyed(new Seal.Working(), 1, new Route.Everywhere(), Optional.empty());
    if (worklist
        .need(worklist.define(Definition.of(Merge.SET, List.of(copy)).as(everywhere)))
        .isPresent()) {
      Drawing.draw(worklist, problem, strays, drawing -> scan(drawing, strays, copies));
    }
  }

  private void scan(Drawing drawing, String strays, String copies) {
    long rows = drawing.extent(copies).rows();
    int store = drawing.store(drawing.links(strays), Merge.COLLECT, BY_VERTEX, FIRST, rows);
    int touching = drawing.passage(drawing.links(problem.name("touching")));
    List<Binding> ends = into(VERTEX, PARENT);
    Step findFrom = drawing.find(copies, VERTEX, 0);
    Step findTo = drawing.find(copies, PARENT, 1);
    drawing.pipe(
        links.oneWay(),
        ends,
        findFrom,
        findTo,
        new Step.Filter(Expressions.numeric(Operator.BIT_OR, found(0), found(1))),
        emit(touching, VERTEX, PARENT),
        emit(touching, PARENT, VERTEX));
    Source fired = new Source.Fired(touching, ends);
    drawing.pipe(fired, findFrom, findTo, ifFound(0), ifFound(1), emit(store, VERTEX, PARENT));
    drawing.pipe(
        fired,
        findTo,
        unlessFound(1),
        new Step.Compute(GIANT, pivot),
        emit(store, VERTEX, GIANT),
        emit(store, GIANT, VERTEX));
  }

  private void lookUp(String strays) {
    Register from = problem.vertex("from");
    Register to = problem.vertex("to");
    Register giant = problem.vertex("giant");
    Goal outside = Goal.match(missing.head().relation(), from);
    Goal link = Goal.match(problem.links(), from, to);
    Goal intoGiant = Goal.match(reached, to);
    Goal isPivot = new Goal.Define(giant, pivot);
    List<Clause> clauses =
        List.of(
            problem.clause(Atom.of(strays, from, to), outside, link, Goal.absent(reached, to)),
            problem.clause(Atom.of(strays, from, giant), outside, link, intoGiant, isPivot),
            problem.clause(Atom.of(strays, giant, from), outside, link, intoGiant, isPivot));
    worklist.define(Definition.of(Merge.SET, clauses));
  }
}
