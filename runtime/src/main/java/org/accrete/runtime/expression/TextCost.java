package org.accrete.runtime.expression;

import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;

/**
 * An upper bound on the work of one row of an expression, in bytes read. An operator on symbols
 * takes time in proportion to their length, which no plan knows.
 *
 * @param passes how many operators read whole symbols
 * @param states of the regular expressions, together: a match may follow each at every byte
 */
record TextCost(long passes, long states) {
  private static final TextCost NONE = new TextCost(0, 0);

  static TextCost of(Expression expression) {
    return switch (expression) {
      case Expression.Apply apply -> own(apply).plus(apply.operands());
      case Expression.OrElse orElse -> NONE.plus(List.of(orElse.operand(), orElse.fallback()));
      case Expression.ErrorCode code -> of(code.operand());
      case Expression.Raise raise -> NONE.plus(List.of(raise.code(), raise.operand()));
      case Expression.RangeOf range -> NONE.plus(range.operands());
      case Expression.Hash hash -> NONE.plus(hash.operands());
      case Expression.Register _, Expression.Constant _, Expression.Text _ -> NONE;
    };
  }

  /** Each pass may be a concatenation, which lengthens what the later ones read. */
  long perRow(int longestSymbol) {
    return longestSymbol * passes * (passes + states);
  }

  private static TextCost own(Expression.Apply apply) {
    Expression first = apply.operands().getFirst();
    return switch (apply.operator()) {
      case EQUAL, NOT_EQUAL, STRLEN, IF -> NONE;
      case MATCH -> new TextCost(1, SymbolKernels.statesOf(first));
      default -> first.type() == Type.SYMBOL ? new TextCost(1, 0) : NONE;
    };
  }

  private TextCost plus(List<Expression> operands) {
    return operands.stream()
        .map(TextCost::of)
        .reduce(this, (a, b) -> new TextCost(a.passes + b.passes, a.states + b.states));
  }
}
