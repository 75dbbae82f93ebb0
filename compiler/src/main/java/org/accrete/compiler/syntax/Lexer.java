package org.accrete.compiler.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.ProgramLimits;
import org.accrete.compiler.syntax.Token.Kind;
import org.accrete.core.query.Cancellation;

/** Cuts text into tokens, and drops spaces and comments. */
public final class Lexer {
  private static final Pattern BLANK = Pattern.compile("\\s++|//[^\\r\\n]*+");
  private static final Pattern WORD = Pattern.compile("choice-domain\\b|[A-Za-z_?][\\w?]*+");
  private static final Pattern NUMERAL =
      Pattern.compile("0x\\p{XDigit}++u?|0b[01]++u?|\\d++(?:u|(\\.\\d++)?([eE][+-]?\\d++)?)");
  private static final Pattern PUNCTUATION =
      Pattern.compile(":-|<:|<=|>=|!=|[-+*/%^(){}\\[\\],;:.<>=!|$@]");

  /** In {@code a(1).input(2).} the dot ends a fact, so no directive is followed by a bracket. */
  private static final Pattern DIRECTIVE =
      Pattern.compile(
          "\\.(?:decl|input|output|printsize|type|number_type|symbol_type|plan|pragma"
              + "|comp|init|override|functor|lattice|limitsize|include|once|param|error|only)(?![\\w?(])");

  private static final String ESCAPES = "\"'\\abfnrtv";
  private static final String ESCAPED = "\"'\\\007\b\f\n\r\t\013";

  private final SourceText source;
  private final String text;
  private final Matcher matcher;
  private final List<Token> tokens = new ArrayList<>();
  private int offset;

  private Lexer(SourceText source) {
    this.source = source;
    this.text = source.text();
    this.matcher = BLANK.matcher(text);
  }

  /** The last token is always {@link Kind#END}. */
  public static List<Token> tokens(SourceText source) {
    Lexer lexer = new Lexer(source);
    while (lexer.offset < lexer.text.length()) {
      lexer.step();
    }
    int end = lexer.tokens.isEmpty() ? 0 : lexer.tokens.getLast().span().end();
    lexer.tokens.add(new Token(Kind.END, "", new SourceSpan(source, end, end)));
    return lexer.tokens;
  }

  /** The string constant that reads as this text, with every escape that the language has. */
  public static String quoted(String text) {
    StringBuilder quoted = new StringBuilder("\"");
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      int escape = next == '\'' ? -1 : ESCAPED.indexOf(next);
      if (escape < 0) {
        quoted.append(next);
      } else {
        quoted.append('\\').append(ESCAPES.charAt(escape));
      }
    }
    return quoted.append('"').toString();
  }

  /** Most characters settle at once which pattern to try, or that none is needed. */
  private void step() {
    char next = text.charAt(offset);
    if (next == ' ' || next == '\n') {
      offset++;
    } else if ("(),;{}=".indexOf(next) >= 0) {
      add(Kind.PUNCTUATION, String.valueOf(next), offset + 1);
    } else if (!Character.isLetter(next)
        && (lookingAt(BLANK)
            || (SourceText.beginsLine(text, offset) && lookingAt(SourceText.LINE_MARKER)))) {
      offset = matcher.end();
    } else if (text.startsWith("/*", offset)) {
      skipComment();
    } else if (lookingAt(WORD)) {
      add(Kind.WORD, matcher.group(), matcher.end());
    } else if (lookingAt(NUMERAL)) {
      numeral();
    } else if (lookingAt(DIRECTIVE)) {
      add(Kind.DIRECTIVE, matcher.group(), matcher.end());
    } else if (lookingAt(PUNCTUATION)) {
      add(Kind.PUNCTUATION, matcher.group(), matcher.end());
    } else if (text.charAt(offset) == '"') {
      string();
    } else {
      throw strayCharacter();
    }
  }

  private void skipComment() {
    int close = text.indexOf("*/", offset + 2);
    if (close < 0) {
      throw spanTo(offset + 2).error("this comment never ends", "close it with `*/`");
    }
    offset = close + 2;
  }

  private void numeral() {
    String digits = matcher.group();
    if (digits.endsWith("u")) {
      add(Kind.UNSIGNED, digits.substring(0, digits.length() - 1), matcher.end());
    } else {
      boolean whole = matcher.group(1) == null && matcher.group(2) == null;
      add(whole ? Kind.INTEGER : Kind.FLOAT, digits, matcher.end());
    }
  }

  private void string() {
    StringBuilder contents = new StringBuilder();
    for (int at = offset + 1; at < text.length() && text.charAt(at) != '\n'; at++) {
      char next = text.charAt(at);
      if (next == '"') {
        add(Kind.STRING, contents.toString(), at + 1);
        return;
      }
      // Any other backslash stays, so that "\d+" is the pattern it appears to be.
      int escape =
          next == '\\' && at + 1 < text.length() ? ESCAPES.indexOf(text.charAt(at + 1)) : -1;
      if (escape >= 0) {
        next = ESCAPED.charAt(escape);
        at++;
      }
      contents.append(next);
    }
    throw spanTo(offset + 1).error("this string never ends", "close it with `\"` on the same line");
  }

  private ProgramError strayCharacter() {
    int character = text.codePointAt(offset);
    SourceSpan span = spanTo(offset + Character.charCount(character));
    if (character == '#') {
      return UnsupportedFeature.PREPROCESSOR.at(
          lookingAt(Pattern.compile("#\\w*+")) ? spanTo(matcher.end()) : span);
    }
    String remedy =
        switch (character) {
          case '\'', '\u2018', '\u2019', '\u201C', '\u201D' -> "put symbols in plain double quotes";
          case '&' -> "write `,` between conditions, or `band` for a bitwise and";
          case '~' -> "write `!` to negate a condition, or `bnot` to flip bits";
          default -> "remove it, or put it inside a string or a comment";
        };
    boolean visible = character > ' ' && character < 0x7F;
    String name = visible ? span.quoted() : "U+%04X".formatted(character);
    return span.error("syntax error: unexpected character " + name, remedy);
  }

  private boolean lookingAt(Pattern pattern) {
    return matcher.usePattern(pattern).region(offset, text.length()).lookingAt();
  }

  private void add(Kind kind, String contents, int end) {
    if (tokens.size() == ProgramLimits.MAX_TOKENS) {
      throw spanTo(end)
          .error(
              "the program has more than " + ProgramLimits.MAX_TOKENS + " words, numbers and signs",
              "move its facts to `.input` files");
    }
    Cancellation.check();
    tokens.add(new Token(kind, contents, spanTo(end)));
    offset = end;
  }

  private SourceSpan spanTo(int end) {
    return new SourceSpan(source, offset, end);
  }
}
