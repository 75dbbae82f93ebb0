package org.accrete.compiler.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.accrete.compiler.expand.Expander;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.syntax.Lexer;
import org.accrete.compiler.syntax.Parser;
import org.accrete.compiler.syntax.SourceText;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;

/** Finds the faults of release 0.2.0 in a text that it linked. It errs towards suspicion. */
public final class EarlierLinking {
  /** The library's files that have been corrected since. */
  private static final Set<String> CORRECTED =
      Set.of(
          "ex-situ",
          "gadget4-trees",
          "infall",
          "merger-rates",
          "overlap-trees",
          "particle-lineage",
          "particle-path",
          "parts/linked-catalogue",
          "parts/merger-ratios",
          "parts/redshifts",
          "sublink-trees");

  private static final Pattern LONE_RETURN = Pattern.compile("\r(?!\n)");

  private final SourceText source;
  private final LinkOptions options;

  /** The text is without its section of stored relations. */
  public EarlierLinking(String name, String text, LinkOptions options) {
    this.source = new SourceText(name, text);
    this.options = options;
  }

  public static boolean isCorrected(String libraryProgram) {
    return CORRECTED.contains(libraryProgram);
  }

  /** Whether the text itself is at fault, so that running it again would correct nothing. */
  public boolean isFaulty() {
    return includesCorrectedFile() || hasMisreadString() || ignoresAnOption();
  }

  /** Whether the text may mean something else now. */
  public boolean wasMisunderstood() {
    return LONE_RETURN.matcher(source.text()).find() || setsAParameterTwice() || sharesAPrefix();
  }

  /** Such as an edited copy of a part of the library. */
  public boolean includesUsersFile() {
    return Lexer.tokens(source).stream()
        .map(token -> token.span().position().file())
        .anyMatch(file -> !file.equals(source.mainFile()) && !file.startsWith("<"));
  }

  private boolean includesCorrectedFile() {
    return CORRECTED.stream()
        .map(name -> IncludeExpansion.LIBRARY + name + LibrarySources.ENDING)
        .anyMatch(file -> source.text().contains(SourceText.lineMarker(file, 1)));
  }

  private boolean hasMisreadString() {
    String replacement = UTF_8.newDecoder().replacement();
    return Lexer.tokens(source).stream()
        .anyMatch(token -> token.kind() == Token.Kind.STRING && token.text().contains(replacement));
  }

  private boolean ignoresAnOption() {
    StoredRelations relations = new StoredRelations(statements(), options, _ -> List.of());
    try {
      options.use().forEach(relations::requireEffect);
      return false;
    } catch (ProgramError _) {
      return true;
    }
  }

  private boolean setsAParameterTwice() {
    List<String> set =
        statements().stream()
            .filter(Statement.Parameter.class::isInstance)
            .map(Statement.Parameter.class::cast)
            .filter(each -> each.type().isEmpty())
            .map(Statement.Parameter::name)
            .filter(name -> !name.span().position().file().equals(SourceText.PARAMETERS))
            .map(Token::text)
            .toList();
    return Set.copyOf(set).size() < set.size();
  }

  private boolean sharesAPrefix() {
    List<String> prefixes =
        options.datasets().stream()
            .distinct()
            .filter(dataset -> DatasetMentions.mayName(source.text(), dataset))
            .map(StoredRelations::identifier)
            .toList();
    return Set.copyOf(prefixes).size() < prefixes.size();
  }

  private List<Statement> statements() {
    return Expander.flatten(Expander.instantiate(Parser.program(source)));
  }
}
