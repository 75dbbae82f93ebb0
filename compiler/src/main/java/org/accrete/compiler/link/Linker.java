package org.accrete.compiler.link;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.accrete.compiler.expand.Expander;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.syntax.Lexer;
import org.accrete.compiler.syntax.Parser;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.compiler.syntax.SourceText;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.rows.RelationSchema;

/** Writes what a program depends on into its text. The result needs no more linking. */
public final class Linker {
  /** The title of the last section of a linked text, which says where its stored relations are. */
  public static final String STORED_RELATIONS = "<stored relations>";

  private static final Pattern NUMERAL =
      Pattern.compile(
          "-?(?:0x\\p{XDigit}++u?|0b[01]++u?|\\d++(?:u|(?:\\.\\d++)?(?:[eE][+-]?\\d++)?))");

  /** The name of a relation or a parameter. Nothing else may be pasted into a program. */
  private static final Pattern NAME =
      Pattern.compile("[A-Za-z_?][\\w?]*+(?:\\.[A-Za-z_?][\\w?]*+)*+");

  private Linker() {}

  /**
   * The text with its included files in place.
   *
   * @throws ProgramError if one is missing
   */
  public static String include(String name, String text, IncludedFiles files) {
    return IncludeExpansion.expand(name, text, files);
  }

  /**
   * The text with its included files in place, and the options as statements after it.
   *
   * @param catalogue gives a data set's relations; it is asked only if they matter
   * @throws ProgramError if the text cannot be parsed, its files clash, or the options do not fit
   *     it
   */
  public static String link(
      String name,
      String text,
      IncludedFiles files,
      LinkOptions options,
      Function<String, List<RelationSchema>> catalogue) {
    String whole = include(name, text, files);
    SourceText source = new SourceText(name, whole);
    List<Statement> written = Expander.instantiate(Parser.program(source));
    List<Statement> statements = new ArrayList<>(Expander.flatten(written));
    ClashingDefinitions.check(written, options.only());
    requireErrorChecks(statements);
    if (options.equals(LinkOptions.NONE)) {
      return whole + Links.sectionAfter(whole, List.of());
    }
    if (!options.only().isEmpty() && statements.removeIf(Statement.Only.class::isInstance)) {
      whole = withoutOnly(source, written);
    }
    List<String> parameters = new ArrayList<>();
    new TreeMap<>(options.parameters())
        .forEach((key, value) ->
            parameters.add(
                ".param %s = %s"
                    .formatted(name("parameters", key), constant(key, value, statements))));
    return whole
        + section(SourceText.PARAMETERS, parameters)
        + section(
            "<outputs>",
            options.only().stream().map(relation -> ".only " + name("outputs", relation)).toList())
        + Links.sectionAfter(
            whole, new StoredRelations(statements, options, catalogue).statements());
  }

  /** Only the programs that {@code why} writes may do without them, and those are not linked. */
  private static void requireErrorChecks(List<Statement> statements) {
    if (Statement.Pragma.disabledPasses(statements).contains(Program.ERROR_CHECKS)) {
      throw option("disable-passes", Program.ERROR_CHECKS)
          .error(
              "the checks for errors cannot be disabled",
              "guard the operation that fails with a test");
    }
  }

  /** The text with spaces for each name in an {@code .only}, and for the word or comma before. */
  private static String withoutOnly(SourceText source, List<Statement> statements) {
    TreeMap<Integer, SourceSpan> tokens = new TreeMap<>();
    Lexer.tokens(source).forEach(token -> tokens.put(token.span().start(), token.span()));
    char[] text = source.text().toCharArray();
    for (Statement statement : statements) {
      if (statement instanceof Statement.Only(Token name)) {
        SourceSpan before = tokens.headMap(name.span().start(), false).lastEntry().getValue();
        Arrays.fill(text, before.start(), before.end(), ' ');
        Arrays.fill(text, name.span().start(), name.span().end(), ' ');
      }
    }
    return new String(text);
  }

  /** A symbol, as a program writes it. */
  public static String quoted(String text) {
    return Lexer.quoted(text);
  }

  /** A place for errors in an option, which has none in the program. */
  static SourceSpan option(String option, String given) {
    return new SourceSpan(new SourceText("<" + option + ">", given), 0, given.length());
  }

  private static String name(String option, String name) {
    if (!NAME.matcher(name).matches()) {
      throw option(option, name).error("this is not a name", "write it as the program does");
    }
    return name;
  }

  /** What is no numeral is quoted, for the checker to refuse if the parameter is numeric. */
  private static String constant(String name, String value, List<Statement> statements) {
    boolean isSymbol =
        statements.stream()
            .anyMatch(each ->
                each instanceof Statement.Parameter declared
                    && declared.name().is(name)
                    && declared.type().filter(type -> type.is("symbol")).isPresent());
    return !isSymbol && NUMERAL.matcher(value).matches() ? value : quoted(value);
  }

  private static String section(String title, List<String> lines) {
    return lines.isEmpty()
        ? ""
        : "\n" + SourceText.lineMarker(title, 1) + String.join("\n", lines) + "\n";
  }
}
