package org.accrete.language.planner;

import java.util.List;
import org.accrete.base.columns.Type;
import org.accrete.language.plan.Expression;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.plan.Store.Merge;
import org.accrete.language.program.Operator;

/**
 * Contracts a graph by a factor of 32, whatever its ids. One vertex in 32, by hash, is a centre, and
 * every other joins the cell of the nearest; a cell is then one vertex of a smaller graph.
 *
 * <p>A claim on a vertex is one number: the distance in its top five bits and the centre's hash
 * below. Centres are the vertices whose hashes read as claims at the least distance, so no bits are
 * lost, and the least claim is found as shortest paths are. Correctness needs only that a cell is
 * connected and holds its centre, so it does not matter that distances stop growing at 31.
 */
record Cells(Agenda agenda, Labelling problem) {
  private static final int CENTRE_BITS = 59;
  private static final long ONE_HOP = 1L << CENTRE_BITS;

  /** Defines the labels in terms of those of the problem that it returns. */
  Labelling contract() {
    String claims = defineClaims();
    Register vertex = problem.vertex("vertex");
    Register claim = problem.number("claim");
    Register cell = problem.number("cell");
    Register label = problem.label();
    Clause seeding =
        problem.seedsIn(
            Atom.of(claims, vertex, claim),
            Atom.of(problem.name("cell_seeds"), cell, label),
            cellOf(cell, claim));
    Labelling smaller = problem.smaller(agenda, linksBetweenCells(claims), List.of(seeding));
    Definition labels = problem.labels();
    Clause inheriting =
        problem.clause(
            Atom.of(labels.name(), vertex, label),
            Labelling.match(claims, vertex, claim),
            cellOf(cell, claim),
            Labelling.match(smaller.labels().name(), cell, label));
    Clause unclaimed = Clause.copying(labels.name(), defineUnclaimed(claims), labels.types());
    agenda.define(labels.with(List.of(inheriting, unclaimed)));
    return smaller;
  }

  private String defineClaims() {
    String claims = problem.name("claims");
    Register from = problem.vertex("from");
    Register to = problem.vertex("to");
    Register claim = problem.number("claim");
    Register further = problem.number("further");
    Expression grows = Expressions.numeric(Operator.LESS, claim, Long.MAX_VALUE - ONE_HOP + 1);
    Expression hop = Expressions.numeric(Operator.SHIFT_LEFT, grows, CENTRE_BITS);
    Clause spreading =
        problem.clause(
            Atom.of(claims, to, further),
            Labelling.match(claims, from, claim),
            Labelling.match(problem.links(), from, to),
            new Goal.Define(further, Expressions.numeric(Operator.ADD, claim, hop)));
    return agenda.define(Definition.of(Merge.MIN, List.of(centres(claims), spreading)));
  }

  /** Hashing is one-to-one on numbers. Symbols can share a hash, so one is elected for each. */
  private Clause centres(String claims) {
    Register vertex = problem.vertex("centre");
    Register claim = problem.number("claim");
    Clause candidates =
        problem.clause(
            Atom.of(claims, vertex, claim),
            Labelling.match(problem.links(), vertex),
            new Goal.Define(claim, new Expression.Hash(List.of(vertex))),
            new Goal.Test(Expressions.numeric(Operator.LESS, claim, Long.MIN_VALUE + ONE_HOP)));
    if (vertex.type() != Type.SYMBOL) {
      return candidates;
    }
    Clause electing = candidates.deriving(problem.name("centres"), List.of(claim, vertex));
    String elected = agenda.define(Definition.of(Merge.MIN, List.of(electing)));
    return problem.clause(candidates.head(), Labelling.match(elected, claim, vertex));
  }

  private List<Clause> linksBetweenCells(String claims) {
    Register from = problem.vertex("from");
    Register to = problem.vertex("to");
    Register fromClaim = problem.number("from_claim");
    Register toClaim = problem.number("to_claim");
    Register here = problem.number("here");
    Register there = problem.number("there");
    Clause crossing =
        problem.clause(
            Atom.of(problem.name("borders"), here, there),
            Labelling.match(problem.links(), from, to),
            new Goal.Test(Expressions.numeric(Operator.LESS, from, to)),
            Labelling.match(claims, from, fromClaim),
            Labelling.match(claims, to, toClaim),
            cellOf(here, fromClaim),
            cellOf(there, toClaim),
            new Goal.Test(Expressions.numeric(Operator.NOT_EQUAL, here, there)));
    Goal border = Labelling.match(agenda.define(Definition.of(Merge.SET, List.of(crossing))), here, there);
    String links = problem.name("cell_links");
    return List.of(
        problem.clause(Atom.of(links, here, there), border),
        problem.clause(Atom.of(links, there, here), border));
  }

  /** A component with no centre is almost surely small, so its labels are just propagated. */
  private String defineUnclaimed(String claims) {
    String unclaimed = problem.name("unclaimed");
    Register vertex = problem.vertex("vertex");
    Clause seeding =
        problem.seedsWhere(
            problem.links(),
            Atom.of(unclaimed, vertex, problem.label()),
            Labelling.absent(claims, vertex));
    return agenda.define(
        Definition.of(problem.labels().merge(), List.of(seeding, problem.passing(unclaimed))));
  }

  private static Goal cellOf(Register cell, Register claim) {
    return new Goal.Define(cell, Expressions.numeric(Operator.BIT_AND, claim, ONE_HOP - 1));
  }
}
