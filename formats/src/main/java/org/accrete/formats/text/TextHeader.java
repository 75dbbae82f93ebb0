package org.accrete.formats.text;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;

/**
 * What precedes a file's rows.
 *
 * @param names the header's, or none
 * @param end the offset at which the rows begin
 * @param trees how many a consistent-trees file says that it has
 */
record TextHeader(List<String> names, long end, OptionalLong trees) {

  static TextHeader read(TextFile file, FileDirective directive, TextDialect dialect) {
    HeaderChecks checks = new HeaderChecks(directive, dialect);
    long start = file.firstLineOffset();
    return switch (dialect.header()) {
      case NONE -> file.read(start, lines -> none(lines, checks));
      case SKIPPED, NAMES ->
          file.read(start, lines -> new HeaderSearch(lines, checks).belowTitles())
              .orElseGet(() -> file.read(start, lines -> new HeaderSearch(lines, checks).atTop()));
      case HALO_FINDER -> file.read(start, lines -> consistentTrees(file, lines, dialect));
    };
  }

  private static TextHeader none(LineBuffer lines, HeaderChecks checks) throws IOException {
    long start = lines.offset();
    ColumnLegend legend = new ColumnLegend(checks.directive(), checks.dialect());
    legend.readFrom(lines, Long.MAX_VALUE);
    legend.end();
    return new TextHeader(List.of(), start, OptionalLong.empty());
  }

  /** Names look like {@code #scale(0) id(1)}. The numbers are optional and can be wrong. */
  private static TextHeader consistentTrees(TextFile file, LineBuffer lines, TextDialect dialect)
      throws IOException {
    if (!lines.hasNext() || lines.text[lines.position] != '#') {
      throw new BadFieldException(
          0,
          "the first line is not a comment that names the columns",
          "Check that this is a consistent-trees file, such as tree_0_0_0.dat, or a list of"
              + " Rockstar's or AHF's.");
    }
    lines.position++;
    FieldTokenizer fields = new FieldTokenizer(dialect);
    List<String> names =
        lines.nextRecord(fields).stream()
            .map(name -> name.replaceFirst("\\(\\d+\\)$", ""))
            .toList();
    while (lines.hasNext()) {
      int next = lines.tokenizeInto(fields);
      if (fields.count() > 1 || TreeCountCheck.isMarker(lines.text, lines.position)) {
        break;
      }
      if (!fields.blankFrom(0)) {
        long trees = treeCount(fields.string(0));
        lines.position = next;
        return new TextHeader(names, lines.offset(), OptionalLong.of(trees));
      }
      lines.position = next;
    }
    if (!lines.hasNext() && (lines.suppliedLineEnd() || isTreeFile(file, names))) {
      throw new InputError(
          file.path().toString(),
          "the file is cut short: it ends in its header",
          FileErrors.COPY_AGAIN + " If it really has no haloes, end it with a line that says 0.");
    }
    return new TextHeader(names, lines.offset(), OptionalLong.empty());
  }

  /**
   * A list of haloes has no count, so an empty one ends with its header. Rockstar's lists lack
   * num_prog, and those that are made from trees add Mpeak and are named hlist.
   */
  private static boolean isTreeFile(TextFile file, List<String> names) {
    return names.contains("num_prog")
        && !names.contains("Mpeak")
        && !String.valueOf(file.path().getFileName()).startsWith("hlist");
  }

  /** The writer keeps the count's place with a row of X, and fills it in when it has finished. */
  private static long treeCount(String text) {
    if (!text.matches("\\d{1,18}")) {
      throw new BadFieldException(
          0,
          "the file is unfinished: its count of trees is " + FileErrors.excerpt(text),
          "Load it once consistent-trees has finished, or run that again.");
    }
    return Long.parseLong(text);
  }
}
