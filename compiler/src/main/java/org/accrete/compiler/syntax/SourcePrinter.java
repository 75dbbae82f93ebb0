package org.accrete.compiler.syntax;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.plan.ScalarOperator;

/** Writes checked literals and terms as source text, which compiles to the same meaning. */
public final class SourcePrinter {
  private final Function<Term.Variable, Term> variables;
  private final ToIntFunction<String> arities;

  /** {@code variables} gives what stands for each variable: another variable, or a value. */
  public SourcePrinter(Function<Term.Variable, Term> variables, ToIntFunction<String> arities) {
    this.variables = variables;
    this.arities = arities;
  }

  /** An atom, or the call of a function. */
  public static String call(String name, List<String> arguments) {
    return name + "(" + String.join(", ", arguments) + ")";
  }

  public String body(List<Literal> literals) {
    return literals.isEmpty()
        ? "true"
        : literals.stream().map(this::literal).collect(Collectors.joining(", "));
  }

  public String literal(Literal literal) {
    return switch (literal) {
      case Literal.Atom atom ->
          call(atom.relation(), atom.arguments().stream().map(this::column).toList());
      case Literal.Negation negation -> "!" + negated(negation);
      case Literal.Equality(Term left, Term right) -> term(left) + " = " + term(right);
      case Literal.Test(Term condition) -> condition(condition);
      case Literal.Range range ->
          term(range.result())
              + " = "
              + call("range", terms(range.terms().subList(1, range.terms().size())));
      case Literal.Aggregate aggregate -> term(aggregate.result()) + " = " + aggregate(aggregate);
    };
  }

  private String negated(Literal.Negation negation) {
    List<String> arguments =
        new ArrayList<>(Collections.nCopies(arities.applyAsInt(negation.relation()), "_"));
    for (int index = 0; index < negation.columns().size(); index++) {
      arguments.set(negation.columns().get(index), column(negation.arguments().get(index)));
    }
    return call(negation.relation(), arguments);
  }

  private String aggregate(Literal.Aggregate aggregate) {
    String function = lowerCase(aggregate.function());
    if (aggregate.function() == Literal.Aggregate.Function.QUANTILE) {
      function += "(" + aggregate.fraction() + ")";
    }
    String text =
        "%s%s : { %s }"
            .formatted(
                function,
                aggregate.value().map(value -> " " + operand(value)).orElse(""),
                body(aggregate.bodyAsWritten()));
    Type type = aggregate.result().type();
    Term zero = type == Type.SYMBOL ? new Term.Text("") : new Term.Constant(0, type);
    return aggregate
        .guard()
        .map(guard -> call("if", List.of(condition(guard), text, term(zero))))
        .orElse(text);
  }

  public String term(Term term) {
    return written(substituted(term));
  }

  /** A column gives a numeral its type, so the numeral needs no suffix. */
  private String column(Term term) {
    Term shown = substituted(term);
    return shown instanceof Term.Constant(long bits, Type type)
        ? digits(bits, type)
        : written(shown);
  }

  private List<String> terms(List<? extends Term> terms) {
    return terms.stream().map(this::term).toList();
  }

  private Term substituted(Term term) {
    return term instanceof Term.Variable variable ? variables.apply(variable) : term;
  }

  private String written(Term term) {
    return switch (term) {
      case Term.Variable variable -> variable.name();
      case Term.Text(String text) -> Lexer.quoted(text);
      case Term.Constant(long bits, Type type) -> numeral(bits, type);
      case Term.Apply apply -> apply(apply);
    };
  }

  private static String digits(long bits, Type type) {
    return Values.print(type, bits, new SymbolDictionary());
  }

  private static String numeral(long bits, Type type) {
    String digits = digits(bits, type);
    return switch (type) {
      case UNSIGNED -> digits + "u";
      case FLOAT -> digits.matches("-?\\d+") ? digits + ".0" : digits;
      default -> digits;
    };
  }

  private String apply(Term.Apply apply) {
    ScalarOperator operator = apply.operator();
    List<Term> operands = apply.operands();
    if (operator == ScalarOperator.RANGE_END) {
      return term(operands.get(1));
    } else if (operator == ScalarOperator.IF) {
      return call(
          "if", List.of(condition(operands.get(0)), term(operands.get(1)), term(operands.get(2))));
    } else if (isTest(apply)) {
      return call("if", List.of(condition(apply), "1", "0"));
    }
    return operation(apply);
  }

  private String operation(Term.Apply apply) {
    List<Term> operands = apply.operands();
    Function<Term, String> side = isTest(apply) ? this::term : this::operand;
    return OperatorSyntax.signOf(apply.operator())
        .map(sign ->
            operands.size() == 1
                ? call(sign, terms(operands))
                : side.apply(operands.get(0)) + " " + sign + " " + side.apply(operands.get(1)))
        .orElseGet(() -> call(lowerCase(apply.operator()), terms(operands)));
  }

  private String operand(Term term) {
    String text = term(term);
    boolean hasSign =
        term instanceof Term.Apply apply && OperatorSyntax.signOf(apply.operator()).isPresent();
    return hasSign || text.startsWith("-") ? "(" + text + ")" : text;
  }

  private String condition(Term term) {
    return switch (term) {
      case Term.Apply apply when isTest(apply) -> operation(apply);
      case Term.Apply apply when apply.operator() == ScalarOperator.LOGICAL_NOT ->
          "!(" + condition(apply.operands().getFirst()) + ")";
      default -> operand(term) + " != 0";
    };
  }

  private static boolean isTest(Term.Apply apply) {
    return OperatorSyntax.COMPARISONS.containsValue(apply.operator())
        || OperatorSyntax.PREDICATES.containsValue(apply.operator());
  }

  /** How a program spells a type, a mark or a function. */
  public static String lowerCase(Enum<?> word) {
    return word.name().toLowerCase(Locale.ROOT);
  }
}
