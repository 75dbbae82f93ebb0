package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;

/**
 * Infers the primitive types of one rule's arguments. A later use can still settle an earlier one,
 * so each term is returned as a supplier, to be called once the whole rule has been seen.
 */
final class TermTyping {
  private record Typed(TypeVariable type, Supplier<Term> term) {}

  private final Declarations declarations;
  private final SourceMap sourceMap;
  private final Map<String, TypeVariable> variables = new HashMap<>();

  TermTyping(Declarations declarations, SourceMap sourceMap) {
    this.declarations = declarations;
    this.sourceMap = sourceMap;
  }

  /**
   * Requires an argument to have a type.
   *
   * @param user what needs that type, for the error
   */
  Supplier<Term> require(Argument argument, TypeVariable needed, String user) {
    Typed typed = infer(argument);
    SourceSpan span = argument.span();
    if (!needed.unify(typed.type())) {
      throw span.error(
          "type mismatch: %s is %s, but %s needs it to be %s"
              .formatted(span.quoted(), typed.type().describe(), user, needed.describe()),
          "convert with to_number, to_unsigned, to_float or to_string, or change a declaration");
    }
    return () -> sourceMap.note(typed.term().get(), span);
  }

  /** The same for a value that is stored or matched, which must not be a rounded numeral. */
  Supplier<Term> requireExact(Argument argument, TypeVariable needed, String user) {
    Supplier<Term> term = require(argument, needed, user);
    return () -> {
      if (argument instanceof Argument.Constant constant) {
        ConstantTyping.datum(constant, needed.resolve());
      }
      return term.get();
    };
  }

  Supplier<Term> apply(
      ScalarOperator operator, OperatorSignature signature, List<Argument> operands, String user) {
    List<Supplier<Term>> terms = new ArrayList<>();
    for (Argument operand : operands) {
      if (OperatorSignature.isRealFunction(operator)) {
        terms.add(asFloat(operand, user));
      } else if (operator == ScalarOperator.EQUAL || operator == ScalarOperator.NOT_EQUAL) {
        terms.add(requireExact(operand, signature.operands().get(terms.size()), user));
      } else {
        terms.add(require(operand, signature.operands().get(terms.size()), user));
      }
    }
    return () -> new Term.Apply(operator, all(terms), signature.result().resolve());
  }

  /** The variable with the type that it ended up with. */
  Term.Variable resolved(Argument.Variable variable) {
    return sourceMap.note(
        new Term.Variable(variable.name(), typeOf(variable).resolve()), variable.span());
  }

  static <T> List<T> all(List<Supplier<T>> suppliers) {
    return suppliers.stream().map(Supplier::get).toList();
  }

  /**
   * Numerals by themselves are floats here, so that {@code sqrt(1 / 2)} is not the root of 0. A
   * variable or a parameter keeps the type that it has elsewhere.
   */
  private Supplier<Term> asFloat(Argument argument, String user) {
    TypeVariable type = new TypeVariable(TypeVariable.NUMERIC);
    if (hasOnlyNumerals(argument)) {
      type.prefer(Type.FLOAT);
    }
    Supplier<Term> operand = require(argument, type, user);
    return () ->
        type.resolve() == Type.FLOAT
            ? operand.get()
            : sourceMap.note(
                new Term.Apply(ScalarOperator.TO_FLOAT, List.of(operand.get()), Type.FLOAT),
                argument.span());
  }

  private static boolean hasOnlyNumerals(Argument argument) {
    return switch (argument) {
      case Argument.Variable _ -> false;
      case Argument.Constant constant -> constant.kind() != Token.Kind.NUMBER;
      default -> argument.parts().stream().allMatch(TermTyping::hasOnlyNumerals);
    };
  }

  private Typed infer(Argument argument) {
    return switch (argument) {
      case Argument.Variable variable -> new Typed(typeOf(variable), () -> resolved(variable));
      case Argument.Constant constant -> {
        TypeVariable type = new TypeVariable(ConstantTyping.candidates(constant));
        yield new Typed(type, () -> ConstantTyping.value(constant, type.resolve()));
      }
      case Argument.Apply(ScalarOperator operator, String spelling, List<Argument> operands, _) -> {
        OperatorSignature signature = OperatorSignature.of(operator);
        yield new Typed(
            signature.result(), apply(operator, signature, operands, "`" + spelling + "`"));
      }
      case Argument.Cast cast -> cast(cast);
      case Argument.Wildcard _, Argument.Range _, Argument.Aggregate _ ->
          throw new IllegalArgumentException("not flattened: " + argument.span().quoted());
    };
  }

  /** A cast changes no bits, unless it is between the two integer types: then it converts. */
  private Typed cast(Argument.Cast cast) {
    Type target = declarations.declaredType(cast.type()).primitive();
    boolean converts =
        TypeVariable.INTEGRAL.contains(target) && !(cast.operand() instanceof Argument.Constant);
    TypeVariable accepted =
        converts ? new TypeVariable(TypeVariable.INTEGRAL) : new TypeVariable(target);
    Supplier<Term> operand = require(cast.operand(), accepted, "`as`");
    ScalarOperator conversion =
        target == Type.NUMBER ? ScalarOperator.TO_NUMBER : ScalarOperator.TO_UNSIGNED;
    return new Typed(
        new TypeVariable(target),
        () ->
            accepted.resolve() == target
                ? operand.get()
                : new Term.Apply(conversion, List.of(operand.get()), target));
  }

  private TypeVariable typeOf(Argument.Variable variable) {
    return variables.computeIfAbsent(variable.name(), _ -> new TypeVariable(TypeVariable.ANY));
  }
}
