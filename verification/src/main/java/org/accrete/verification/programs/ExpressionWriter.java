package org.accrete.verification.programs;

import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.verification.programs.DeclaredRelation.Mark;

/** Writes random, well-typed expressions and tests over a rule's variables. */
final class ExpressionWriter {
  private static final List<String> COMPARISONS = List.of("<", "<=", ">", ">=", "!=", "!=", "=");

  private final SeededRandom random;
  private final ValueDomain domain;
  private final BoundVariables scope;
  private final double recklessness;

  /**
   * @param recklessness how often to leave out the guards that keep arithmetic from faulting
   */
  ExpressionWriter(
      SeededRandom random, ValueDomain domain, BoundVariables scope, double recklessness) {
    this.random = random;
    this.domain = domain;
    this.scope = scope;
    this.recklessness = recklessness;
  }

  /** A variable if there is one, and otherwise a constant. */
  String leaf(Type type) {
    List<String> variables = scope.steady(type);
    return variables.isEmpty() || random.chance(0.1) ? constant(type) : random.pick(variables);
  }

  String expression(Type type) {
    return expression(type, random.between(1, 2));
  }

  /** An expression with few possible values, which therefore cannot make a recursion endless. */
  String bounded(Type type) {
    return switch (type) {
      case NUMBER, UNSIGNED -> "(%s %% %s)".formatted(expression(type), small(type, 3, 12));
      case FLOAT -> "to_float(%s)".formatted(bounded(Type.NUMBER));
      case SYMBOL -> portable() ? leaf(type) : "substr(%s, 0, 2)".formatted(expression(type));
    };
  }

  String test() {
    List<BoundVariables.Variable> variables = scope.all();
    if (variables.isEmpty()) {
      return "1 < 2";
    }
    BoundVariables.Variable tested = random.pick(variables);
    if (tested.drift() != Mark.NONE) {
      String comparison = (tested.drift() == Mark.MIN ? "<" : ">") + random.oneOf("", "=");
      Type type = tested.type();
      String limit =
          tested.drift() == Mark.MAX && random.chance(0.6) ? small(type, 0, 3) : leaf(type);
      return "%s %s %s".formatted(preserving(tested.name(), type), comparison, limit);
    }
    if (tested.type() == Type.SYMBOL && !portable() && random.chance(0.5)) {
      String call =
          random.oneOf("contains(\"1\", %s)", "match(\"[a-c1].*\", %s)", "match(\".\", %s)");
      return random.oneOf("", "!") + call.formatted(tested.name());
    }
    return "%s %s %s"
        .formatted(
            random.chance(0.7) ? tested.name() : expression(tested.type()),
            random.pick(COMPARISONS),
            random.chance(0.7) ? leaf(tested.type()) : expression(tested.type()));
  }

  /** A value for a {@code min} or {@code max} column, which cannot go on improving for ever. */
  String merged(Type type, Mark mark) {
    List<String> drifting = scope.matching(type, mark);
    if (drifting.isEmpty()) {
      return random.chance(0.7) ? leaf(type) : bounded(type);
    }
    String value = random.pick(drifting);
    if (type == Type.SYMBOL || random.chance(0.3)) {
      return random.chance(0.7) || portable() ? value : extreme(value, leaf(type));
    }
    if (random.chance(0.6) && (!domain.wild() || mayFail())) {
      return "%s %s %s".formatted(value, mark == Mark.MIN ? "+" : "-", nonNegative(type));
    }
    String moved =
        random.chance(0.3) ? value + " + " + random.pick(drifting) : preserving(value, type);
    String capped =
        mark == Mark.MIN
            ? "max(%s, %s)".formatted(moved, small(type, 0, 3))
            : "min(%s, %s)".formatted(moved, small(type, 5, 30));
    return domain.wild() && !mayFail() ? value : capped;
  }

  String small(Type type, int least, int most) {
    int value = random.between(least, most);
    return switch (type) {
      case NUMBER -> Integer.toString(value);
      case UNSIGNED -> value + "u";
      case FLOAT -> value + ".5";
      case SYMBOL -> "\"" + value + "\"";
    };
  }

  private String preserving(String value, Type type) {
    if (type == Type.SYMBOL || random.chance(0.5) || (domain.wild() && !mayFail())) {
      return value;
    }
    return switch (random.below(4)) {
      case 0 -> "%s + %s".formatted(value, leaf(type));
      case 1 -> type == Type.UNSIGNED ? value : "%s - %s".formatted(value, leaf(type));
      case 2 -> "%s * %s".formatted(value, small(type, 1, 2));
      default -> extreme(value, leaf(type));
    };
  }

  private String nonNegative(Type type) {
    return random.chance(0.4)
        ? small(type, 0, 4)
        : "max(%s, %s)".formatted(tame(type, 0), small(type, 0, 1));
  }

  private String expression(Type type, int depth) {
    if (depth == 0) {
      return leaf(type);
    }
    if (domain.dialect() == Dialect.ORDERED && random.chance(0.3)) {
      Type tested = domain.type();
      return "if(%s %s %s, %s, %s)"
          .formatted(
              expression(tested, depth - 1),
              random.pick(COMPARISONS),
              leaf(tested),
              expression(type, depth - 1),
              expression(type, depth - 1));
    }
    if (domain.dialect() == Dialect.MATHEMATICAL && type != Type.SYMBOL && random.chance(0.5)) {
      return function(type, depth - 1);
    }
    if (!portable() && random.chance(scope.steady(type).isEmpty() ? 0.8 : 0.15)) {
      return conversion(type, depth - 1);
    }
    return switch (type) {
      case NUMBER, UNSIGNED -> integer(type, depth - 1);
      case FLOAT -> arithmetic(type, depth - 1);
      case SYMBOL -> portable() ? leaf(type) : text(depth - 1);
    };
  }

  private String function(Type type, int depth) {
    String operand = tame(random.oneOf(Type.FLOAT, Type.FLOAT, Type.NUMBER, Type.UNSIGNED), depth);
    if (type != Type.FLOAT) {
      return type == Type.NUMBER && random.chance(0.7)
          ? "to_number(round(4 * %s(%s)))"
              .formatted(random.oneOf("sin", "cos", "atan", "tanh"), operand)
          : "abs(%s)".formatted(tame(type, depth));
    }
    return switch (random.below(4)) {
      case 0 -> "%s(%s, %s)".formatted(random.oneOf("atan2", "hypot"), operand, tame(type, 0));
      case 1 ->
          (mayFail() ? "%s(%s)" : "%s(1 / (2 + hypot(%s, 0)))")
              .formatted(random.oneOf("sqrt", "log", "log2", "log10", "asin", "acos"), operand);
      case 2 -> "%s(%s)".formatted(random.oneOf("floor", "ceil", "round", "cbrt"), operand);
      default -> "%s(%s)".formatted(random.oneOf("exp", "tan", "sinh", "cosh"), operand);
    };
  }

  private String integer(Type type, int depth) {
    if (portable() || random.chance(0.6)) {
      return arithmetic(type, depth);
    }
    String left = expression(type, depth);
    return switch (random.below(5)) {
      case 0, 1 -> {
        String operator = random.oneOf("band", "bor", "bxor", "land", "lor", "lxor");
        yield "(%s %s %s)".formatted(left, operator, expression(type, depth));
      }
      case 2 -> "(%s %s)".formatted(random.oneOf("bnot", "lnot"), left);
      case 3 -> {
        String distance = mayFail() ? leaf(type) : small(type, 0, 4);
        String operator = random.oneOf("bshl", "bshr", "bshru");
        yield "(%s %s %s)".formatted(tame(type, depth), operator, distance);
      }
      default -> {
        String exponent = mayFail() ? leaf(type) : small(type, 0, 3);
        yield "(%s ^ %s)".formatted(tame(type, depth), exponent);
      }
    };
  }

  private String arithmetic(Type type, int depth) {
    String left = tame(type, depth);
    boolean signed = type != Type.UNSIGNED || mayFail();
    return switch (random.below(8)) {
      case 0 -> extreme(expression(type, depth), expression(type, depth));
      case 1 -> "(%s / %s)".formatted(left, divisor(type));
      case 2 -> "(%s %s %s)".formatted(left, type == Type.FLOAT ? "/" : "%", divisor(type));
      case 3 -> "(%s * %s)".formatted(left, tame(type, 0));
      case 4 -> type != Type.UNSIGNED ? "(-%s)".formatted(left) : left;
      case 5 -> "(%s %s %s)".formatted(left, signed ? "-" : "+", tame(type, depth));
      default ->
          "(%s + %s)".formatted(left, random.chance(0.5) ? small(type, 1, 2) : tame(type, 0));
    };
  }

  private String text(int depth) {
    String symbol = expression(Type.SYMBOL, depth);
    return switch (random.below(3)) {
      case 0 -> "cat(%s, %s)".formatted(symbol, leaf(Type.SYMBOL));
      case 1 -> extreme(symbol, leaf(Type.SYMBOL));
      default -> {
        String from = mayFail() ? leaf(Type.NUMBER) : "0";
        yield "substr(%s, %s, %d)".formatted(symbol, from, random.between(0, 3));
      }
    };
  }

  private String conversion(Type type, int depth) {
    return switch (type) {
      case NUMBER ->
          switch (random.below(4)) {
            case 0 -> "strlen(%s)".formatted(expression(Type.SYMBOL, depth));
            case 1 -> "to_number(%s)".formatted(tame(Type.FLOAT, depth));
            case 2 -> "to_number(%s)".formatted(tame(Type.UNSIGNED, depth));
            default ->
                mayFail()
                    ? "to_number(%s)".formatted(leaf(Type.SYMBOL))
                    : "to_number(to_string(%s))".formatted(leaf(type));
          };
      case UNSIGNED ->
          (mayFail() ? "to_unsigned(%s)" : "to_unsigned(%s band 15)").formatted(leaf(Type.NUMBER));
      case FLOAT -> "to_float(%s)".formatted(leaf(random.oneOf(Type.NUMBER, Type.UNSIGNED)));
      case SYMBOL -> "to_string(%s)".formatted(leaf(random.oneOf(Type.NUMBER, Type.UNSIGNED)));
    };
  }

  /** An operand that is small enough for arithmetic. */
  private String tame(Type type, int depth) {
    String operand = expression(type, depth);
    if ((!domain.wild() && depth == 0) || mayFail()) {
      return operand;
    }
    return type == Type.FLOAT
        ? "max(min(%s, 9.25), -9.25)".formatted(operand)
        : "(%s %% %s)".formatted(operand, small(type, 7, 19));
  }

  private String divisor(Type type) {
    return mayFail() ? leaf(type) : small(type, 1, 5);
  }

  private String extreme(String left, String right) {
    return "%s(%s, %s)".formatted(random.oneOf("min", "max"), left, right);
  }

  private String constant(Type type) {
    String constant = domain.constant(type);
    return constant.startsWith("-") ? "(" + constant + ")" : constant;
  }

  private boolean mayFail() {
    return random.chance(recklessness);
  }

  private boolean portable() {
    return domain.dialect() == Dialect.PORTABLE;
  }
}
