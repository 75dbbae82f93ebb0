package org.accrete.compiler.syntax;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.ProgramLimits;
import org.accrete.compiler.syntax.Token.Kind;

/** The parsers' place in the text. Brackets are paired beforehand, so nothing is parsed twice. */
final class TokenStream {

  private final List<Token> tokens;
  private final int[] closingBracket;
  private final boolean[] holdsComma;
  private int next;
  private int depth;

  TokenStream(SourceText source) {
    tokens = withSignsApart(Lexer.tokens(source));
    closingBracket = new int[tokens.size()];
    holdsComma = new boolean[tokens.size()];
    Arrays.fill(closingBracket, tokens.size());
    Deque<Integer> open = new ArrayDeque<>();
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.is("(") || token.is("{")) {
        open.push(index);
      } else if (!open.isEmpty() && (token.is(")") || token.is("}"))) {
        closingBracket[open.pop()] = index;
      } else if (!open.isEmpty() && token.is(",")) {
        holdsComma[open.element()] = true;
      }
    }
  }

  /** In {@code halo(descendant:-1)}, the {@code :-} ends a column's name and begins its value. */
  private static List<Token> withSignsApart(List<Token> lexed) {
    List<Token> apart = new ArrayList<>();
    for (int index = 0; index < lexed.size(); index++) {
      Token token = lexed.get(index);
      if (token.is(":-")
          && index > 1
          && lexed.get(index - 1).kind() == Kind.WORD
          && (lexed.get(index - 2).is("(") || lexed.get(index - 2).is(","))) {
        for (int at = token.span().start(); at < token.span().end(); at++) {
          SourceSpan span = new SourceSpan(token.span().source(), at, at + 1);
          apart.add(new Token(Kind.PUNCTUATION, span.text(), span));
        }
      } else {
        apart.add(token);
      }
    }
    return apart;
  }

  Token peek() {
    return peek(0);
  }

  Token peek(int ahead) {
    return tokens.get(Math.min(next + ahead, tokens.size() - 1));
  }

  /** The token after the bracket that closes the one {@code ahead} of here. */
  Token afterBrackets(int ahead) {
    return peek(closingBracket[next + ahead] + 1 - next);
  }

  /** Whether a bracket opens here and directly holds a comma. */
  boolean atArgumentList() {
    return at("(") && holdsComma[next];
  }

  boolean at(String text) {
    return peek().is(text);
  }

  boolean at(Kind kind) {
    return peek().kind() == kind;
  }

  Token take() {
    Token token = peek();
    next = Math.min(next + 1, tokens.size() - 1);
    return token;
  }

  boolean accept(String text) {
    boolean found = at(text);
    if (found) {
      take();
    }
    return found;
  }

  void expect(String text, String remedy) {
    if (!accept(text)) {
      throw missing("`" + text + "`", remedy);
    }
  }

  Token expect(Kind kind, String what, String remedy) {
    if (!at(kind)) {
      throw missing(what, remedy);
    }
    return take();
  }

  /** The name of a relation, a type or a component, which may be dotted: {@code graph.edge}. */
  Token name(String what, String remedy) {
    int length = nameLength();
    Token first = expect(Kind.WORD, what, remedy);
    next += length - 1;
    return new Token(Kind.WORD, spanSince(first).text(), spanSince(first));
  }

  /** How many tokens the name that starts here has. A dot with a space beside it ends a rule. */
  int nameLength() {
    int length = 1;
    while (true) {
      if (adjoins(length) && peek(length).kind() == Kind.DIRECTIVE) {
        length++;
      } else if (adjoins(length)
          && peek(length).is(".")
          && adjoins(length + 1)
          && peek(length + 1).kind() == Kind.WORD) {
        length += 2;
      } else {
        return length;
      }
    }
  }

  private boolean adjoins(int ahead) {
    return peek(ahead).span().start() == peek(ahead - 1).span().end();
  }

  <T> List<T> separated(String separator, Supplier<T> item) {
    List<T> items = new ArrayList<>();
    do {
      items.add(item.get());
    } while (accept(separator));
    return List.copyOf(items);
  }

  /** Items between round brackets, separated by commas; perhaps none. */
  <T> List<T> bracketed(Supplier<T> item, String remedy) {
    expect("(", remedy);
    List<T> items = at(")") ? List.of() : separated(",", item);
    if (!accept(")")) {
      throw missing("`,` or `)`", remedy);
    }
    return items;
  }

  /** Parses one level deeper. Every cycle of the grammar passes through here. */
  <T> T nested(Supplier<T> part) {
    if (++depth > ProgramLimits.MAX_DEPTH) {
      throw tooDeep(peek().span());
    }
    T result = part.get();
    depth--;
    return result;
  }

  static ProgramError tooDeep(SourceSpan span) {
    return span.error(
        "this is nested more than " + ProgramLimits.MAX_DEPTH + " deep",
        "name its parts with `=`, or split the rule");
  }

  SourceSpan spanSince(Token first) {
    return first.span().to(tokens.get(next - 1).span());
  }

  int mark() {
    return next;
  }

  /** The text since a mark, with one space for each run of spaces and comments. */
  String textSince(int mark) {
    StringBuilder text = new StringBuilder();
    for (int index = mark; index < next; index++) {
      SourceSpan span = tokens.get(index).span();
      boolean apart = index > mark && tokens.get(index - 1).span().end() < span.start();
      text.append(apart ? " " : "").append(span.text());
    }
    return text.toString();
  }

  ProgramError unexpected(String expected, String remedy) {
    return syntaxError(peek().span(), expected, remedy);
  }

  /** As {@link #unexpected}, but something forgotten at the end of a line is reported there. */
  ProgramError missing(String expected, String remedy) {
    SourceSpan last = tokens.get(Math.max(0, next - 1)).span();
    boolean lineEnded = last.position().line() < peek().span().position().line();
    SourceSpan place =
        lineEnded ? new SourceSpan(last.source(), last.end(), last.end()) : peek().span();
    return syntaxError(place, expected, remedy);
  }

  private ProgramError syntaxError(SourceSpan place, String expected, String remedy) {
    return place.error(
        "syntax error: expected " + expected + ", found " + peek().describe(), remedy);
  }
}
