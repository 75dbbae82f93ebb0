package org.accrete.compiler.planner.analysis;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.LinearForm;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.query.Cancellation;

/**
 * Bounds a column of recursive sets that moves only by small steps, as the length of a path does.
 * The sets keep every row on the way to a value, and none holds more than {@link
 * RelationBounds#COUNTS}. So such a column overflows in no run, even in one that would never end.
 */
final class CounterBounds {
  /** A value is followed back through no more columns than this. */
  private static final int MOST_COLUMNS = 16;

  private record Column(String relation, int position) {}

  /** A value is that of an earlier row, give or take so much. */
  private record Move(Column from, double size) {}

  private CounterBounds() {}

  static boolean seemsUnbounded(Interval values, Type type) {
    return (type == Type.NUMBER || type == Type.UNSIGNED)
        && !values.isEmpty()
        && !values.fits(type);
  }

  static Interval of(
      String relation, int position, LogicalProgram.Stratum stratum, RelationBounds bounds) {
    List<Column> columns = new ArrayList<>(List.of(new Column(relation, position)));
    double start = 0;
    double step = 0;
    for (int at = 0; at < columns.size(); at++) {
      for (Clause clause : stratum.definition(columns.get(at).relation()).clauses()) {
        Cancellation.check();
        Register value = clause.head().at(columns.get(at).position());
        ClauseBounds body = bounds.of(clause.body());
        if (!seemsUnbounded(body.of(value), value.type())) {
          start = body.of(value).isEmpty() ? start : Math.max(start, body.of(value).magnitude());
          continue;
        }
        Optional<Move> move = moveTo(value, clause, stratum, body);
        if (move.isEmpty() || at == MOST_COLUMNS) {
          return Interval.of(value.type());
        }
        step = Math.max(step, move.get().size());
        columns.addAll(Lists.without(List.of(move.get().from()), columns));
      }
    }
    // Doubling covers rounding.
    double size = 2 * (start + step * columns.size() * RelationBounds.COUNTS.high());
    return Interval.between(-size, size);
  }

  private static Optional<Move> moveTo(
      Register value, Clause clause, LogicalProgram.Stratum stratum, ClauseBounds body) {
    List<LinearForm> forms =
        Stream.concat(
                Stream.<Expression>of(value),
                Lists.ofKind(Goal.Define.class, clause.body()).stream()
                    .filter(define -> define.variable().equals(value))
                    .map(Goal.Define::value))
            .flatMap(expression -> LinearForm.of(expression).stream())
            .toList();
    List<Move> moves = new ArrayList<>();
    for (Goal.Match match : clause.matches(stratum.names())) {
      Atom atom = match.atom();
      for (int column : atom.columns()) {
        forms.stream()
            .filter(form -> form.coefficient(atom.at(column)) == 1)
            .map(form -> RelationBounds.sumOfOthers(form, atom.at(column), body).magnitude())
            .forEach(size -> moves.add(new Move(new Column(atom.relation(), column), size)));
      }
    }
    return moves.stream().min(Comparator.comparingDouble(Move::size));
  }
}
