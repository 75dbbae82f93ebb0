package org.accrete.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The first lines of a file, cut at one delimiter.
 *
 * @param comments those above the first line
 * @param marked the fields of every line that begins like a comment, as if it were a row
 * @param hasQuotes whether some field was in quotes
 * @param hasTrailingComments whether a comment was cut from the end of some line
 */
record TextSample(
    TextDialect dialect,
    List<CommentedHeader> comments,
    List<List<String>> lines,
    List<List<String>> marked,
    boolean hasQuotes,
    boolean hasTrailingComments) {
  static final int SAMPLED_BYTES = 1 << 20;

  /** Text in quotes is matched only to be passed over. */
  private static final Pattern MARK = Pattern.compile("\"[^\"]*+\"|(?<=[\\s\\d])#");

  static TextSample of(TextFile file, TextDialect dialect, int mostLines) {
    return file.read(file.firstLineOffset(), text -> read(text, dialect, mostLines, false));
  }

  static TextSample withoutTrailingComments(TextFile file, TextDialect dialect) {
    return file.read(file.firstLineOffset(), text -> read(text, dialect, Integer.MAX_VALUE, true));
  }

  /** Titles come first, so the last line is a row. */
  int width() {
    return lines.isEmpty() ? 0 : lines.getLast().size();
  }

  List<List<String>> belowTitles() {
    return lines.stream().dropWhile(line -> width() > 1 && HeaderSearch.mayBeTitle(line)).toList();
  }

  boolean isRegular() {
    List<List<String>> table = belowTitles();
    // Only a header has titles. Above a row, they are symbols of one column that lack the
    // delimiter.
    return width() > 1
        && table.stream().allMatch(line -> line.size() == width())
        && (!hasShortTitles()
            || (table.size() > 1 && table.getFirst().stream().noneMatch(HeaderChecks::isNumeric)));
  }

  boolean hasShortTitles() {
    return lines.stream().anyMatch(line -> line.size() != width());
  }

  /** The comments that could name the columns. Those with the rows' delimiter rule out the rest. */
  List<List<String>> commentedHeaders() {
    List<CommentedHeader> fitting =
        comments.stream()
            .filter(each -> each.names().size() == width())
            .filter(each -> each.names().stream().noneMatch(HeaderChecks::isNumeric))
            .toList();
    boolean anyIsDelimited = fitting.stream().anyMatch(CommentedHeader::isDelimited);
    return fitting.stream()
        .filter(each -> each.isDelimited() == anyIsDelimited)
        .map(CommentedHeader::names)
        .distinct()
        .toList();
  }

  private static TextSample read(
      LineBuffer text, TextDialect dialect, int mostLines, boolean cutsComments)
      throws IOException {
    List<CommentedHeader> comments = new ArrayList<>();
    List<List<String>> lines = new ArrayList<>();
    List<List<String>> marked = new ArrayList<>();
    boolean hasQuotes = false;
    boolean hasTrailingComments = false;
    FieldTokenizer fields = new FieldTokenizer(dialect);
    while (lines.size() < mostLines && text.offset() < SAMPLED_BYTES && text.hasNext()) {
      int next = text.tokenizeInto(fields);
      String line = new String(text.text, text.position, next - text.position, UTF_8);
      if (!line.isBlank() && (fields.count() == 0 || fields.isIndentedComment())) {
        marked.add(asRow(line, dialect));
        if (lines.isEmpty()) {
          comments.add(CommentedHeader.of(line, dialect));
        }
      } else if (!fields.blankFrom(0)) {
        hasQuotes |=
            IntStream.range(0, fields.count())
                .anyMatch(field -> text.text[fields.start(field)] == '"');
        // The reader cuts no comment from a header.
        Optional<List<String>> cut =
            (cutsComments ? beforeComment(line, dialect) : Optional.<List<String>>empty())
                .filter(row -> !lines.isEmpty() || row.stream().anyMatch(HeaderChecks::isNumeric));
        hasTrailingComments |= cut.isPresent();
        lines.add(cut.orElseGet(fields::strings));
      }
      text.position = next;
    }
    return new TextSample(dialect, comments, lines, marked, hasQuotes, hasTrailingComments);
  }

  private static List<String> asRow(String comment, TextDialect dialect) {
    try {
      return fieldsOf(comment, dialect.withoutComments()).orElse(List.of());
    } catch (BadFieldException _) {
      return List.of();
    }
  }

  /** A mark begins a comment if it follows a number, or stands between blanks. */
  private static Optional<List<String>> beforeComment(String line, TextDialect dialect) {
    return MARK.matcher(line)
        .results()
        .filter(found -> found.group().equals("#"))
        .findFirst()
        .flatMap(mark -> {
          String before = line.substring(0, mark.start());
          boolean standsAlone =
              !before.equals(before.stripTrailing()) && line.startsWith(" ", mark.end());
          return fieldsOf(standsAlone ? before.stripTrailing() : before, dialect)
              .filter(row -> standsAlone || HeaderChecks.isNumeric(row.getLast()));
        });
  }

  private static Optional<List<String>> fieldsOf(String row, TextDialect dialect) {
    byte[] text = (row + "\n").getBytes(UTF_8);
    FieldTokenizer fields = new FieldTokenizer(dialect);
    return fields.tokenize(text, 0, text.length) == FieldTokenizer.UNFINISHED || fields.count() == 0
        ? Optional.empty()
        : Optional.of(fields.strings());
  }
}
