package org.accrete.core.plan;

import java.util.List;
import org.accrete.core.columns.Type;

/**
 * A typed computation over one row's registers. Evaluating it may meet a {@link
 * EvaluationError.Kind}.
 */
public sealed interface Expression {
  Type type();

  record Register(int index, Type type) implements Expression {}

  /** A constant that is not a symbol. */
  record Constant(long bits, Type type) implements Expression {}

  record Text(String text) implements Expression {
    @Override
    public Type type() {
      return Type.SYMBOL;
    }
  }

  /** Evaluates every operand, and fails if any of them does. */
  record Apply(ScalarOperator operator, List<Expression> operands, Type type)
      implements Expression {}

  /** The operand's value, or the fallback's wherever the operand fails. */
  record OrElse(Expression operand, Expression fallback) implements Expression {
    @Override
    public Type type() {
      return operand.type();
    }
  }

  /** The code of the error that the operand meets, or 0 if none. Never fails itself. */
  record ErrorCode(Expression operand) implements Expression {
    @Override
    public Type type() {
      return Type.NUMBER;
    }
  }

  /** The operand's value where {@code code} is 0; elsewhere the error with that code. */
  record Raise(Expression code, Expression operand) implements Expression {
    @Override
    public Type type() {
      return operand.type();
    }
  }

  /** The {@code Hashing} of the operands as a key: a number that is the same on every node. */
  record Hash(List<Expression> operands) implements Expression {
    @Override
    public Type type() {
      return Type.NUMBER;
    }
  }

  /**
   * The label of the range in which some numbers lie, which are compared from left to right.
   *
   * @param splitters ascending; each is the least member of a range, and the first range has none
   * @param labels one more than there are splitters
   */
  record RangeOf(List<Expression> operands, List<List<Long>> splitters, List<Long> labels)
      implements Expression {
    @Override
    public Type type() {
      return Type.NUMBER;
    }
  }

  /** Every register that the expression reads, perhaps with repeats. */
  default List<Integer> registers() {
    return switch (this) {
      case Register register -> List.of(register.index());
      case Constant _, Text _ -> List.of();
      case Apply apply -> registersOf(apply.operands());
      case OrElse orElse -> registersOf(List.of(orElse.operand(), orElse.fallback()));
      case ErrorCode errorCode -> errorCode.operand().registers();
      case Raise raise -> registersOf(List.of(raise.code(), raise.operand()));
      case RangeOf range -> registersOf(range.operands());
      case Hash hash -> registersOf(hash.operands());
    };
  }

  private static List<Integer> registersOf(List<Expression> expressions) {
    return expressions.stream().flatMap(each -> each.registers().stream()).toList();
  }
}
