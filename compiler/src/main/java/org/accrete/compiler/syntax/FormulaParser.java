package org.accrete.compiler.syntax;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.syntax.Token.Kind;
import org.accrete.core.plan.ScalarOperator;

/** Parses rules, facts and the conditions that they are made of. */
final class FormulaParser {
  private final TokenStream tokens;
  private final ArgumentParser arguments;

  FormulaParser(TokenStream tokens) {
    this.tokens = tokens;
    this.arguments = new ArgumentParser(tokens, this);
  }

  Statement.Clause clause() {
    Token first = tokens.peek();
    int mark = tokens.mark();
    List<Formula.Atom> heads = tokens.separated(",", this::atom);
    if (tokens.at("<=")) {
      throw UnsupportedFeature.SUBSUMPTION.at(tokens.peek().span());
    }
    Optional<Formula> body = tokens.accept(":-") ? Optional.of(disjunction()) : Optional.empty();
    if (body.isEmpty() && heads.size() > 1) {
      throw tokens.missing("`:-`", "several heads need a body; end each fact with its own `.`");
    }
    if (!tokens.accept(".")) {
      throw body.isPresent()
          ? tokens.missing("`,` or `.`", "put commas between conditions, and end the rule with `.`")
          : tokens.missing("`:-` or `.`", "a rule is `head :- body.` and a fact ends with `.`");
    }
    return new Statement.Clause(heads, body, tokens.textSince(mark), tokens.spanSince(first));
  }

  Formula.Atom atom() {
    Token relation =
        tokens.name("a relation's name", "write a relation and its arguments: `a(x, y)`");
    return new Formula.Atom(relation, arguments.arguments(), tokens.spanSince(relation));
  }

  Formula disjunction() {
    return new Formula.Or(tokens.separated(";", this::conjunction));
  }

  private Formula conjunction() {
    return new Formula.And(tokens.separated(",", () -> tokens.nested(this::condition)));
  }

  private Formula condition() {
    Token first = tokens.peek();
    if (tokens.accept("!")) {
      return new Formula.Not(tokens.nested(this::condition));
    }
    if (tokens.accept("true") || tokens.accept("false")) {
      return new Formula.Truth(first.is("true"), first.span());
    }
    if (first.is("(") && !OperatorSyntax.continuesExpression(tokens.afterBrackets(0))) {
      tokens.take();
      Formula inner = disjunction();
      tokens.expect(")", "close the bracket opened at " + first.span().position());
      return inner;
    }
    if (first.kind() == Kind.WORD && tokens.peek(1).is("(")) {
      Token after = tokens.afterBrackets(1);
      if (!OperatorSyntax.continuesExpression(after) && !after.is(":")) {
        return predicate();
      }
    }
    if (first.is(".") || first.is(",") || first.is("}") || first.kind() == Kind.END) {
      throw tokens.missing("a condition", "write an atom or a comparison, or remove the separator");
    }
    return comparison();
  }

  private Formula predicate() {
    ScalarOperator operator = OperatorSyntax.find(OperatorSyntax.PREDICATES, tokens.peek());
    if (operator == null) {
      return atom();
    }
    Token name = tokens.take();
    List<Argument> operands = arguments.callArguments(name, 2, 2);
    return new Formula.Comparison(
        operator, operands.get(0), operands.get(1), tokens.spanSince(name));
  }

  private Formula comparison() {
    Token first = tokens.peek();
    tokens.refuseQualifiedName();
    Argument left = arguments.argument();
    ScalarOperator operator = OperatorSyntax.find(OperatorSyntax.COMPARISONS, tokens.peek());
    if (operator == null) {
      throw tokens.missing(
          "a comparison",
          "a condition is an atom `a(x)`, a negation `!a(x)`, or a test with = != < <= > or >=");
    }
    tokens.take();
    if (operator == ScalarOperator.EQUAL && tokens.at("=")) {
      throw tokens.unexpected("an expression", "equality is a single `=`");
    }
    return new Formula.Comparison(operator, left, arguments.argument(), tokens.spanSince(first));
  }
}
