package org.accrete.compiler.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.accrete.compiler.program.Relation.Mark;
import org.accrete.compiler.syntax.Statement.Direction;
import org.accrete.compiler.syntax.Token.Kind;

/** Parses a program's statements. It stops at the first error, as later ones are mostly echoes. */
public final class Parser {
  private static final String DECLARATION_FORM = "write `.decl edge(from: number, to: number)`";
  private static final String TYPE_FORM = "write `.type Id <: number` or `.type Either = A | B`";
  private static final String PARAMETER_FORM = "write `.input a(filename=\"a.csv\", headers=true)`";
  private static final String PLAN_FORM = "write `.plan 0:(2,1)`, or remove it: it changes nothing";

  private final TokenStream tokens;
  private final FormulaParser formulas;
  private final List<Statement> statements = new ArrayList<>();

  private Parser(SourceText source) {
    tokens = new TokenStream(source);
    formulas = new FormulaParser(tokens);
  }

  public static List<Statement> program(SourceText source) {
    Parser parser = new Parser(source);
    while (!parser.tokens.at(Kind.END)) {
      parser.statement();
    }
    return parser.statements;
  }

  /** Parses text that holds one atom, with or without a final dot. */
  public static Formula.Atom atom(SourceText source) {
    Parser parser = new Parser(source);
    Formula.Atom atom = parser.formulas.atom();
    parser.tokens.accept(".");
    parser.tokens.expect(Kind.END, "nothing more", "give one fact at a time");
    return atom;
  }

  private void statement() {
    if (tokens.at(Kind.WORD)) {
      statements.add(formulas.clause());
    } else if (tokens.at(Kind.DIRECTIVE)) {
      directive(tokens.take());
    } else if (tokens.at(".") && tokens.peek(1).kind() == Kind.WORD) {
      SourceSpan span = tokens.peek().span().to(tokens.peek(1).span());
      throw span.error(
          "syntax error: unknown directive " + span.quoted(),
          "the directives are .decl, .input, .output, .printsize, .type, .plan and .pragma");
    } else {
      throw tokens.unexpected(
          "a directive, a fact or a rule",
          "a statement starts with `.decl` or the like, or a relation's name; comments with `//`");
    }
  }

  private void directive(Token directive) {
    SourceSpan span = directive.span();
    switch (directive.text()) {
      case ".decl" -> declaration();
      case ".input", ".output", ".printsize" ->
          ioStatement(direction(directive.text().substring(1)));
      case ".type" -> type();
      case ".number_type" -> subtypeOf(typeName(), "number");
      case ".symbol_type" -> subtypeOf(typeName(), "symbol");
      case ".plan" -> tokens.separated(",", this::planOrder);
      case ".pragma" -> pragma();
      case ".functor" -> throw UnsupportedFeature.FUNCTORS.at(span);
      case ".lattice" -> throw UnsupportedFeature.LATTICES.at(span);
      case ".limitsize" -> throw UnsupportedFeature.LIMIT_SIZE.at(span);
      case ".include", ".once" -> throw UnsupportedFeature.INCLUDE.at(span);
      default -> throw UnsupportedFeature.COMPONENTS.at(span);
    }
  }

  private void declaration() {
    List<Token> names = relationNames(DECLARATION_FORM);
    List<Statement.Column> columns = tokens.bracketed(this::column, DECLARATION_FORM);
    for (Token name : names) {
      if (OperatorSyntax.PREDICATES.containsKey(name.text())
          || name.is("true")
          || name.is("false")) {
        throw name.span()
            .error(name.describe() + " is a built-in condition", "choose another name");
      }
      statements.add(new Statement.Declaration(name, columns));
    }
    while (tokens.at("choice-domain") || (tokens.at(Kind.WORD) && !tokens.peek(1).is("("))) {
      qualifier(tokens.take(), names);
    }
  }

  private Statement.Column column() {
    Token first = tokens.expect(Kind.WORD, "a column's name", DECLARATION_FORM);
    Mark mark =
        switch (tokens.at(Kind.WORD) ? first.text() : "") {
          case "min", "max", "union", "count" ->
              Mark.valueOf(first.text().toUpperCase(Locale.ROOT));
          default -> Mark.NONE;
        };
    if (mark == Mark.NONE && tokens.at(Kind.WORD) && tokens.peek(1).is(":")) {
      throw first
          .span()
          .error(
              first.describe() + " is not a way to merge a column",
              "use min, max, union or count; take sums and means over a body: `sum x : { a(x) }`");
    }
    Token name = mark == Mark.NONE ? first : tokens.take();
    tokens.expect(":", DECLARATION_FORM);
    if (tokens.at("[")) {
      throw UnsupportedFeature.RECORDS.at(tokens.peek().span());
    }
    Token type = tokens.name("a type", "use number, unsigned, float, symbol or a declared type");
    if (tokens.at("<")) {
      throw UnsupportedFeature.LATTICES.at(tokens.peek().span());
    }
    return new Statement.Column(mark, name, type, tokens.spanSince(first));
  }

  private void qualifier(Token word, List<Token> relations) {
    switch (word.text()) {
      case "btree", "btree_delete", "brie", "inline", "no_inline", "magic", "no_magic" -> {}
      case "input", "output", "printsize" ->
          ioStatement(direction(word.text()), relations, List.of());
      case "eqrel" -> throw UnsupportedFeature.EQUIVALENCE.at(word.span());
      case "choice-domain" -> throw UnsupportedFeature.CHOICE.at(word.span());
      case "overridable" -> throw UnsupportedFeature.COMPONENTS.at(word.span());
      default ->
          throw word.span()
              .error(
                  "syntax error: unknown qualifier " + word.describe(),
                  "only a hint such as btree may follow a declaration; directives start with `.`");
    }
  }

  private void ioStatement(Direction direction) {
    List<Token> relations = relationNames("name a declared relation, as in `.output path`");
    ioStatement(
        direction,
        relations,
        tokens.at("(") ? tokens.bracketed(this::ioOption, PARAMETER_FORM) : List.of());
  }

  private void ioStatement(
      Direction direction, List<Token> relations, List<Statement.IoOption> options) {
    relations.forEach(name -> statements.add(new Statement.IoStatement(direction, name, options)));
  }

  private Statement.IoOption ioOption() {
    Token key = tokens.expect(Kind.WORD, "a parameter's name", PARAMETER_FORM);
    tokens.expect("=", PARAMETER_FORM);
    if (!tokens.at(Kind.STRING) && !tokens.at(Kind.WORD) && !tokens.at(Kind.INTEGER)) {
      throw tokens.missing("a value", "put the value in double quotes");
    }
    return new Statement.IoOption(key, tokens.take());
  }

  private void type() {
    Token name = typeName();
    if (tokens.accept("<:")) {
      statements.add(new Statement.Subtype(name, typeName()));
    } else if (tokens.accept("=")) {
      statements.add(new Statement.Union(name, tokens.separated("|", this::unionMember)));
    } else {
      subtypeOf(name, "symbol");
    }
  }

  private Token unionMember() {
    if (tokens.at("[")) {
      throw UnsupportedFeature.RECORDS.at(tokens.peek().span());
    }
    Token member = typeName();
    if (tokens.at("{")) {
      throw UnsupportedFeature.ALGEBRAIC_TYPES.at(member.span().to(tokens.peek().span()));
    }
    return member;
  }

  /** The older ways to declare a subtype do not name its parent. */
  private void subtypeOf(Token name, String primitive) {
    statements.add(new Statement.Subtype(name, new Token(Kind.WORD, primitive, name.span())));
  }

  private List<Token> planOrder() {
    tokens.expect(Kind.INTEGER, "a version", PLAN_FORM);
    tokens.expect(":", PLAN_FORM);
    return tokens.bracketed(
        () -> tokens.expect(Kind.INTEGER, "an atom's place", PLAN_FORM), PLAN_FORM);
  }

  private void pragma() {
    tokens.expect(Kind.STRING, "a string", "write `.pragma \"name\" \"value\"`");
    if (tokens.at(Kind.STRING)) {
      tokens.take();
    }
  }

  private List<Token> relationNames(String remedy) {
    return tokens.separated(",", () -> tokens.name("a relation's name", remedy));
  }

  private Token typeName() {
    return tokens.name("a type's name", TYPE_FORM);
  }

  private static Direction direction(String word) {
    return Direction.valueOf(word.toUpperCase(Locale.ROOT));
  }
}
