package org.accrete.language.syntax;

import static java.util.Map.entry;

import java.util.Map;
import org.accrete.language.program.Operator;
import org.jspecify.annotations.Nullable;

/** How operators are spelled, and how tightly they bind. */
final class Operators {
  /** Binds tighter than {@code *} and looser than {@code ^}. */
  static final int PREFIX_PRECEDENCE = 10;

  record Infix(Operator operator, int precedence) {}

  /**
   * An operator written like a call.
   *
   * @param chains whether it also takes more than {@code arity} operands, two at a time
   */
  record Call(Operator operator, int arity, boolean chains) {}

  static final Map<String, Infix> INFIX =
      Map.ofEntries(
          entry("lor", new Infix(Operator.LOGICAL_OR, 1)),
          entry("lxor", new Infix(Operator.LOGICAL_XOR, 2)),
          entry("land", new Infix(Operator.LOGICAL_AND, 3)),
          entry("bor", new Infix(Operator.BIT_OR, 4)),
          entry("bxor", new Infix(Operator.BIT_XOR, 5)),
          entry("band", new Infix(Operator.BIT_AND, 6)),
          entry("bshl", new Infix(Operator.SHIFT_LEFT, 7)),
          entry("bshr", new Infix(Operator.SHIFT_RIGHT, 7)),
          entry("bshru", new Infix(Operator.SHIFT_RIGHT_UNSIGNED, 7)),
          entry("+", new Infix(Operator.ADD, 8)),
          entry("-", new Infix(Operator.SUBTRACT, 8)),
          entry("*", new Infix(Operator.MULTIPLY, 9)),
          entry("/", new Infix(Operator.DIVIDE, 9)),
          entry("%", new Infix(Operator.MODULO, 9)),
          entry("^", new Infix(Operator.POWER, 11)));

  static final Map<String, Operator> PREFIX =
      Map.of("-", Operator.NEGATE, "bnot", Operator.BIT_NOT, "lnot", Operator.LOGICAL_NOT);

  static final Map<String, Operator> COMPARISONS =
      Map.ofEntries(
          entry("=", Operator.EQUAL),
          entry("!=", Operator.NOT_EQUAL),
          entry("<", Operator.LESS),
          entry("<=", Operator.LESS_OR_EQUAL),
          entry(">", Operator.GREATER),
          entry(">=", Operator.GREATER_OR_EQUAL));

  static final Map<String, Operator> PREDICATES =
      Map.of("match", Operator.MATCH, "contains", Operator.CONTAINS);

  static final Map<String, Call> CALLS =
      Map.ofEntries(
          entry("min", new Call(Operator.MIN, 2, true)),
          entry("max", new Call(Operator.MAX, 2, true)),
          entry("cat", new Call(Operator.CAT, 2, true)),
          entry("strlen", new Call(Operator.STRLEN, 1, false)),
          entry("substr", new Call(Operator.SUBSTR, 3, false)),
          entry("to_number", new Call(Operator.TO_NUMBER, 1, false)),
          entry("to_unsigned", new Call(Operator.TO_UNSIGNED, 1, false)),
          entry("to_float", new Call(Operator.TO_FLOAT, 1, false)),
          entry("to_string", new Call(Operator.TO_STRING, 1, false)));

  private Operators() {}

  /** Looks a token up in one of these tables. A string is never an operator. */
  static <T> @Nullable T find(Map<String, T> table, Token token) {
    return token.kind() == Token.Kind.STRING ? null : table.get(token.text());
  }

  /** Whether the token can only follow an expression. */
  static boolean continuesExpression(Token token) {
    return find(INFIX, token) != null || find(COMPARISONS, token) != null;
  }
}
