package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.Cardinality;
import org.accrete.compiler.planner.analysis.ClauseBounds;
import org.accrete.compiler.planner.analysis.Interval;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Inequality;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.query.Cancellation;

/**
 * Gives a range join, a band join or a join by distance a key. One atom's rows are put in the cells
 * of a grid over the columns that have {@link RangeLimits}, and the rest of the clause looks only
 * in the cells that its limits touch. The tests stay, so any size of cell gives the same rows.
 */
final class BinRangeJoins implements Pass {
  private static final int MOST_DIMENSIONS = 3;

  /** With fewer rows for each key, it is as quick to test them all. */
  private static final int FEWEST_ROWS = 64;

  /** A band of fixed width touches two cells, so fewer than this along an axis save little. */
  private static final int FEWEST_CELLS = 4;

  private static final double MOST_CELLS = 0x1p40;

  /** How many definitions deep a test is followed. */
  private static final int MOST_DEFINITIONS = 3;

  private static final int MOST_VARIABLES = 64;

  /** One dimension of the grid, which covers the given values. */
  private record Axis(RangeLimits.Band band, Interval values, double cellWidth) {
    /** It never falls as the value rises, which is all that the join relies on. */
    Expression cellOf(Expression value) {
      Expression low = Expressions.real(values.low());
      Expression within =
          Expressions.real(
              ScalarOperator.MIN,
              Expressions.real(ScalarOperator.MAX, value, low),
              Expressions.real(values.high()));
      Expression cells =
          Expressions.real(
              ScalarOperator.DIVIDE,
              Expressions.real(ScalarOperator.SUBTRACT, within, low),
              Expressions.real(cellWidth));
      return new Expression.Apply(ScalarOperator.TO_NUMBER, List.of(cells), Type.NUMBER);
    }
  }

  /** An atom whose rows could be put in a grid, and how many pairs that might spare each row. */
  private record Grid(Atom atom, List<Axis> axes, double cells) {}

  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    RelationNames names = program.newNames();
    List<Definition> changed = new ArrayList<>();
    for (LogicalProgram.Stratum stratum : program.strata()) {
      for (Definition relation : stratum.definitions()) {
        Definition rewritten =
            relation.rewriteClauses(clause ->
                List.of(
                    bestGrid(clause, stratum, statistics)
                        .map(grid -> join(clause, grid, names, changed))
                        .orElse(clause)));
        changed.add(rewritten);
      }
    }
    return program.with(changed);
  }

  private static Optional<Grid> bestGrid(
      Clause clause, LogicalProgram.Stratum stratum, ProgramStatistics statistics) {
    if (clause.atoms().size() < 2 || clause.body().size() > InlineRelations.MOST_GOALS) {
      return Optional.empty();
    }
    Cancellation.check();
    List<Inequality> tests =
        clause.body().stream()
            .flatMap(goal -> Inequality.of(goal).stream())
            .map(test ->
                new Inequality(expanded(test.lesser(), clause), expanded(test.greater(), clause)))
            .toList();
    return clause.atoms().stream()
        .filter(atom -> !tests.isEmpty() && !stratum.contains(atom.relation()))
        .flatMap(atom -> grid(clause, atom, tests, statistics).stream())
        .max(Comparator.comparingDouble(Grid::cells))
        .filter(_ -> !statistics.mayFail(clause));
  }

  /** With the definitions of variables that are in no atom put in their place. */
  private static Expression expanded(Expression expression, Clause clause) {
    List<Register> joined = Goal.boundBy(clause.body().stream().filter(Goal::multiplies).toList());
    Map<Register, Expression> values = new HashMap<>();
    Lists.ofKind(Goal.Define.class, Goal.evaluable(clause.body())).stream()
        .filter(define -> !joined.contains(define.variable()))
        .forEach(define -> values.putIfAbsent(define.variable(), define.value()));
    Expression result = expression;
    for (int depth = 0;
        depth < MOST_DEFINITIONS && Expressions.variables(result).size() < MOST_VARIABLES;
        depth++) {
      result = Expressions.substitute(result, variable -> values.getOrDefault(variable, variable));
    }
    return result;
  }

  private static Optional<Grid> grid(
      Clause clause, Atom atom, List<Inequality> tests, ProgramStatistics statistics) {
    PlannerThresholds thresholds = statistics.thresholds();
    List<Goal> others = Goal.evaluable(Lists.minus(clause.body(), new Goal.Match(atom)));
    List<Register> known = Goal.boundBy(others);
    Cardinality size = statistics.cardinality(atom.relation());
    double rowsPerKey =
        size.distinct(atom.columns()) / size.distinct(atom.only(known::contains).columns());
    if (rowsPerKey < thresholds.requiredRatio(FEWEST_ROWS)) {
      return Optional.empty();
    }
    ClauseBounds bounds = statistics.bounds(clause.body());
    List<RangeLimits.Band> bands =
        Lists.without(atom.variables(), known).stream()
            .distinct()
            .flatMap(variable -> RangeLimits.of(variable, known, tests, bounds).stream())
            .limit(MOST_DIMENSIONS)
            .toList();
    List<Axis> axes = new ArrayList<>();
    double cells = 1;
    for (RangeLimits.Band band : bands) {
      Interval values = bounds.of(band.variable());
      double span = values.high() - values.low();
      // However wide a band is, it then touches no more cells than there are rows.
      double width = band.width().orElse(span / StrictMath.pow(rowsPerKey, 1.0 / bands.size()));
      width = Math.max(width, span / MOST_CELLS);
      if (width > 0 && span >= width * thresholds.requiredRatio(FEWEST_CELLS)) {
        axes.add(new Axis(band, values, width));
        cells *= span / width;
      }
    }
    double pairs = axes.isEmpty() ? 0 : statistics.estimate(others).rows() * rowsPerKey;
    return pairs
            > Math.max(
                (double) thresholds.largeRows(),
                size.rows() * thresholds.requiredRatio(FEWEST_ROWS))
        ? Optional.of(new Grid(atom, axes, Math.min(cells, rowsPerKey)))
        : Optional.empty();
  }

  private static Clause join(
      Clause clause, Grid grid, RelationNames names, List<Definition> added) {
    Goal match = new Goal.Match(grid.atom());
    Variables variables = clause.variables();
    List<Register> cells = new ArrayList<>();
    List<Goal> placing = new ArrayList<>(List.of(match));
    List<Goal> body = new ArrayList<>(Lists.minus(clause.body(), match));
    Register step = variables.fresh(Type.NUMBER);
    body.add(new Goal.Define(step, Expressions.number(1)));
    for (Axis axis : grid.axes()) {
      Register cell = variables.named("cell", Type.NUMBER);
      Register first = variables.fresh(Type.NUMBER);
      Register end = variables.fresh(Type.NUMBER);
      cells.add(cell);
      placing.add(new Goal.Define(cell, axis.cellOf(Expressions.toFloat(axis.band().variable()))));
      body.add(new Goal.Define(first, axis.cellOf(axis.band().from().toExpression())));
      body.add(
          new Goal.Define(
              end,
              Expressions.numeric(
                  ScalarOperator.ADD, axis.cellOf(axis.band().to().toExpression()), 1)));
      body.add(new Goal.Range(cell, List.of(first, end, step)));
    }
    Atom placed =
        Atom.of(
            names.next("grid of %s", grid.atom().relation()),
            Lists.concat(cells, Goal.boundBy(List.of(match))));
    added.add(Definition.of(Merge.SET, List.of(clause.with(placed, List.copyOf(placing)))));
    return clause.with(clause.head(), Lists.plus(body, new Goal.Match(placed)));
  }
}
