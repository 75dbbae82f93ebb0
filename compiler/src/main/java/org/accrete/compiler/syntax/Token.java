package org.accrete.compiler.syntax;

/**
 * A word, constant or mark of the text.
 *
 * @param text as written; for a string, its contents with escapes resolved
 */
public record Token(Kind kind, String text, SourceSpan span) {
  /** Keywords are words like any other: the parser knows them by where they stand. */
  public enum Kind {
    WORD,
    DIRECTIVE,
    INTEGER,
    /** The value of a {@code number} parameter. It takes another type only where one is needed. */
    NUMBER,
    UNSIGNED,
    FLOAT,
    STRING,
    PUNCTUATION,
    END
  }

  /** The same place with another name, as when a component's relation gets its prefix. */
  public Token renamed(String name) {
    return new Token(kind, name, span);
  }

  public boolean is(String expected) {
    return kind != Kind.STRING && text.equals(expected);
  }

  boolean isNumeral() {
    return kind == Kind.INTEGER || kind == Kind.UNSIGNED || kind == Kind.FLOAT;
  }

  String describe() {
    return kind == Kind.END ? "the end of the text" : span.quoted();
  }
}
