package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.CanonicalForm;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.query.Cancellation;

/**
 * Computes once an intersection that a cyclic join needs several times. In a clique of four, {@code
 * c} and {@code d} must both be among the common neighbours of {@code a} and {@code b}. Pairwise
 * joins would propose every neighbour of {@code a} again for each triangle, and send it away to be
 * tested. With the triangles in a relation, only common neighbours are ever paired.
 */
final class ShareIntersections implements Pass {
  /** Finding triangles is cubic in a clause's atoms. */
  private static final int MOST_ATOMS = 32;

  /** Three atoms that each share a variable of their own with each of the others. */
  private record Triangle(List<Goal> atoms, List<Register> variables) {}

  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    RelationNames names = program.newNames();
    List<Definition> changed = new ArrayList<>();
    for (LogicalProgram.Stratum stratum : program.strata()) {
      if (!stratum.isRecursive()) {
        Definition rewritten =
            stratum
                .definitions()
                .getFirst()
                .rewriteClauses(clause ->
                    List.of(
                        qualifies(clause, statistics) ? share(clause, names, changed) : clause));
        changed.add(rewritten);
      }
    }
    return program.with(changed);
  }

  private static boolean qualifies(Clause clause, ProgramStatistics statistics) {
    List<Atom> atoms = clause.atoms();
    return atoms.size() >= 5
        && atoms.size() <= MOST_ATOMS
        && atoms.stream()
            .allMatch(atom ->
                statistics.rows(atom.relation()) * Heuristics.SELECTIVE_RATIO
                    >= statistics.largest(clause.relationsRead()))
        && Lists.ofKind(Goal.Define.class, clause.body()).stream()
            .noneMatch(define ->
                define.reads().isEmpty()
                    && atoms.stream()
                        .anyMatch(atom -> atom.variables().contains(define.variable())))
        && !statistics.mayFail(clause);
  }

  private static Clause share(Clause clause, RelationNames names, List<Definition> added) {
    Map<String, List<Triangle>> alike = new TreeMap<>();
    for (Triangle triangle : triangles(clause)) {
      String shape =
          CanonicalForm.of(clause.with(Atom.of("", triangle.variables()), triangle.atoms()));
      alike.computeIfAbsent(shape, _ -> new ArrayList<>()).add(triangle);
    }
    List<Triangle> chosen =
        alike.values().stream()
            .map(ShareIntersections::cover)
            .max(Comparator.comparingInt(List::size))
            .orElse(List.of());
    if (chosen.size() < 2) {
      return clause;
    }
    String name = names.next("intersections for %s", clause.head().relation());
    Triangle first = chosen.getFirst();
    added.add(
        Definition.of(
            Merge.SET,
            List.of(
                clause.with(
                    Atom.of(name, first.variables()),
                    Lists.concat(first.atoms(), commonOrder(chosen, clause))))));
    List<Goal> body = clause.body();
    for (Triangle triangle : chosen) {
      body =
          Lists.plus(
              Lists.without(body, triangle.atoms()),
              new Goal.Match(Atom.of(name, triangle.variables())));
    }
    return clause.with(clause.head(), body).withoutUnusedColumns();
  }

  /** In every order of their atoms, so that two of one shape are found with like variables. */
  private static List<Triangle> triangles(Clause clause) {
    List<Goal.Match> atoms = Lists.ofKind(Goal.Match.class, clause.body());
    List<Triangle> found = new ArrayList<>();
    for (Goal first : atoms) {
      Cancellation.check();
      for (Goal second : atoms) {
        for (Goal third : atoms) {
          if (shareAlone(first, second, third)
              && shareAlone(second, third, first)
              && shareAlone(third, first, second)) {
            List<Goal> three = List.of(first, second, third);
            found.add(new Triangle(three, Goal.boundBy(three)));
          }
        }
      }
    }
    return found;
  }

  private static boolean shareAlone(Goal one, Goal other, Goal without) {
    return !Collections.disjoint(
        Lists.without(one.variables(), without.variables()), other.variables());
  }

  /** Takes each triangle that stands for at least two atoms which no earlier one does. */
  private static List<Triangle> cover(List<Triangle> triangles) {
    Set<Goal> covered = new HashSet<>();
    List<Triangle> chosen = new ArrayList<>();
    for (Triangle triangle : triangles) {
      if (Lists.without(triangle.atoms(), covered).size() >= 2) {
        chosen.add(triangle);
        covered.addAll(triangle.atoms());
      }
    }
    return chosen;
  }

  /** The tests {@code x < y} on the first triangle's variables that the clause implies for all. */
  private static List<Goal> commonOrder(List<Triangle> triangles, Clause clause) {
    List<Goal> tests = new ArrayList<>();
    List<Register> first = triangles.getFirst().variables();
    for (int low : Lists.upTo(first.size())) {
      for (int high : Lists.upTo(first.size())) {
        if (triangles.stream()
            .allMatch(each ->
                above(each.variables().get(low), clause).contains(each.variables().get(high)))) {
          tests.add(
              new Goal.Test(
                  Expressions.numeric(ScalarOperator.LESS, first.get(low), first.get(high))));
        }
      }
    }
    return tests;
  }

  /** The variables that a chain of strict comparisons puts above this one. */
  private static Set<Expression> above(Register variable, Clause clause) {
    Set<Expression> above = new HashSet<>();
    for (int before = -1; above.size() > before; ) {
      before = above.size();
      for (Goal goal : clause.body()) {
        if (goal instanceof Goal.Test(Expression.Apply(var operator, var sides, _))
            && (operator == ScalarOperator.LESS || operator == ScalarOperator.GREATER)) {
          List<Expression> rising = operator == ScalarOperator.LESS ? sides : sides.reversed();
          if (rising.getFirst().equals(variable) || above.contains(rising.getFirst())) {
            above.add(rising.getLast());
          }
        }
      }
    }
    return above;
  }
}
