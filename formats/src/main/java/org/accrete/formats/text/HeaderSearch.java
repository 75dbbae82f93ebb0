package org.accrete.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.stream.Collectors;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;

/**
 * Finds the line that names a file's columns. It is the first that is neither blank nor a comment,
 * unless that lacks the wanted names, and they stand below a title or in a comment above a row.
 */
final class HeaderSearch {
  static final int MOST_TITLES = 20;
  private static final String BY_POSITION =
      "headers=false, comment=\"#\", and give positions, as in columns=\"0:2\".";

  private final LineBuffer lines;
  private final HeaderChecks checks;
  private final FieldTokenizer fields;
  private final List<String> wanted;

  /** The comments so far that have all the wanted names. */
  private final SequencedSet<CommentedHeader> commented = new LinkedHashSet<>();

  private int next;

  HeaderSearch(LineBuffer lines, HeaderChecks checks) {
    this.lines = lines;
    this.checks = checks;
    fields = new FieldTokenizer(checks.dialect());
    FileDirective directive = checks.directive();
    List<String> names =
        directive.wantedColumns().stream().filter(name -> !ColumnNames.isPosition(name)).toList();
    wanted =
        (names.isEmpty() ? directive.schema().columns() : names)
            .stream().map(ColumnNames::plain).toList();
  }

  /** The header, if the wanted names show that it is not in the usual place. */
  Optional<TextHeader> displaced() throws IOException {
    List<String> line = nextLine();
    int titles = 0;
    for (; mayBeTitle(line) && !hasWantedNames(line) && titles < MOST_TITLES; titles++) {
      lines.position = next;
      line = nextLine();
    }
    if (titles > 0 && line.size() > 1 && hasWantedNames(line)) {
      return Optional.of(take(line, false));
    }
    boolean isRow =
        line.isEmpty()
            || (!hasWantedNames(line) && line.stream().anyMatch(HeaderChecks::isNumeric));
    if (titles > 0 || commented.isEmpty() || !isRow || checks.mustSkip()) {
      return Optional.empty();
    }
    List<String> names = commentAbove(line);
    checks.checkHeader(names, true);
    return Optional.of(new TextHeader(names, lines.offset(), OptionalLong.empty()));
  }

  /** A remark such as "mass is in Msun" may have the wanted names too. */
  private List<String> commentAbove(List<String> row) {
    List<CommentedHeader> fitting =
        commented.stream().filter(each -> each.names().size() == row.size()).toList();
    List<CommentedHeader> candidates = fitting.isEmpty() ? List.of(commented.getLast()) : fitting;
    if (!row.isEmpty() && FieldMapping.positions(checks.directive(), checks.dialect()).isEmpty()) {
      refuseIfAmbiguous(candidates);
    }
    return candidates.getLast().names();
  }

  /** Without the rows' delimiter, only a declaration of every word shows that they are names. */
  private void refuseIfAmbiguous(List<CommentedHeader> candidates) {
    if (candidates.stream().map(this::placesOfWanted).distinct().count() > 1) {
      throw new BadFieldException(
          0,
          "several comments above this row could be its header, and they differ",
          "Say " + BY_POSITION);
    }
    long taken = checks.directive().wantedColumns().stream().distinct().count();
    if (candidates.stream().noneMatch(each -> each.isDelimited() || each.names().size() <= taken)) {
      throw new BadFieldException(
          0,
          "the comment '%s' above this row may be its header or a remark, since it lacks the rows' delimiter"
              .formatted(FileErrors.excerpt(String.join(" ", candidates.getLast().names()))),
          "If it is the header, put the delimiter between its names, or declare them all. Or say "
              + BY_POSITION);
    }
  }

  private List<Integer> placesOfWanted(CommentedHeader comment) {
    List<String> names = comment.names().stream().map(ColumnNames::plain).toList();
    return wanted.stream().map(names::indexOf).toList();
  }

  /** The header in the usual place. */
  TextHeader first() throws IOException {
    long start = lines.offset();
    List<String> line = nextLine();
    return line.isEmpty()
        ? new TextHeader(line, lines.offset(), OptionalLong.empty())
        : take(line, lines.offset() == start);
  }

  private TextHeader take(List<String> names, boolean isFirstLine) {
    checks.checkHeader(names, isFirstLine);
    lines.position = next;
    return new TextHeader(names, lines.offset(), OptionalLong.empty());
  }

  /** Moves to the next line that has fields, and returns them. None at the file's end. */
  private List<String> nextLine() throws IOException {
    for (; lines.hasNext(); lines.position = next) {
      next = lines.tokenizeInto(fields);
      if (fields.count() == 0 || fields.isIndentedComment()) {
        String comment = new String(lines.text, lines.position, next - lines.position, UTF_8);
        CommentedHeader header = CommentedHeader.of(comment, checks.dialect());
        if (hasWantedNames(header.names())) {
          commented.add(header);
        }
      } else if (!fields.blankFrom(0) || checks.directive().schema().arity() == 0) {
        return fields.strings();
      }
    }
    return List.of();
  }

  /** A title is text in the first cell alone. */
  static boolean mayBeTitle(List<String> line) {
    return !line.isEmpty()
        && !HeaderChecks.mayBeNumeric(line.getFirst())
        && line.stream().skip(1).allMatch(String::isEmpty);
  }

  private boolean hasWantedNames(List<String> names) {
    return !wanted.isEmpty()
        && names.stream().map(ColumnNames::plain).collect(Collectors.toSet()).containsAll(wanted);
  }
}
