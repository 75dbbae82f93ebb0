package org.accrete.language.planner.components;

import java.util.List;
import java.util.Optional;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.plan.Store.Merge;
import org.accrete.language.planner.clause.Atom;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Definition;
import org.accrete.language.planner.clause.Expressions;
import org.accrete.language.planner.clause.Goal;
import org.accrete.language.planner.worklist.Worklist;
import org.accrete.language.program.Operator;

/**
 * Contracts a graph by a factor of about 32, whatever its ids. One vertex in 32, by hash, is a
 * centre. Cells grow from all the centres at once, each vertex joining the first to reach it, so a
 * link is followed once each way. A cell is then one vertex of a smaller graph.
 *
 * <p>Which cell a vertex joins depends on the schedule. The answer does not: a cell lies within one
 * component, and a component with a centre is covered by cells.
 */
record Cells(Worklist worklist, Labelling problem, String cells) {
  private static final long ONE_IN = 32;

  /** Empty until the cells have been grown. Each level has centres of its own. */
  static Optional<Cells> grow(Worklist worklist, Labelling problem, int level) {
    String cells = problem.name("cells");
    Register vertex = problem.vertex("vertex");
    Register cell = problem.vertex("cell");

    Clause centres =
        problem.clause(
            Atom.of(cells, vertex, vertex),
            Goal.match(problem.links(), vertex),
            Goal.oneIn(ONE_IN, List.of(vertex, Expressions.number(level))));
    worklist.define(
        Definition.of(Merge.FIRST, List.of(centres, problem.passing(cells, cell))).stored());
    // Cells that are lost will grow differently, so nothing made from the old ones may be reused.
    return worklist
        .need(cells)
        .map(_ -> Long.toString(worklist.situation().table(cells).id()))
        .map(version -> new Cells(worklist, problem.named(version), cells));
  }

  /** Defines the labels in terms of those of the problem that it returns. */
  Labelling contract() {
    Register vertex = problem.vertex("vertex");
    Register cell = problem.vertex("cell");
    Register label = problem.label();
    Clause seeding =
        problem.seedsIn(
            Atom.of(cells, vertex, cell), Atom.of(problem.name("cell_seeds"), cell, label));
    Labelling smaller = problem.smaller(worklist, linksBetweenCells(), List.of(seeding));
    Definition labels = problem.labels();
    Clause inheriting =
        problem.clause(
            Atom.of(labels.name(), vertex, label),
            Goal.match(cells, vertex, cell),
            Goal.match(smaller.labels().name(), cell, label));
    Clause others = Clause.copying(labels.name(), defineOutside(), labels.types());
    problem.conclude(worklist, inheriting, others);
    return smaller;
  }

  private List<Clause> linksBetweenCells() {
    Register from = problem.vertex("from");
    Register to = problem.vertex("to");
    Register here = problem.vertex("here");
    Register there = problem.vertex("there");
    Clause crossing =
        problem.clause(
            Atom.of(problem.name("borders"), here, there),
            Goal.match(problem.links(), from, to),
            new Goal.Test(Expressions.numeric(Operator.LESS, from, to)),
            Goal.match(cells, from, here),
            Goal.match(cells, to, there),
            new Goal.Test(Expressions.numeric(Operator.NOT_EQUAL, here, there)));
    String borders = worklist.define(Definition.of(Merge.SET, List.of(crossing)));
    Goal border = Goal.match(borders, here, there);
    String links = problem.name("cell_links");
    return List.of(
        problem.clause(Atom.of(links, here, there), border),
        problem.clause(Atom.of(links, there, here), border));
  }

  /** A component with no centre is almost surely small, so its labels are just propagated. */
  private String defineOutside() {
    String outside = problem.name("outside_cells");
    Register vertex = problem.vertex("vertex");
    Register label = problem.label();
    Clause seeding =
        problem.seedsWhere(
            problem.links(), Atom.of(outside, vertex, label), Goal.absent(cells, vertex));
    return worklist.define(
        Definition.of(problem.labels().merge(), List.of(seeding, problem.passing(outside, label))));
  }
}
