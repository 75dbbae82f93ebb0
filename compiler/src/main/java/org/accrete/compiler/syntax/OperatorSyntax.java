package org.accrete.compiler.syntax;

import static java.util.Map.entry;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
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

  static final Map<String, Call> CALLS = calls();

  private OperatorSyntax() {}

  /** Each function is spelled as its operator is named. */
  private static Map<String, Call> calls() {
    List<Call> calls = new ArrayList<>();
    Stream.of(ScalarOperator.MIN, ScalarOperator.MAX, ScalarOperator.CAT)
        .forEach(operator -> calls.add(new Call(operator, 2, true)));
    Stream.of(
            EnumSet.range(ScalarOperator.ABS, ScalarOperator.ROUND),
            EnumSet.range(ScalarOperator.TO_NUMBER, ScalarOperator.TO_STRING),
            EnumSet.of(ScalarOperator.STRLEN))
        .flatMap(Set::stream)
        .forEach(operator -> calls.add(new Call(operator, 1, false)));
    calls.add(new Call(ScalarOperator.ATAN2, 2, false));
    calls.add(new Call(ScalarOperator.HYPOT, 2, false));
    calls.add(new Call(ScalarOperator.SUBSTR, 3, false));
    Map<String, Call> byName =
        new TreeMap<>(Map.of("pow", new Call(ScalarOperator.POWER, 2, false)));
    calls.forEach(call -> byName.put(call.operator().name().toLowerCase(Locale.ROOT), call));
    return Collections.unmodifiableMap(byName);
  }

  /** The sign or word of an operator that is not written like a call. */
  static Optional<String> signOf(ScalarOperator operator) {
    return Stream.of(
            INFIX.entrySet().stream().map(each -> entry(each.getKey(), each.getValue().operator())),
            PREFIX.entrySet().stream(),
            COMPARISONS.entrySet().stream())
        .flatMap(signs -> signs)
        .filter(sign -> sign.getValue() == operator)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Looks a token up in one of these tables. A string is never an operator. */
  static <T> @Nullable T find(Map<String, T> table, Token token) {
    return token.kind() == Token.Kind.STRING ? null : table.get(token.text());
  }

  /** Whether the token can only follow an expression. */
  static boolean continuesExpression(Token token) {
    return find(INFIX, token) != null || find(COMPARISONS, token) != null;
  }
}
