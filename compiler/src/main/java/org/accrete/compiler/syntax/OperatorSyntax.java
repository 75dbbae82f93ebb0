package org.accrete.compiler.syntax;

import static java.util.Map.entry;

import java.util.Map;
import org.accrete.core.plan.ScalarOperator;
import org.jspecify.annotations.Nullable;

/** How operators are spelled, and how tightly they bind. */
final class OperatorSyntax {
  /** Binds tighter than {@code *} and looser than {@code ^}. */
  static final int PREFIX_PRECEDENCE = 10;

  record Infix(ScalarOperator operator, int precedence) {}

  /**
   * An operator written like a call.
   *
   * @param chains whether it also takes more than {@code arity} operands, two at a time
   */
  record Call(ScalarOperator operator, int arity, boolean chains) {}

  static final Map<String, Infix> INFIX =
      Map.ofEntries(
          entry("lor", new Infix(ScalarOperator.LOGICAL_OR, 1)),
          entry("lxor", new Infix(ScalarOperator.LOGICAL_XOR, 2)),
          entry("land", new Infix(ScalarOperator.LOGICAL_AND, 3)),
          entry("bor", new Infix(ScalarOperator.BIT_OR, 4)),
          entry("bxor", new Infix(ScalarOperator.BIT_XOR, 5)),
          entry("band", new Infix(ScalarOperator.BIT_AND, 6)),
          entry("bshl", new Infix(ScalarOperator.SHIFT_LEFT, 7)),
          entry("bshr", new Infix(ScalarOperator.SHIFT_RIGHT, 7)),
          entry("bshru", new Infix(ScalarOperator.SHIFT_RIGHT_UNSIGNED, 7)),
          entry("+", new Infix(ScalarOperator.ADD, 8)),
          entry("-", new Infix(ScalarOperator.SUBTRACT, 8)),
          entry("*", new Infix(ScalarOperator.MULTIPLY, 9)),
          entry("/", new Infix(ScalarOperator.DIVIDE, 9)),
          entry("%", new Infix(ScalarOperator.MODULO, 9)),
          entry("^", new Infix(ScalarOperator.POWER, 11)));

  static final Map<String, ScalarOperator> PREFIX =
      Map.of(
          "-",
          ScalarOperator.NEGATE,
          "bnot",
          ScalarOperator.BIT_NOT,
          "lnot",
          ScalarOperator.LOGICAL_NOT);

  static final Map<String, ScalarOperator> COMPARISONS =
      Map.ofEntries(
          entry("=", ScalarOperator.EQUAL),
          entry("!=", ScalarOperator.NOT_EQUAL),
          entry("<", ScalarOperator.LESS),
          entry("<=", ScalarOperator.LESS_OR_EQUAL),
          entry(">", ScalarOperator.GREATER),
          entry(">=", ScalarOperator.GREATER_OR_EQUAL));

  static final Map<String, ScalarOperator> PREDICATES =
      Map.of("match", ScalarOperator.MATCH, "contains", ScalarOperator.CONTAINS);

  static final Map<String, Call> CALLS =
      Map.ofEntries(
          entry("min", new Call(ScalarOperator.MIN, 2, true)),
          entry("max", new Call(ScalarOperator.MAX, 2, true)),
          entry("cat", new Call(ScalarOperator.CAT, 2, true)),
          entry("strlen", new Call(ScalarOperator.STRLEN, 1, false)),
          entry("substr", new Call(ScalarOperator.SUBSTR, 3, false)),
          entry("to_number", new Call(ScalarOperator.TO_NUMBER, 1, false)),
          entry("to_unsigned", new Call(ScalarOperator.TO_UNSIGNED, 1, false)),
          entry("to_float", new Call(ScalarOperator.TO_FLOAT, 1, false)),
          entry("to_string", new Call(ScalarOperator.TO_STRING, 1, false)));

  private OperatorSyntax() {}

  /** Looks a token up in one of these tables. A string is never an operator. */
  static <T> @Nullable T find(Map<String, T> table, Token token) {
    return token.kind() == Token.Kind.STRING ? null : table.get(token.text());
  }

  /** Whether the token can only follow an expression. */
  static boolean continuesExpression(Token token) {
    return find(INFIX, token) != null || find(COMPARISONS, token) != null;
  }
}
