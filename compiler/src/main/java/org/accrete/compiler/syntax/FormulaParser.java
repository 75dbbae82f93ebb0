package org.accrete.compiler.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.syntax.Token.Kind;
import org.accrete.core.plan.ScalarOperator;

/** Parses rules, facts and the conditions that they are made of. */
final class FormulaParser {
  private static final String ORDER_FORM =
      "write `?- a(s, h, m) order by m desc, h limit 10 per s.`, and name a calculation with `=`"
          + " first";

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

  /** The body of an assertion, which starts at the token {@code first}. */
  Statement.Clause headless(Token first, int mark) {
    return ended(disjunction(), first, mark);
  }

  /** What follows {@code ?-}. */
  Statement.Query query(Token first, int mark) {
    Formula body = disjunction();
    int endOfBody = tokens.mark();
    List<Statement.OrderKey> order = List.of();
    if (tokens.accept("order")) {
      tokens.expect("by", ORDER_FORM);
      order = tokens.separated(",", this::orderKey);
    }
    Optional<Argument> limit =
        tokens.accept("limit") ? Optional.of(arguments.argument()) : Optional.empty();
    List<Token> per = tokens.accept("per") ? tokens.separated(",", this::variable) : List.of();
    if (tokens.mark() > endOfBody && !tokens.at(".")) {
      throw tokens.missing("`.`", ORDER_FORM);
    }
    return new Statement.Query(ended(body, first, mark), order, limit, per);
  }

  private Statement.OrderKey orderKey() {
    return new Statement.OrderKey(variable(), !tokens.accept("asc") && tokens.accept("desc"));
  }

  private Token variable() {
    return tokens.expect(Kind.WORD, "a variable", ORDER_FORM);
  }

  private Statement.Clause ended(Formula body, Token first, int mark) {
    tokens.expect(".", "put commas between conditions, and `.` after the last");
    return new Statement.Clause(
        List.of(), Optional.of(body), tokens.textSince(mark), tokens.spanSince(first));
  }

  Formula.Atom atom() {
    Token relation =
        tokens.name("a relation's name", "write a relation and its arguments: `a(x, y)`");
    List<Token> columnNames = new ArrayList<>();
    List<Argument> values = tokens.bracketed(() -> column(columnNames), ArgumentParser.LIST_FORM);
    return new Formula.Atom(relation, values, List.copyOf(columnNames), tokens.spanSince(relation));
  }

  private Argument column(List<Token> namesSoFar) {
    if (atColumnName()) {
      namesSoFar.add(tokens.take());
      tokens.take();
    } else if (!namesSoFar.isEmpty()) {
      throw tokens.unexpected(
          "a column's name and `:`", "put the arguments that go by position first");
    }
    return arguments.argument();
  }

  /** {@code count : a(x)} is an aggregate, but {@code count: n} names a column. */
  private boolean atColumnName() {
    if (!tokens.at(Kind.WORD) || !tokens.peek(1).is(":") || tokens.peek(2).is("{")) {
      return false;
    }
    boolean atomFollows =
        tokens.peek(2).kind() == Kind.WORD && (tokens.peek(3).is("(") || tokens.peek(3).is("."));
    return !atomFollows || !ArgumentParser.AGGREGATES.contains(tokens.peek().text());
  }

  Formula disjunction() {
    return new Formula.Or(tokens.separated(";", this::conjunction));
  }

  private Formula conjunction() {
    return new Formula.And(tokens.separated(",", () -> tokens.nested(this::condition)));
  }

  Formula condition() {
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
    if (first.kind() == Kind.WORD && tokens.peek(tokens.nameLength()).is("(")) {
      Token after = tokens.afterBrackets(tokens.nameLength());
      if (!OperatorSyntax.continuesExpression(after) && !after.is(":")) {
        return predicate();
      }
    }
    if ((first.is("order") && tokens.peek(1).is("by"))
        || first.is(".")
        || first.is(",")
        || first.is("}")
        || first.kind() == Kind.END) {
      throw tokens.missing("a condition", "write an atom or a comparison, or remove the separator");
    }
    return comparison();
  }

  private Formula predicate() {
    ScalarOperator operator = OperatorSyntax.find(OperatorSyntax.PREDICATES, tokens.peek());
    if (operator == null || tokens.nameLength() > 1) {
      return atom();
    }
    Token name = tokens.take();
    List<Argument> operands = arguments.callArguments(name, 2, 2);
    return new Formula.Comparison(
        operator, operands.get(0), operands.get(1), tokens.spanSince(name));
  }

  private Formula comparison() {
    Token first = tokens.peek();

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
