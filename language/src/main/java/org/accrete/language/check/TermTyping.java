package org.accrete.language.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.accrete.base.columns.Type;
import org.accrete.language.program.Operator;
import org.accrete.language.program.Term;
import org.accrete.language.syntax.Argument;
import org.accrete.language.syntax.Span;

/**
 * Infers the primitive types of one rule's arguments. A later use can still settle an earlier one,
 * so each term is returned as a supplier, to be called once the whole rule has been seen.
 */
final class TermTyping {
  private record Typed(Unknown type, Supplier<Term> term) {}

  private final Declarations declarations;
  private final Places places;
  private final Map<String, Unknown> variables = new HashMap<>();

  TermTyping(Declarations declarations, Places places) {
    this.declarations = declarations;
    this.places = places;
  }

  /**
   * Requires an argument to have a type.
   *
   * @param user what needs that type, for the error
   */
  Supplier<Term> require(Argument argument, Unknown needed, String user) {
    Typed typed = infer(argument);
    Span span = argument.span();
    if (!needed.unify(typed.type())) {
      throw span.error(
          "type mismatch: %s is %s, but %s needs it to be %s"
              .formatted(span.quoted(), typed.type().describe(), user, needed.describe()),
          "convert with to_number, to_unsigned, to_float or to_string, or change a declaration");
    }
    return () -> places.note(typed.term().get(), span);
  }

  Supplier<Term> apply(
      Operator operator, Signature signature, List<Argument> operands, String user) {
    List<Supplier<Term>> terms = new ArrayList<>();
    for (Argument operand : operands) {
      terms.add(require(operand, signature.operands().get(terms.size()), user));
    }
    return () -> new Term.Apply(operator, all(terms), signature.result().decide());
  }

  /** The variable with the type that it ended up with. */
  Term.Variable decided(Argument.Variable variable) {
    return places.note(
        new Term.Variable(variable.name(), typeOf(variable).decide()), variable.span());
  }

  static <T> List<T> all(List<Supplier<T>> suppliers) {
    return suppliers.stream().map(Supplier::get).toList();
  }

  private Typed infer(Argument argument) {
    return switch (argument) {
      case Argument.Variable variable -> new Typed(typeOf(variable), () -> decided(variable));
      case Argument.Constant constant -> {
        Unknown type = new Unknown(Constants.candidates(constant));
        yield new Typed(type, () -> Constants.value(constant, type.decide()));
      }
      case Argument.Apply(Operator operator, String spelling, List<Argument> operands, _) -> {
        Signature signature = Signature.of(operator);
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
    Type target = declarations.domain(cast.type()).primitive();
    boolean converts =
        Unknown.INTEGRAL.contains(target) && !(cast.operand() instanceof Argument.Constant);
    Unknown accepted = converts ? new Unknown(Unknown.INTEGRAL) : new Unknown(target);
    Supplier<Term> operand = require(cast.operand(), accepted, "`as`");
    Operator conversion = target == Type.NUMBER ? Operator.TO_NUMBER : Operator.TO_UNSIGNED;
    return new Typed(
        new Unknown(target),
        () ->
            accepted.decide() == target
                ? operand.get()
                : new Term.Apply(conversion, List.of(operand.get()), target));
  }

  private Unknown typeOf(Argument.Variable variable) {
    return variables.computeIfAbsent(variable.name(), _ -> new Unknown(Unknown.ANY));
  }
}
