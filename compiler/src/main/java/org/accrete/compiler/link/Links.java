package org.accrete.compiler.link;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.accrete.compiler.expand.Expander;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.syntax.Parser;
import org.accrete.compiler.syntax.SourceText;
import org.accrete.compiler.syntax.Statement;
import org.accrete.core.rows.RelationSchema;

/**
 * What a linked text owes to the data sets as they were when it was linked.
 *
 * @param section the end of the text, which declares its stored relations and says where they are
 * @param lookups those whose outcome the section rests on, beyond the rows that the query reads
 */
public record Links(String section, List<Lookup> lookups) {
  public static final Links NONE = new Links("", List.of());

  /** What a section begins with. */
  public static final String HEADING = "\n" + SourceText.lineMarker(Linker.STORED_RELATIONS, 1);

  /**
   * A place in which one of the program's relations was looked for.
   *
   * @param columns the names that it was declared with from there, or nothing if it was not there
   */
  public record Lookup(
      String name, String dataset, String relation, Optional<List<String>> columns) {}

  /** Those of a text that was linked with these options. */
  public static Links of(String name, String linked, LinkOptions options) {
    String source = sourceOf(linked, options);
    String section = linked.substring(source.length());
    return new Links(
        section,
        parse(name, source, options, _ -> List.of())
            .lookups(parse(name, section, options, _ -> List.of())));
  }

  /** A linked text without its section. It still has its included files and parameters. */
  public static String sourceOf(String linked, LinkOptions options) {
    int start = linked.lastIndexOf(HEADING);
    // Given no data set, the linker names none, so such a section came with the program.
    boolean isOwn = options.datasets().isEmpty() && linked.indexOf("(dataset=", start) >= 0;
    return start < 0 || isOwn ? linked : linked.substring(0, start);
  }

  /**
   * The text as {@link Linker#link} would write it now. A relation that has gone keeps its links,
   * and is missed only if the query reads it.
   *
   * @throws ProgramError if the program no longer fits the data sets
   */
  public static String renew(
      String name,
      String linked,
      LinkOptions options,
      Function<String, List<RelationSchema>> catalogue) {
    String source = sourceOf(linked, options);
    List<String> former = linked.substring(source.length()).lines().toList();
    return source + sectionAfter(source, parse(name, source, options, catalogue).renewed(former));
  }

  /**
   * The names by which a program knows the columns of a stored relation that it does not declare.
   */
  public static List<String> columnsOf(RelationSchema stored) {
    return StoredRelations.columnsOf(stored);
  }

  /** A program that was copied from a linked text gets a section even if that is empty. */
  static String sectionAfter(String source, List<String> statements) {
    return statements.isEmpty() && !source.contains(HEADING)
        ? ""
        : HEADING + String.join("\n", statements) + "\n";
  }

  private static StoredRelations parse(
      String name,
      String text,
      LinkOptions options,
      Function<String, List<RelationSchema>> catalogue) {
    List<Statement> written = Expander.instantiate(Parser.program(new SourceText(name, text)));
    return new StoredRelations(Expander.flatten(written), options, catalogue);
  }
}
