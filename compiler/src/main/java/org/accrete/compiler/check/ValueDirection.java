package org.accrete.compiler.check;

import java.util.List;
import org.accrete.compiler.program.Relation.Mark;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;

/** Which way a value can move while the merged columns that it comes from improve. */
enum ValueDirection {
  FIXED,
  FALLS,
  RISES,
  /** Either way, for all that can be proved. */
  NON_MONOTONE;

  /** The trend of a merged column, and so the one that may flow into it. */
  static ValueDirection of(Mark mark) {
    return switch (mark) {
      case MIN -> FALLS;
      case MAX, COUNT -> RISES;
      case NONE, UNION -> FIXED;
    };
  }

  /**
   * The trend of an operator's result. A test that rises can only turn true.
   *
   * @param trends of its operands
   */
  static ValueDirection of(Term.Apply apply, List<ValueDirection> trends) {
    if (trends.stream().allMatch(trend -> trend == FIXED)) {
      return FIXED;
    }
    ValueDirection left = trends.getFirst();
    ValueDirection right = trends.getLast();
    Term first = apply.operands().getFirst();
    Term last = apply.operands().getLast();
    return switch (apply.operator()) {
      case ADD, MIN, MAX -> left.with(right);
      case SUBTRACT, GREATER, GREATER_OR_EQUAL -> left.with(right.reversed());
      case LESS, LESS_OR_EQUAL -> right.with(left.reversed());
      case NEGATE -> left.reversed();
      case SQRT, EXP, LOG, LOG10, FLOOR, CEIL, ROUND -> left;
      case MULTIPLY ->
          left == FIXED
              ? right.scaledBy(first)
              : right == FIXED ? left.scaledBy(last) : NON_MONOTONE;
      case DIVIDE -> right == FIXED ? left.scaledBy(last) : NON_MONOTONE;
      case SHIFT_RIGHT -> right == FIXED ? left : NON_MONOTONE;
      case TO_NUMBER, TO_UNSIGNED, TO_FLOAT -> first.type() == Type.SYMBOL ? NON_MONOTONE : left;
      default -> NON_MONOTONE;
    };
  }

  private ValueDirection with(ValueDirection other) {
    return this == FIXED ? other : other == FIXED || other == this ? this : NON_MONOTONE;
  }

  private ValueDirection reversed() {
    return this == FALLS ? RISES : this == RISES ? FALLS : this;
  }

  private ValueDirection scaledBy(Term factor) {
    return isNeverNegative(factor)
        ? this
        : factor instanceof Term.Constant ? reversed() : NON_MONOTONE;
  }

  private static boolean isNeverNegative(Term term) {
    if (term.type() == Type.UNSIGNED) {
      return true;
    }
    if (!(term instanceof Term.Apply(ScalarOperator operator, List<Term> operands, _))) {
      return term instanceof Term.Constant constant && constant.bits() >= 0;
    }
    return switch (operator) {
      case ABS, EXP, HYPOT -> true;
      case MAX -> operands.stream().anyMatch(ValueDirection::isNeverNegative);
      case ADD, MULTIPLY, DIVIDE, MIN, POWER, TO_NUMBER, TO_FLOAT ->
          operands.stream().allMatch(ValueDirection::isNeverNegative);
      default -> false;
    };
  }
}
