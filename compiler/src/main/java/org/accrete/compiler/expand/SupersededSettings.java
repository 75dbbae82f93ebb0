package org.accrete.compiler.expand;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.accrete.compiler.syntax.Lexer;
import org.accrete.compiler.syntax.SourceText;
import org.accrete.compiler.syntax.Token;

/** Makes a file of a program in which each setting of a parameter replaced the one before. */
public final class SupersededSettings {
  private SupersededSettings() {}

  /** The text with only the last setting of each parameter. It must be well formed. */
  public static String remove(String text) {
    SourceText source = new SourceText(SourceText.SHELL_SESSION, text);
    List<Token> tokens = Lexer.tokens(source);
    StringBuilder kept = new StringBuilder(source.text());
    Set<String> setLater = new HashSet<>();
    for (int at = tokens.size() - 1; at >= 0; at--) {
      if (tokens.get(at).is(".param")
          && tokens.get(at + 2).is("=")
          && !setLater.add(tokens.get(at + 1).text())) {
        Token value = tokens.get(tokens.get(at + 3).is("-") ? at + 4 : at + 3);
        kept.delete(tokens.get(at).span().start(), value.span().end());
      }
    }
    return kept.toString();
  }
}
