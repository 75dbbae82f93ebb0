package org.accrete.compiler.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.accrete.compiler.program.Relation.Mark;
import org.accrete.compiler.syntax.Statement.Direction;
import org.accrete.compiler.syntax.Token.Kind;

/** Parses a program's statements. It stops at the first error, as later ones are mostly echoes. */
public final class Parser {
  private static final String DECLARATION_FORM = "write `.decl edge(from: number, to: number)`";
  private static final String TYPE_FORM = "write `.type Id <: number` or `.type Either = A | B`";
  private static final String OPTION_FORM = "write `.input a(filename=\"a.csv\", headers=true)`";
  private static final String PARAM_FORM = "write `.param min_shared: number = 10`";
  private static final String ERROR_FORM = "write `.error \"halo {h} has no mass\" :- halo(h, 0).`";
  private static final String COMPONENT_FORM =
      "write `.comp Graph<T> { ... }` and `.init g = Graph<number>`";
  private static final String PLAN_FORM = "write `.plan 0:(2,1)`, or remove it: it changes nothing";

  private final TokenStream tokens;
  private final FormulaParser formulas;

  /** Those of the program, or of the component that is being parsed. */
  private List<Statement> statements = new ArrayList<>();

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

  /** The names of the built-in functions. */
  public static List<String> functions() {
    return List.copyOf(OperatorSyntax.CALLS.keySet());
  }

  private void statement() {
    if (tokens.at("?") && tokens.peek(1).is("-")) {
      int mark = tokens.mark();
      Token first = tokens.take();
      tokens.take();
      statements.add(formulas.query(first, mark));
    } else if (tokens.at(Kind.WORD)) {
      statements.add(formulas.clause());
    } else if (tokens.at(Kind.DIRECTIVE)) {
      directive(tokens.take());
    } else if (tokens.at(".") && tokens.peek(1).kind() == Kind.WORD) {
      SourceSpan span = tokens.peek().span().to(tokens.peek(1).span());
      throw span.error(
          "syntax error: unknown directive " + span.quoted(),
          "the directives are .decl, .input, .output, .printsize, .only, .type, .param, .error,"
              + " .include, .comp, .init, .plan and .pragma");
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
      case ".comp" -> statements.add(tokens.nested(this::component));
      case ".init" -> instance();
      case ".param" -> parameter();
      case ".error" -> assertion(directive);
      case ".only" ->
          relationNames("name a relation, as in `.only path`")
              .forEach(name -> statements.add(new Statement.Only(name)));
      case ".once" -> {}
      case ".override" ->
          throw span.error("`.override` belongs inside a component", COMPONENT_FORM);
      default ->
          throw tokens.missing("a file's name in double quotes", "write `.include \"tree.dl\"`");
    }
  }

  private Statement component() {
    Statement.ComponentType type = componentType();
    List<Statement.ComponentType> bases =
        tokens.accept(":") ? tokens.separated(",", this::componentType) : List.of();
    tokens.expect("{", COMPONENT_FORM);
    List<Statement> enclosing = statements;
    List<Statement> body = new ArrayList<>();
    List<Token> overrides = new ArrayList<>();
    statements = body;
    while (!tokens.at("}") && !tokens.at(Kind.END)) {
      if (tokens.accept(".override")) {
        overrides.addAll(relationNames("name a relation of a base component"));
      } else {
        statement();
      }
    }
    tokens.expect("}", "close the component opened at " + type.name().span().position());
    statements = enclosing;
    return new Statement.Component(type, bases, overrides, body);
  }

  private void instance() {
    Token name = tokens.expect(Kind.WORD, "the instance's name", COMPONENT_FORM);
    tokens.expect("=", COMPONENT_FORM);
    statements.add(new Statement.Instance(name, componentType()));
  }

  private Statement.ComponentType componentType() {
    Token name = tokens.expect(Kind.WORD, "a component's name", COMPONENT_FORM);
    List<Token> arguments = List.of();
    if (tokens.accept("<")) {
      arguments = tokens.separated(",", this::typeName);
      tokens.expect(">", COMPONENT_FORM);
    }
    return new Statement.ComponentType(name, arguments);
  }

  private void parameter() {
    Token name = tokens.expect(Kind.WORD, "the parameter's name", PARAM_FORM);
    Optional<Token> type = tokens.accept(":") ? Optional.of(typeName()) : Optional.empty();
    tokens.expect("=", PARAM_FORM);
    Token first = tokens.peek();
    String sign = tokens.accept("-") ? "-" : "";
    if (!tokens.peek().isNumeral() && !(sign.isEmpty() && tokens.at(Kind.STRING))) {
      throw tokens.missing("a constant", PARAM_FORM);
    }
    Token value = tokens.take();
    statements.add(
        new Statement.Parameter(
            name,
            type,
            new Argument.Constant(value.kind(), sign + value.text(), tokens.spanSince(first))));
  }

  private void assertion(Token directive) {
    int mark = tokens.mark() - 1;
    Token message = tokens.expect(Kind.STRING, "a message in double quotes", ERROR_FORM);
    tokens.expect(":-", ERROR_FORM);
    statements.add(new Statement.Assertion(message, formulas.headless(directive, mark)));
  }

  private void declaration() {
    List<Token> names = relationNames(DECLARATION_FORM);
    List<Statement.Column> columns = tokens.bracketed(this::column, DECLARATION_FORM);
    boolean overridable = false;
    while (tokens.at("choice-domain")
        || (tokens.at(Kind.WORD) && !tokens.at("?") && !tokens.peek(tokens.nameLength()).is("("))) {
      overridable |= tokens.at("overridable");
      qualifier(tokens.take(), names);
    }
    for (Token name : names) {
      if (OperatorSyntax.PREDICATES.containsKey(name.text())
          || name.is("true")
          || name.is("false")) {
        throw name.span()
            .error(name.describe() + " is a built-in condition", "choose another name");
      }
      statements.add(new Statement.Declaration(name, columns, overridable));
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
      case "overridable" -> {}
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
        tokens.at("(") ? tokens.bracketed(this::ioOption, OPTION_FORM) : List.of());
  }

  private void ioStatement(
      Direction direction, List<Token> relations, List<Statement.IoOption> options) {
    relations.forEach(name -> statements.add(new Statement.IoStatement(direction, name, options)));
  }

  private Statement.IoOption ioOption() {
    Token key = tokens.expect(Kind.WORD, "a parameter's name", OPTION_FORM);
    tokens.expect("=", OPTION_FORM);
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
    Token key = tokens.expect(Kind.STRING, "a string", "write `.pragma \"name\" \"value\"`");
    statements.add(
        new Statement.Pragma(key.text(), tokens.at(Kind.STRING) ? tokens.take().text() : ""));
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
