package org.accrete.compiler.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.program.Literal.Aggregate.Function;
import org.accrete.compiler.program.ProgramLimits;
import org.accrete.compiler.syntax.Token.Kind;
import org.accrete.core.plan.ScalarOperator;

/** Parses expressions, by precedence climbing. */
final class ArgumentParser {
  static final Set<String> AGGREGATES = Set.of("count", "sum", "min", "max", "mean");
  static final String LIST_FORM = "arguments go in round brackets, with commas between";
  private static final String AGGREGATE_FORM =
      "write `count : { a(x, _) }`, or `sum y : { a(x, y) }` and likewise min, max, mean, median,"
          + " quantile(0.16) and stddev";

  private static final String IF_FORM =
      "write `if(x > 0, a, b)`, with brackets round several tests: `if((x > 0, y > 0), a, b)`";

  private final TokenStream tokens;
  private final FormulaParser formulas;

  ArgumentParser(TokenStream tokens, FormulaParser formulas) {
    this.tokens = tokens;
    this.formulas = formulas;
  }

  Argument argument() {
    return argument(0);
  }

  private Argument argument(int leastPrecedence) {
    Token first = tokens.peek();
    Argument left = tokens.nested(this::prefixed);
    while (true) {
      OperatorSyntax.Infix infix = OperatorSyntax.find(OperatorSyntax.INFIX, tokens.peek());
      if (infix == null || infix.precedence() < leastPrecedence) {
        return left;
      }
      Token spelling = tokens.take();
      int tighter = infix.precedence() + (infix.operator() == ScalarOperator.POWER ? 0 : 1);
      Argument right = tokens.nested(() -> argument(tighter));
      left = apply(infix.operator(), spelling, List.of(left, right), first);
    }
  }

  private Argument prefixed() {
    ScalarOperator operator = OperatorSyntax.find(OperatorSyntax.PREFIX, tokens.peek());
    if (operator == null) {
      return primary();
    }
    Token sign = tokens.take();
    if (operator == ScalarOperator.NEGATE && tokens.peek().isNumeral() && !tokens.peek(1).is("^")) {
      // The least number has no positive counterpart, so the sign is part of the constant.
      Token numeral = tokens.take();
      return new Argument.Constant(numeral.kind(), "-" + numeral.text(), tokens.spanSince(sign));
    }
    return apply(operator, sign, List.of(argument(OperatorSyntax.PREFIX_PRECEDENCE)), sign);
  }

  private Argument primary() {
    Token token = tokens.peek();
    if (token.isNumeral() || token.kind() == Kind.STRING) {
      return new Argument.Constant(token.kind(), token.text(), tokens.take().span());
    }
    if (token.kind() == Kind.WORD && !OperatorSyntax.continuesExpression(token)) {
      return word(tokens.take());
    }
    if (tokens.accept("(")) {
      Argument inner = argument();
      tokens.expect(")", "close the bracket opened at " + token.span().position());
      return inner;
    }
    if (token.is("$") && tokens.peek(1).kind() == Kind.WORD && !tokens.peek(2).is("(")) {
      return new Argument.Variable(
          tokens.take().text() + tokens.take().text(), tokens.spanSince(token));
    }
    throw switch (token.text()) {
      case "[" -> UnsupportedFeature.RECORDS.at(token.span());
      case "@" -> UnsupportedFeature.FUNCTORS.at(token.span());
      case "$" ->
          (tokens.peek(1).kind() == Kind.WORD
                  ? UnsupportedFeature.ALGEBRAIC_TYPES
                  : UnsupportedFeature.AUTOINC)
              .at(token.span());
      default -> tokens.missing("an expression", "write a variable, a constant or a calculation");
    };
  }

  /** Only what follows a word tells an aggregate from a call, and either from a variable. */
  private Argument word(Token word) {
    boolean aggregates =
        switch (word.text()) {
          case "count" -> tokens.at(":");
          case "min", "max" -> startsValue() && !tokens.atArgumentList();
          case "sum", "mean" -> startsValue();
          // These are common names of variables, so `median - x` is a difference.
          case "median", "stddev" -> startsValue() && !tokens.at("-") && !tokens.at(":");
          case "quantile" -> tokens.at("(");
          default -> false;
        };
    if (aggregates) {
      return aggregate(word);
    }
    if (tokens.at("(")) {
      return call(word);
    }
    return switch (word.text()) {
      case "_" -> new Argument.Wildcard(word.span());
      case "nil" -> throw UnsupportedFeature.RECORDS.at(word.span());
      default -> new Argument.Variable(word.text(), word.span());
    };
  }

  private boolean startsValue() {
    return switch (tokens.peek().kind()) {
      case PUNCTUATION ->
          tokens.at("(") || tokens.at("-") || tokens.at(":") || tokens.at("@") || tokens.at("$");
      case WORD -> !OperatorSyntax.continuesExpression(tokens.peek()) && !atOrderOrLimit();
      case DIRECTIVE, END -> false;
      case INTEGER, NUMBER, UNSIGNED, FLOAT, STRING -> true;
    };
  }

  private boolean atOrderOrLimit() {
    Token next = tokens.peek(1);
    return (tokens.at("order") && next.is("by"))
        || (tokens.at("limit") && (next.isNumeral() || next.is("$")));
  }

  private Argument aggregate(Token word) {
    Function function =
        word.is("median")
            ? Function.QUANTILE
            : Function.valueOf(word.text().toUpperCase(Locale.ROOT));
    Optional<Argument> fraction =
        word.is("quantile") ? Optional.of(callArguments(word, 1, 1).getFirst()) : Optional.empty();
    if (function != Function.COUNT && tokens.at(":")) {
      throw tokens.unexpected("the value to take the " + word.text() + " of", AGGREGATE_FORM);
    }
    Optional<Argument> value =
        function == Function.COUNT ? Optional.empty() : Optional.of(argument());
    tokens.expect(":", AGGREGATE_FORM);
    Formula body;
    if (tokens.accept("{")) {
      body = formulas.disjunction();
      tokens.expect("}", "put commas between the aggregate's conditions, and `}` after the last");
    } else {
      body = formulas.atom();
    }
    return new Argument.Aggregate(function, fraction, value, body, tokens.spanSince(word));
  }

  private Argument call(Token name) {
    return switch (name.text()) {
      case "as" -> cast(name);
      case "if" -> conditional(name);
      case "range" -> new Argument.Range(callArguments(name, 2, 3), tokens.spanSince(name));
      case "count" -> throw tokens.unexpected("`:`", AGGREGATE_FORM);
      case "ord" -> throw UnsupportedFeature.ORD.at(name.span());
      case "autoinc" -> throw UnsupportedFeature.AUTOINC.at(name.span());
      case "fold" -> throw UnsupportedFeature.USER_AGGREGATES.at(name.span());
      case "recursive_iteration_cnt" -> throw UnsupportedFeature.ITERATION.at(name.span());
      default -> function(name);
    };
  }

  private Argument function(Token name) {
    OperatorSyntax.Call call = OperatorSyntax.CALLS.get(name.text());
    if (call == null) {
      throw name.span()
          .error(
              "there is no function " + name.describe(),
              "relations, match and contains are conditions and have no value; the functions are"
                  + " as, if, range, "
                  + String.join(", ", OperatorSyntax.CALLS.keySet()));
    }
    List<Argument> operands =
        callArguments(name, call.arity(), call.chains() ? Integer.MAX_VALUE : call.arity());
    Argument result = apply(call.operator(), name, operands.subList(0, call.arity()), name);
    for (Argument further : operands.subList(call.arity(), operands.size())) {
      result = apply(call.operator(), name, List.of(result, further), name);
    }
    return result;
  }

  /** The arguments of a call, of which there must be between {@code least} and {@code most}. */
  List<Argument> callArguments(Token name, int least, int most) {
    List<Argument> arguments = tokens.bracketed(this::argument, LIST_FORM);
    if (arguments.size() < least || arguments.size() > most) {
      String wanted = least + (most == least ? "" : most == least + 1 ? " or " + most : " or more");
      throw tokens
          .spanSince(name)
          .error(
              "wrong number of arguments for " + name.describe() + ": " + arguments.size(),
              "give it " + wanted);
    }
    return arguments;
  }

  private Argument conditional(Token name) {
    tokens.expect("(", IF_FORM);
    List<Argument> operands = new ArrayList<>(List.of(test(formulas.condition(), name)));
    while (operands.size() < 3) {
      tokens.expect(",", IF_FORM);
      operands.add(argument());
    }
    tokens.expect(")", IF_FORM);
    return apply(ScalarOperator.IF, name, operands, name);
  }

  /** The number 1 where the formula holds, and otherwise 0. */
  private Argument test(Formula formula, Token name) {
    return switch (formula) {
      case Formula.Comparison each ->
          apply(each.operator(), name, List.of(each.left(), each.right()), name);
      case Formula.Not not ->
          choice(test(not.operand(), name), truth(false, name), truth(true, name), name);
      case Formula.And and ->
          and.operands().stream()
              .map(each -> test(each, name))
              .reduce((left, right) -> choice(left, right, truth(false, name), name))
              .orElseThrow();
      case Formula.Or or ->
          or.operands().stream()
              .map(each -> test(each, name))
              .reduce((left, right) -> choice(left, truth(true, name), right, name))
              .orElseThrow();
      case Formula.Truth(boolean holds, _) -> truth(holds, name);
      case Formula.Atom atom ->
          throw atom.span()
              .error(
                  "`if` cannot look in a relation",
                  "write a rule for each case, or compare `count : { ... }` with 0");
    };
  }

  private Argument choice(Argument test, Argument then, Argument otherwise, Token name) {
    return apply(ScalarOperator.IF, name, List.of(test, then, otherwise), name);
  }

  private static Argument truth(boolean holds, Token place) {
    return new Argument.Constant(Kind.INTEGER, holds ? "1" : "0", place.span());
  }

  private Argument cast(Token name) {
    String form = "write `as(value, Type)`";
    tokens.expect("(", form);
    Argument operand = argument();
    tokens.expect(",", form);
    Token type = tokens.name("a type", form);
    tokens.expect(")", form);
    return new Argument.Cast(operand, type, tokens.spanSince(name));
  }

  /** A chain such as {@code 1 + 1 + ...} grows deep without the parser itself going deep. */
  private Argument apply(
      ScalarOperator operator, Token spelling, List<Argument> operands, Token first) {
    Argument apply =
        new Argument.Apply(operator, spelling.text(), operands, tokens.spanSince(first));
    if (height(apply) > ProgramLimits.MAX_DEPTH) {
      throw TokenStream.tooDeep(spelling.span());
    }
    return apply;
  }

  private static int height(Argument argument) {
    int tallest = 0;
    for (Argument part : argument.parts()) {
      tallest = Math.max(tallest, height(part));
    }
    return tallest + 1;
  }
}
