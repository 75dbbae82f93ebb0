package org.accrete.compiler.planner.incremental;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.LinearForm;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Statistics.ColumnBounds;

/**
 * Uses the least and greatest values of each segment, as zone maps are used, to keep a clause from
 * reading rows that cannot join. Where snapshots or ids rise with time, a rule that starts from new
 * rows then reads only the latest segments, or is dropped.
 *
 * <p>An error counts even if the value that failed would have matched nothing. So an atom that uses
 * such a value says nothing here.
 */
final class SegmentPruning {
  /** What is left of a relation has none of its cached indexes, so it must be about as small. */
  private static final int MOST_APPENDS = 16;

  /** Bounds may creep for ever, as those of {@code x = y + 1, y = x + 1} do. */
  private static final int MOST_ROUNDS = 4;

  /** Two values of less than this size, and a constant, have a sum that cannot overflow. */
  private static final long SAFE = 1L << 60;

  /** An equation that cannot fail, as a form that is zero. Each coefficient is 1 or -1. */
  private record Sum(Register result, LinearForm zero) {}

  private final Clause clause;
  private final Function<String, Optional<RelationStats>> finished;
  private final List<Sum> sums = new ArrayList<>();
  private final Set<Register> fallible = new HashSet<>();
  private final Map<Register, ColumnBounds> ranges = new HashMap<>();

  /**
   * @param written the clause before it was unfolded, whose errors alone it must meet
   * @param finished gives the rows of a relation, if they are known
   */
  SegmentPruning(
      Clause clause, Clause written, Function<String, Optional<RelationStats>> finished) {
    this.clause = clause;
    this.finished = finished;
    List<Register> computed = Goal.boundBy(written.body().stream().filter(Goal::canFail).toList());
    for (Goal goal : clause.body()) {
      Optional<Sum> sum = sumOf(goal);
      sum.ifPresent(sums::add);
      if (sum.isEmpty() && goal.canFail()) {
        goal.binds().stream().filter(computed::contains).forEach(fallible::add);
      }
    }
    for (int before = 0; fallible.size() > before; ) {
      before = fallible.size();
      clause.body().stream()
          .filter(goal -> !Collections.disjoint(fallible, goal.reads()))
          .forEach(goal -> fallible.addAll(goal.binds()));
    }
    sums.removeIf(sum -> fallible.contains(sum.result()));
  }

  /** False only if the clause derives nothing. */
  boolean mayHaveRows() {
    Map<Register, ColumnBounds> before = null;
    for (int round = 0; round < MOST_ROUNDS && !ranges.equals(before); round++) {
      before = Map.copyOf(ranges);
      if (!clause.body().stream().allMatch(this::narrow) || !sums.stream().allMatch(this::narrow)) {
        return false;
      }
    }
    return true;
  }

  /** The clause, reading only what it must. The worklist is given each relation that is made up. */
  Clause pruned(Worklist worklist) {
    if (!mayHaveRows()) {
      return clause;
    }
    List<Goal> body = new ArrayList<>();
    for (Goal goal : clause.body()) {
      Atom atom = goal.tableAtom().orElse(null);
      RelationStats rows = atom == null ? null : rowsOf(atom).orElse(null);
      if (atom == null || rows == null) {
        body.add(goal);
        continue;
      }
      List<RelationSource> left = piecesFor(atom, rows);
      if (!left.isEmpty() && isWorthPruning(goal, rows, left)) {
        RelationStats part = partOf(rows, left, worklist.context());
        worklist.give(part);
        body.add(goal.onRelation(_ -> part.name()));
      } else if (!left.isEmpty() || goal instanceof Goal.Match) {
        body.add(goal);
      }
    }
    return clause.with(clause.head(), List.copyOf(body));
  }

  /** A segment lies as its relation does, so it serves any lookup by the stored key. */
  private boolean isWorthPruning(Goal goal, RelationStats rows, List<RelationSource> left) {
    Atom atom = goal.tableAtom().orElseThrow();
    List<Integer> key = rows.storedKey().filter(atom.columns()::containsAll).orElse(null);
    if (key == null || (goal instanceof Goal.Absent && !key.equals(atom.columns()))) {
      return false;
    }
    List<RelationSource> all = piecesOf(rows);
    return left.size() < all.size()
        && left.stream().mapToLong(RelationSource::rows).sum()
            <= MOST_APPENDS * all.getLast().rows()
        && Goal.boundBy(Lists.minus(clause.body(), goal)).containsAll(atom.at(key));
  }

  private static RelationStats partOf(
      RelationStats rows, List<RelationSource> pieces, PlanningContext context) {
    Table union =
        Table.union(
            Lists.ofKind(RelationSource.OfTable.class, pieces).stream()
                .map(RelationSource.OfTable::table)
                .toList());
    return new RelationStats(
        rows.name() + StageBuilder.version(union.segments().toString()),
        rows.types(),
        List.of(new RelationSource.OfTable(union, pieces.getFirst().columns(), Optional.empty())),
        context);
  }

  /** Says whether the goal can still hold. */
  private boolean narrow(Goal goal) {
    if (goal instanceof Goal.Match(Atom atom) && rowsOf(atom).isPresent()) {
      List<RelationSource> left = piecesFor(atom, rowsOf(atom).orElseThrow());
      return !left.isEmpty()
          && numbersOf(atom).stream()
              .allMatch(column ->
                  narrow(
                      atom.at(column),
                      left.stream()
                          .map(piece -> boundsOf(piece, column))
                          .reduce(ColumnBounds.OF_NO_ROWS, ColumnBounds::union)));
    } else if (!Collections.disjoint(fallible, goal.variables())) {
      return true;
    } else if (goal instanceof Goal.Define || goal instanceof Goal.Range) {
      return narrow(goal.binds().getFirst(), writtenBounds(goal));
    } else if (goal instanceof Goal.Test(Expression.Apply(var operator, var sides, _))
        && operator == ScalarOperator.NOT_EQUAL) {
      ColumnBounds both = rangeOf(sides.getFirst()).union(rangeOf(sides.getLast()));
      return both.least() != both.greatest();
    }
    return true;
  }

  private boolean narrow(Sum sum) {
    return Lists.concat(List.of(sum.result()), sum.zero().variables()).stream()
        .allMatch(variable -> narrow(variable, solve(sum.zero(), variable)));
  }

  /** The values that the others leave for one variable of a form that is zero. */
  private ColumnBounds solve(LinearForm zero, Register unknown) {
    LinearForm rest = zero.times(-zero.coefficient(unknown));
    long least = rest.constant();
    long greatest = least;
    for (Register other : Lists.minus(zero.variables(), unknown)) {
      ColumnBounds range = rangeOf(other);
      if (!isWithin(range, 3 * SAFE)) {
        return ColumnBounds.UNKNOWN;
      }
      least += rest.coefficient(other) > 0 ? range.least() : -range.greatest();
      greatest += rest.coefficient(other) > 0 ? range.greatest() : -range.least();
    }
    return new ColumnBounds(least, greatest);
  }

  private boolean narrow(Register variable, ColumnBounds bounds) {
    ColumnBounds known = rangeOf(variable);
    ranges.put(
        variable,
        new ColumnBounds(
            Math.max(known.least(), bounds.least()),
            Math.min(known.greatest(), bounds.greatest())));
    return known.overlap(bounds);
  }

  private ColumnBounds rangeOf(Expression value) {
    return switch (value) {
      case Register variable -> ranges.getOrDefault(variable, ColumnBounds.UNKNOWN);
      case Expression.Constant(long bits, Type type) when type == Type.NUMBER ->
          new ColumnBounds(bits, bits);
      default -> ColumnBounds.UNKNOWN;
    };
  }

  private static boolean isWithin(ColumnBounds range, long size) {
    return -size < range.least() && range.greatest() < size;
  }

  /** Present only if the bounds of its operands show that it cannot overflow. */
  private Optional<Sum> sumOf(Goal goal) {
    if (!(goal.isSingleSum() && goal instanceof Goal.Define(Register result, _))
        || result.type() != Type.NUMBER
        || goal.reads().contains(result)
        || !goal.reads().stream().allMatch(operand -> isSafe(operand, result))) {
      return Optional.empty();
    }
    return LinearForm.ofEquation(goal)
        .filter(zero -> zero.coefficients().values().stream().allMatch(each -> each * each == 1))
        .map(zero -> new Sum(result, zero));
  }

  /** Whether some goal that does without the result keeps the operand far from overflowing. */
  private boolean isSafe(Register operand, Register result) {
    Stream<ColumnBounds> matched =
        clause.atoms().stream()
            .filter(atom -> !atom.variables().contains(result))
            .flatMap(atom ->
                atom.only(operand::equals).columns().stream()
                    .flatMap(column ->
                        finished
                            .apply(atom.relation())
                            .flatMap(rows -> rows.bounds(column))
                            .stream()));
    Stream<ColumnBounds> written =
        clause.body().stream()
            .filter(goal -> goal.binds().equals(List.of(operand)))
            .map(this::writtenBounds);
    return Stream.concat(matched, written).anyMatch(bounds -> isWithin(bounds, SAFE));
  }

  /** Of the variable that a constant, or a rising range between two, binds. */
  private ColumnBounds writtenBounds(Goal goal) {
    if (goal instanceof Goal.Define(_, Expression.Constant constant)) {
      return rangeOf(constant);
    } else if (goal instanceof Goal.Range(_, List<Register> ends) && ends.size() == 2) {
      ColumnBounds from = constantOf(ends.getFirst());
      ColumnBounds to = constantOf(ends.getLast());
      if (from.greatest() < to.least()) {
        return new ColumnBounds(from.least(), to.greatest() - 1);
      }
    }
    return ColumnBounds.UNKNOWN;
  }

  private ColumnBounds constantOf(Register variable) {
    return Lists.ofKind(Goal.Define.class, clause.body()).stream()
        .filter(
            goal -> goal.variable().equals(variable) && goal.value() instanceof Expression.Constant)
        .map(goal -> rangeOf(goal.value()))
        .findFirst()
        .orElse(ColumnBounds.UNKNOWN);
  }

  private Optional<RelationStats> rowsOf(Atom atom) {
    return finished
        .apply(atom.relation())
        .filter(_ -> Collections.disjoint(fallible, atom.variables()));
  }

  /** Those that may have a row for the atom. */
  private List<RelationSource> piecesFor(Atom atom, RelationStats rows) {
    return piecesOf(rows).stream()
        .filter(piece ->
            numbersOf(atom).stream()
                .allMatch(column -> boundsOf(piece, column).overlap(rangeOf(atom.at(column)))))
        .toList();
  }

  /** Its sources, with each segment of a stored relation by itself. */
  private static List<RelationSource> piecesOf(RelationStats rows) {
    List<RelationSource> pieces = new ArrayList<>();
    for (RelationSource source : rows.rowSources()) {
      if (source instanceof RelationSource.OfTable stored && !stored.segments().isEmpty()) {
        stored.segments().stream()
            .filter(segment -> segment.statistics().rows() > 0)
            .forEach(segment ->
                pieces.add(
                    new RelationSource.OfTable(segment, source.columns(), Optional.empty())));
      } else {
        pieces.add(source);
      }
    }
    return pieces;
  }

  private static ColumnBounds boundsOf(RelationSource piece, int column) {
    List<ColumnBounds> bounds = piece.sketches().bounds();
    return bounds.isEmpty() ? ColumnBounds.UNKNOWN : bounds.get(column);
  }

  private static List<Integer> numbersOf(Atom atom) {
    return atom.only(variable -> variable.type() == Type.NUMBER).columns();
  }
}
