package org.accrete.compiler.link;

import java.util.List;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.syntax.Lexer;
import org.accrete.compiler.syntax.SourceText;
import org.accrete.compiler.syntax.Token;

/** Finds where a program's own text names a data set, whatever the query's options are. */
public final class DatasetMentions {
  private DatasetMentions() {}

  /**
   * Whether an input's option or a relation's prefix may mean the data set, or one of its tags. A
   * text that cannot be read may.
   */
  public static boolean mayName(String program, String dataset) {
    List<Token> tokens;
    try {
      tokens = Lexer.tokens(new SourceText("", program));
    } catch (ProgramError _) {
      return true;
    }
    String prefix = StoredRelations.identifier(dataset);
    for (int at = 0; at + 3 < tokens.size(); at++) {
      Token first = tokens.get(at);
      Token mark = tokens.get(at + 1);
      if ((first.is("dataset") && mark.is("=") && begins(tokens.get(at + 2), dataset, '@'))
          || (mark.is(".") && begins(first, prefix, '_') && tokens.get(at + 3).is("("))) {
        return true;
      }
    }
    return false;
  }

  private static boolean begins(Token token, String name, char beforeTag) {
    return (token.text() + beforeTag).startsWith(name + beforeTag);
  }
}
