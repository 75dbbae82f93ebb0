package org.accrete.compiler.check;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;

/** Warns of integer arithmetic that drops a fraction which its author most likely wanted. */
final class TruncationWarnings {
  private static final String USE_FLOATS =
      "for a fraction, calculate in floats, as in `to_float(n) ^ (1.0 / 3)`";

  private final String relation;
  private final SourceMap sourceMap;
  private final Warnings warnings;

  private TruncationWarnings(String relation, SourceMap sourceMap, Warnings warnings) {
    this.relation = relation;
    this.sourceMap = sourceMap;
    this.warnings = warnings;
  }

  static void check(Program program, SourceMap sourceMap, Warnings warnings) {
    for (Rule rule : program.rules()) {
      TruncationWarnings check =
          new TruncationWarnings(rule.head().relation(), sourceMap, warnings);
      check.visit(rule.head());
      rule.body().forEach(check::visit);
    }
  }

  private void visit(Literal literal) {
    literal.terms().forEach(this::visit);
    if (literal instanceof Literal.Aggregate aggregate) {
      aggregate.value().ifPresent(this::visit);
      aggregate.body().forEach(this::visit);
    }
  }

  /** Returns the term's value, if it is arithmetic on integer constants. */
  private Optional<BigInteger> visit(Term term) {
    return switch (term) {
      case Term.Constant(long bits, Type type) when isInteger(term) ->
          Optional.of(
              type == Type.NUMBER
                  ? BigInteger.valueOf(bits)
                  : new BigInteger(Long.toUnsignedString(bits)));
      case Term.Apply apply -> {
        List<Optional<BigInteger>> operands = apply.operands().stream().map(this::visit).toList();
        checkNegativePower(apply, operands.getLast());
        checkQuotientInFloatFunction(apply);
        yield operands
            .getFirst()
            .flatMap(left -> operands.getLast().flatMap(right -> fold(apply, left, right)))
            .filter(value -> value.bitLength() <= Long.SIZE);
      }
      default -> Optional.empty();
    };
  }

  private Optional<BigInteger> fold(Term.Apply apply, BigInteger left, BigInteger right) {
    return switch (apply.operator()) {
      case ADD -> Optional.of(left.add(right));
      case SUBTRACT -> Optional.of(left.subtract(right));
      case MULTIPLY -> Optional.of(left.multiply(right));
      case NEGATE -> Optional.of(left.negate());
      case POWER ->
          Optional.of(right)
              .filter(exponent -> exponent.signum() >= 0 && exponent.bitLength() < Byte.SIZE)
              .map(exponent -> left.pow(exponent.intValue()));
      case DIVIDE ->
          Optional.of(right)
              .filter(divisor -> divisor.signum() != 0)
              .map(divisor -> quotient(apply, left, divisor));
      default -> Optional.empty();
    };
  }

  private BigInteger quotient(Term.Apply division, BigInteger dividend, BigInteger divisor) {
    BigInteger quotient = dividend.divide(divisor);
    if (!quotient.multiply(divisor).equals(dividend)) {
      warn(division, "is " + quotient + ", because integer division truncates", USE_FLOATS);
    }
    return quotient;
  }

  private void checkNegativePower(Term.Apply apply, Optional<BigInteger> exponent) {
    if (apply.operator() == ScalarOperator.POWER
        && exponent.filter(value -> value.signum() < 0).isPresent()) {
      warn(
          apply,
          "truncates: a negative power of an integer is 0, unless that integer is 1 or -1",
          "calculate in floats, as in `to_float(n) ^ -2` or `1e-3`");
    }
  }

  /** As in {@code log10(a / b)}. For {@code floor}, the fraction is not wanted. */
  private void checkQuotientInFloatFunction(Term.Apply apply) {
    if (apply.operator() == ScalarOperator.FLOOR
        || !OperatorSignature.isRealFunction(apply.operator())) {
      return;
    }
    for (Term operand : apply.operands()) {
      if (operand instanceof Term.Apply(ScalarOperator conversion, List<Term> converted, _)
          && conversion == ScalarOperator.TO_FLOAT
          && converted.getFirst() instanceof Term.Apply division
          && division.operator() == ScalarOperator.DIVIDE
          && isInteger(division)
          && !division.variables().isEmpty()) {
        warn(
            division,
            "is an integer division, which truncates before the function is applied",
            "convert both sides first, as in `to_float(a) / to_float(b)`");
      }
    }
  }

  private void warn(Term term, String problem, String remedy) {
    SourceSpan span = sourceMap.of(term);
    warnings.add(relation, span, span.quoted() + " " + problem, remedy);
  }

  private static boolean isInteger(Term term) {
    return TypeVariable.INTEGRAL.contains(term.type());
  }
}
