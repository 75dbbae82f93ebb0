package org.accrete.formats.text;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A comment, read as a list of names.
 *
 * @param isDelimited whether they are separated as the rows' fields are. numpy writes the header
 *     that it is given, which may have blanks where the rows have commas, but so has any sentence.
 */
record CommentedHeader(List<String> names, boolean isDelimited) {
  /** No column is called by these, but for "in" beside "out". */
  private static final Set<String> PROSE =
      Set.of(
          "the", "is", "are", "was", "were", "has", "have", "in", "of", "with", "and", "for",
          "each", "its", "their", "versus");

  static CommentedHeader of(String comment, TextDialect dialect) {
    String text =
        HeaderChecks.bareNames(
                comment.replaceFirst("^\\s*+(?:" + Pattern.quote(dialect.comment()) + ")++", ""))
            .strip();
    boolean rowsHaveBlanks = dialect.delimiter().matches(" *");
    boolean hasDelimiter = !rowsHaveBlanks && text.contains(dialect.delimiter());
    return new CommentedHeader(
        Arrays.stream(text.split(hasDelimiter ? Pattern.quote(dialect.delimiter()) : "[,\\s]+", -1))
            .map(name -> name.strip().replace("\"", ""))
            .toList(),
        rowsHaveBlanks || hasDelimiter);
  }

  /** False if it has a number or a phrase, as a remark may. */
  boolean hasOnlyNames() {
    return names.stream().noneMatch(name -> name.contains(" ") || HeaderChecks.isNumeric(name));
  }

  /** Whether a word that joins the parts of a sentence stands among others, and is no column's. */
  boolean readsAsSentence(List<String> columns) {
    return !names.contains("out")
        && names.stream()
            .limit(Math.max(0, names.size() - 1))
            .anyMatch(word -> PROSE.contains(word) && !columns.contains(word));
  }
}
