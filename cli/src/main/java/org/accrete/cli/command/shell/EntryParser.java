package org.accrete.cli.command.shell;

import java.util.List;
import java.util.Set;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.syntax.Lexer;
import org.accrete.compiler.syntax.SourceText;
import org.accrete.compiler.syntax.Token;
import org.jline.reader.EOFError;
import org.jline.reader.ParsedLine;
import org.jline.reader.impl.DefaultParser;

/** Says whether Enter ends an entry or starts its next line, and which word is being completed. */
final class EntryParser extends DefaultParser {
  /** These end with a dot, as rules do. */
  private static final Set<String> STARTS_OF_CLAUSES = Set.of("?", ".error");

  EntryParser() {
    setEscapeChars(new char[0]);
    setQuoteChars(new char[0]);
  }

  /**
   * Text that cannot be mended by going on is complete too, so that its error is shown.
   *
   * @param atPrompt if so, a blank line gives an unfinished entry up; in a script it means nothing
   */
  static boolean isComplete(String entry, boolean atPrompt) {
    if (entry.strip().startsWith("\\")) {
      return true;
    }
    List<Token> tokens;
    try {
      tokens = Lexer.tokens(new SourceText("", entry));
    } catch (ProgramError error) {
      return !error.diagnostics().getFirst().message().contains("comment never ends");
    }
    if (atPrompt && entry.endsWith("\n\n")) {
      return true;
    }
    int open = 0;
    boolean inClause = false;
    for (Token token : tokens) {
      open += token.is("(") || token.is("{") ? 1 : token.is(")") || token.is("}") ? -1 : 0;
      inClause |= open == 0 && (token.is(":-") || STARTS_OF_CLAUSES.stream().anyMatch(token::is));
    }
    if (open > 0 || tokens.size() == 1) {
      return open <= 0;
    }
    Token last = tokens.get(tokens.size() - 2);
    boolean isFact = tokens.getFirst().kind() == Token.Kind.WORD && last.is(")");
    return last.is(".") || !(inClause || isFact || last.is(","));
  }

  @Override
  public ParsedLine parse(String line, int cursor, ParseContext context) {
    if (context == ParseContext.ACCEPT_LINE && !isComplete(line + "\n", true)) {
      throw new EOFError(-1, cursor, "the entry is not finished");
    }
    return super.parse(line, cursor, context);
  }

  @Override
  public boolean isDelimiterChar(CharSequence text, int position) {
    char next = text.charAt(position);
    return !Character.isLetterOrDigit(next) && "_.\\$".indexOf(next) < 0;
  }
}
