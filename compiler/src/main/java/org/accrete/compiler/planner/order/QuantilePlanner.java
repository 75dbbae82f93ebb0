package org.accrete.compiler.planner.order;

import static org.accrete.core.plan.ScalarOperator.ADD;
import static org.accrete.core.plan.ScalarOperator.EQUAL;
import static org.accrete.core.plan.ScalarOperator.FLOOR;
import static org.accrete.core.plan.ScalarOperator.IF;
import static org.accrete.core.plan.ScalarOperator.LESS;
import static org.accrete.core.plan.ScalarOperator.MULTIPLY;
import static org.accrete.core.plan.ScalarOperator.SUBTRACT;
import static org.accrete.core.plan.ScalarOperator.TO_FLOAT;
import static org.accrete.core.plan.ScalarOperator.TO_NUMBER;

import java.util.ArrayList;
import java.util.List;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.compiler.planner.worklist.DeterminedColumns;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.rows.SortKey;

/**
 * Derives a relation by {@link Definition.Quantile}. Each group's rows are numbered so that the two
 * round its quantile get 0 and 1, and only those are kept.
 */
public final class QuantilePlanner {
  private QuantilePlanner() {}

  /** Defines the relation, or needs what that must wait for. */
  public static void define(Definition written, Definition.Quantile quantile, Worklist worklist) {
    Definition relation = DeterminedColumns.drop(written, quantile.columns(), true, worklist);
    Definition results =
        new Definition(
            relation.name(), relation.sealedTypes(), Merge.SET, relation.form(), List.of());
    if (relation.clauses().isEmpty()) {
      worklist.define(results);
      return;
    }
    int columns = quantile.columns();
    List<Clause> valueFirst = new ArrayList<>();
    for (Clause clause : relation.clauses()) {
      List<Register> row = new ArrayList<>(clause.head().variables());
      row.add(columns, row.removeLast());
      valueFirst.add(clause.deriving("", row));
    }
    List<Clause> weighted =
        OrderedGroups.withColumn(
            valueFirst,
            relation.types().size(),
            (_, weight) -> new Goal.Define(weight, Expressions.number(1)));
    Definition.RunningTotal total =
        new Definition.RunningTotal(columns, SortKey.ascending(List.of(columns)), 2);
    OrderedGroups.of(weighted, total, new Helpers(worklist, relation.name()))
        .ifPresent(groups ->
            worklist.define(results.with(List.of(interpolating(relation, quantile, groups)))));
  }

  private static Clause interpolating(
      Definition relation, Definition.Quantile quantile, OrderedGroups groups) {
    Variables variables = groups.variables;
    Register size = variables.fresh(Type.NUMBER);
    Expression place =
        real(
            MULTIPLY,
            real(TO_FLOAT, Expressions.numeric(SUBTRACT, size, 1)),
            real(quantile.fraction()));
    Expression rowsBefore = new Expression.Apply(TO_NUMBER, List.of(place), Type.NUMBER);
    Expression share = real(SUBTRACT, place, real(FLOOR, place));
    Goal sized = groups.size(size);
    OrderedGroups.Totals pair =
        groups.totals(
            List.of(sized), Expressions.numeric(SUBTRACT, Expressions.number(0), rowsBefore), 2);

    List<Type> types =
        new ArrayList<>(relation.types().subList(quantile.columns(), relation.types().size()));
    types.addFirst(types.removeLast());
    types.add(Type.NUMBER);
    List<Register> lower = variables.fresh(types);
    List<Register> upper = variables.fresh(types);
    Expression value =
        between(real(TO_FLOAT, lower.getFirst()), real(TO_FLOAT, upper.getFirst()), share);
    Register result = variables.fresh(Type.FLOAT);
    Register code = variables.fresh(Type.NUMBER);
    return new Clause(
        Clause.NO_RULE,
        variables,
        Atom.of(relation.name(), Lists.concat(groups.group, List.of(result, code))),
        List.of(
            sized,
            pair.match(lower),
            new Goal.Test(Expressions.numeric(EQUAL, lower.getLast(), 0)),
            pair.match(upper),
            new Goal.Test(
                Expressions.numeric(
                    EQUAL, upper.getLast(), Expressions.numeric(LESS, real(0), share))),
            new Goal.Define(result, new Expression.OrElse(value, real(0))),
            new Goal.Define(code, new Expression.ErrorCode(value))));
  }

  /** Goes from the nearer end, as numpy does, unless the gap is infinite. */
  private static Expression between(Expression low, Expression high, Expression share) {
    Expression gap = real(SUBTRACT, high, low);
    Expression rest = real(SUBTRACT, real(1), share);
    Expression fromNearer =
        real(
            IF,
            Expressions.numeric(LESS, share, real(0.5)),
            real(ADD, low, real(MULTIPLY, gap, share)),
            real(SUBTRACT, high, real(MULTIPLY, gap, rest)));
    Expression weighted = real(ADD, real(MULTIPLY, low, rest), real(MULTIPLY, high, share));
    return real(
        IF,
        Expressions.numeric(EQUAL, low, high),
        low,
        real(
            IF,
            Expressions.numeric(EQUAL, gap, real(Double.POSITIVE_INFINITY)),
            weighted,
            fromNearer));
  }

  private static Expression real(ScalarOperator operator, Expression... operands) {
    return new Expression.Apply(operator, List.of(operands), Type.FLOAT);
  }

  private static Expression real(double value) {
    return new Expression.Constant(Values.ofFloat(value), Type.FLOAT);
  }
}
