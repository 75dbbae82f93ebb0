package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.accrete.compiler.planner.analysis.Cardinality;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.LinearForm;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.query.Cancellation;

/**
 * Turns arithmetic between the columns of different atoms into keys that can be looked up.
 *
 * <p>An equation such as {@code early - late + 1 = 0} could only be tested, after a join on the
 * other columns had paired each of a particle's snapshots with every other. It is replaced by its
 * solution for each variable, {@code early = late - 1} and {@code late = early + 1}, and the join
 * order uses whichever it can. A narrow band such as {@code t < s, t >= s - 2} first becomes one
 * clause for each value in it.
 */
final class SolveJoinKeys implements Pass {
  private static final int WIDEST_BAND = 8;

  /** The join as written must read this many rows for each one in the band. */
  private static final int BAND_GAIN = 4;

  /** A test that holds when {@code variable - base} is at most {@code limit}. */
  private record UpperBound(Goal test, Register variable, Register base, long limit) {}

  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    return program.rewriteClauses(clause ->
        clause.atoms().size() < 2 && !hasEqualityTest(clause)
            ? List.of(clause)
            : expandBand(clause, statistics).stream()
                .map(each -> solve(each, statistics))
                .toList());
  }

  private static boolean hasEqualityTest(Clause clause) {
    return Lists.ofKind(Goal.Test.class, clause.body()).stream()
        .anyMatch(test -> LinearForm.ofEquation(test).isPresent());
  }

  private static Clause solve(Clause clause, ProgramStatistics statistics) {
    Cancellation.check();
    boolean mayFail = statistics.mayFail(clause);
    Map<Register, Goal.Define> temporaries = temporaries(clause);
    List<Goal> body = new ArrayList<>();
    for (Goal goal : clause.body()) {
      // Checking a rule that may fail is worth it only for an equation that is no key as it stands.
      boolean stays = temporaries.containsValue(goal) || (mayFail && goal instanceof Goal.Define);
      List<Goal> solutions = stays ? List.of() : solutions(goal, temporaries, clause);
      boolean exact = solutions.stream().allMatch(each -> isExact(each, clause, statistics));
      body.addAll(!solutions.isEmpty() && exact ? solutions : List.of(goal));
    }
    return Set.copyOf(body).equals(Set.copyOf(clause.body()))
        ? clause
        : Normalize.normalize(clause.with(clause.head(), body), statistics);
  }

  /** The linear definitions of variables that stand in no atom, in terms of some that do. */
  private static Map<Register, Goal.Define> temporaries(Clause clause) {
    List<Register> joined = Goal.boundBy(clause.body().stream().filter(Goal::multiplies).toList());
    Map<Register, Goal.Define> temporaries = new HashMap<>();
    for (Goal.Define define : Lists.ofKind(Goal.Define.class, clause.body())) {
      if (!joined.contains(define.variable()) && joined.containsAll(define.reads())) {
        temporaries.merge(
            define.variable(), define, (old, _) -> old.reads().isEmpty() ? define : old);
      }
    }
    return temporaries;
  }

  /** Empty unless the goal is a linear equation that can be solved for a column of some atom. */
  private static List<Goal> solutions(
      Goal goal, Map<Register, Goal.Define> temporaries, Clause clause) {
    List<Expression> sides =
        switch (goal) {
          case Goal.Define(Register variable, Expression value) -> List.of(variable, value);
          case Goal.Test(Expression.Apply(var operator, var operands, _))
              when operator == ScalarOperator.EQUAL ->
              operands;
          default -> List.of();
        };
    List<Register> columns =
        clause.atoms().stream().flatMap(atom -> atom.variables().stream()).toList();
    if (sides.isEmpty()
        || (goal instanceof Goal.Define(Register defined, _)
            && !columns.contains(defined)
            && !temporaries.containsKey(defined))) {
      return List.of();
    }
    Function<Register, Expression> expanding =
        variable ->
            temporaries.containsKey(variable) ? temporaries.get(variable).value() : variable;
    LinearForm equation =
        LinearForm.difference(
                Expressions.substitute(sides.getFirst(), expanding),
                Expressions.substitute(sides.getLast(), expanding))
            .map(LinearForm::inLowestTerms)
            .orElse(new LinearForm(Map.of(), 0));
    return equation.variables().stream()
        .filter(columns::contains)
        .flatMap(variable ->
            equation.solveFor(variable).stream()
                .<Goal>map(value -> new Goal.Define(variable, value)))
        .toList();
  }

  /**
   * A single sum overflows only if no value of the type solves the equation. A longer one could
   * overflow on the way, and drop a row that matches.
   */
  private static boolean isExact(Goal solution, Clause clause, ProgramStatistics statistics) {
    List<Goal> matches = clause.body().stream().filter(Goal.Match.class::isInstance).toList();
    return !solution.canFail()
        || solution.isSingleSum()
        || (Goal.boundBy(matches).containsAll(solution.reads())
            && !statistics.bounds(Lists.plus(matches, solution)).mayFail());
  }

  private static List<Clause> expandBand(Clause clause, ProgramStatistics statistics) {
    List<UpperBound> bounds =
        clause.body().stream().flatMap(goal -> upperBound(goal).stream()).toList();
    for (UpperBound above : bounds) {
      for (UpperBound below : bounds) {
        if (above.variable().equals(below.base())
            && above.base().equals(below.variable())
            && pays(clause, above, above.limit() + below.limit() + 1, statistics)) {
          List<Goal> rest = Lists.without(clause.body(), List.of(above.test(), below.test()));
          return LongStream.rangeClosed(-below.limit(), above.limit())
              .mapToObj(offset ->
                  new LinearForm(Map.of(above.variable(), 1L, above.base(), -1L), -offset)
                      .solveFor(above.variable())
                      .orElseThrow())
              .map(value -> Lists.plus(rest, new Goal.Define(above.variable(), value)))
              .map(body -> clause.with(clause.head(), body).unified())
              .toList();
        }
      }
    }
    return List.of(clause);
  }

  private static Optional<UpperBound> upperBound(Goal goal) {
    if (!(goal instanceof Goal.Test(Expression.Apply(ScalarOperator operator, var sides, _)))) {
      return Optional.empty();
    }
    Optional<LinearForm> atMostZero =
        switch (operator) {
          case LESS, LESS_OR_EQUAL -> LinearForm.difference(sides.getFirst(), sides.getLast());
          case GREATER, GREATER_OR_EQUAL ->
              LinearForm.difference(sides.getLast(), sides.getFirst());
          default -> Optional.empty();
        };
    int strict = operator == ScalarOperator.LESS || operator == ScalarOperator.GREATER ? 1 : 0;
    return atMostZero
        .filter(form ->
            form.coefficients().values().stream().sorted().toList().equals(List.of(-1L, 1L)))
        .map(form -> {
          List<Register> pair = form.variables();
          pair = form.coefficient(pair.getFirst()) > 0 ? pair : pair.reversed();
          return new UpperBound(goal, pair.getFirst(), pair.getLast(), -form.constant() - strict);
        });
  }

  /** Whether the two variables are in different atoms, one of which has many rows for each key. */
  private static boolean pays(
      Clause clause, UpperBound band, long width, ProgramStatistics statistics) {
    if (width < 1 || width > WIDEST_BAND || statistics.mayFail(clause)) {
      return false;
    }
    for (Atom atom : clause.atoms()) {
      List<Register> elsewhere =
          Lists.minus(clause.atoms(), atom).stream()
              .flatMap(each -> each.variables().stream())
              .toList();
      Cardinality size = statistics.cardinality(atom.relation());
      if (atom.variables().contains(band.variable())
          && !atom.variables().contains(band.base())
          && !elsewhere.contains(band.variable())
          && elsewhere.contains(band.base())
          && size.rows()
              >= statistics.thresholds().requiredRatio(BAND_GAIN * width)
                  * size.distinct(atom.only(elsewhere::contains).columns())) {
        return true;
      }
    }
    return false;
  }
}
