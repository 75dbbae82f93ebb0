package org.accrete.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;

/**
 * Finds the line that names a file's columns. It is the first that is neither blank nor a comment,
 * unless that lacks the wanted names, and they stand below a title or in a comment above a row.
 */
final class HeaderSearch {
  static final int MOST_TITLES = 20;
  private static final int ROWS_COMPARED = 100;
  private static final String BY_POSITION =
      "headers=false, comment=\"#\", and give positions, as in columns=\"0:2\".";

  private final LineBuffer lines;
  private final HeaderChecks checks;
  private final FieldTokenizer fields;
  private final List<String> wanted;

  /** The comments so far that have all the wanted names, and where each ends. */
  private final SequencedMap<CommentedHeader, Long> commented = new LinkedHashMap<>();

  /** How many names the comments so far have, or 0 for one that is no list of names. */
  private final Set<Integer> commentWidths = new HashSet<>();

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

  /** The header, if the wanted names show that titles precede it. */
  Optional<TextHeader> belowTitles() throws IOException {
    List<String> line = nextLine();
    int titles = 0;
    for (; mayBeTitle(line) && !hasWantedNames(line) && titles < MOST_TITLES; titles++) {
      lines.position = next;
      line = nextLine();
    }
    return titles > 0 && line.size() > 1 && hasWantedNames(line)
        ? Optional.of(take(line, false))
        : Optional.empty();
  }

  /** The first line that has fields, or the comment above it if that line is a row. */
  TextHeader atTop() throws IOException {
    long start = lines.offset();
    List<String> line = nextLine();
    if (!commented.isEmpty() && (line.isEmpty() || isRowUnderComment(line))) {
      CommentedHeader header = commentAbove(line);
      checks.checkHeader(header.names(), true);
      // The lines between may be rows that begin with a comment's mark.
      return new TextHeader(
          header.names(), Objects.requireNonNull(commented.get(header)), OptionalLong.empty());
    }
    return line.isEmpty()
        ? new TextHeader(line, lines.offset(), OptionalLong.empty())
        : take(line, lines.offset() == start);
  }

  private boolean isRowUnderComment(List<String> line) {
    if (hasWantedNames(line)) {
      return false;
    } else if (isByPosition()) {
      return checks.mustSkip()
          ? hasNumpysMark() && checks.holdsValues(line) && listsOfNames(line).findAny().isPresent()
          : checks.holdsValues(line) || line.stream().anyMatch(HeaderChecks::isNumeric);
    }
    return line.stream().anyMatch(HeaderChecks::isValue)
        || listsOfNames(line).findAny().isPresent();
  }

  /** The comments that fit the line, and cannot be sentences. */
  private Stream<CommentedHeader> listsOfNames(List<String> line) {
    boolean rowsHaveBlanks = checks.dialect().delimiter().matches(" *");
    return commented.keySet().stream()
        .filter(each -> each.names().size() == line.size())
        .filter(each ->
            line.size() <= wanted.size()
                || (each.isDelimited()
                    && !rowsHaveBlanks
                    && each.names().stream().noneMatch(name -> name.contains(" "))));
  }

  private boolean hasNumpysMark() {
    return checks.dialect().comment().equals("#");
  }

  private boolean isByPosition() {
    return FieldMapping.positions(checks.directive(), checks.dialect()).isPresent();
  }

  /** A remark such as "mass is in Msun" may have the wanted names too. */
  private CommentedHeader commentAbove(List<String> row) {
    List<CommentedHeader> fitting =
        commented.keySet().stream().filter(each -> each.names().size() == row.size()).toList();
    List<CommentedHeader> candidates =
        fitting.isEmpty() ? List.of(commented.sequencedKeySet().getLast()) : fitting;
    if (!row.isEmpty() && !isByPosition()) {
      refuseIfAmbiguous(candidates);
    }
    return candidates.getLast();
  }

  /** Without the rows' delimiter, only a declaration of every word shows that they are names. */
  private void refuseIfAmbiguous(List<CommentedHeader> candidates) {
    if (candidates.stream().map(this::placesOfWanted).distinct().count() > 1) {
      throw new BadFieldException(
          0,
          "several comments above this row could be its header, and they differ",
          "Say " + BY_POSITION);
    }
    if (checks.dialect().delimiter().matches(" *")
        && candidates.stream().allMatch(each -> each.readsAsSentence(wanted))) {
      throw new BadFieldException(
          0,
          "the comment '%s' above this row reads as a remark, and no other line is a header"
              .formatted(FileErrors.excerpt(String.join(" ", candidates.getLast().names()))),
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

  /** A row under a commented header may happen to hold a wanted name, as a band's "g" does. */
  private boolean mayBeRowUnderComment(List<String> line) {
    if (checks.mustSkip()) {
      // A directive that names the mark means the line after the comments, unless numpy wrote one.
      if (!checks.dialect().commentIsAssumed()) {
        return hasNumpysMark()
            && line.size() > 1
            && commentWidths.contains(line.size())
            && checks.holdsValues(line);
      }
      return commentWidths.contains(line.size())
          ? checks.mayBeRow(line, false)
          : !commentWidths.isEmpty() && checks.holdsValues(line);
    }
    if (wantsANumber() && line.stream().noneMatch(HeaderChecks::mayBeNumeric)) {
      return false;
    }
    boolean hasValue =
        line.stream().anyMatch(field -> !field.isEmpty() && HeaderChecks.isValue(field));
    return (hasValue ? commented.keySet().stream() : listsOfNames(line))
            .anyMatch(each ->
                each.names().size() == line.size() && !plain(each.names()).equals(plain(line)))
        && hasWantedNames(line);
  }

  /** Whether the wanted names outnumber the columns of symbols. */
  private boolean wantsANumber() {
    List<Type> types = checks.directive().schema().types();
    return Collections.frequency(types, Type.SYMBOL) < wanted.size();
  }

  private TextHeader take(List<String> names, boolean isFirstLine) {
    if (mayBeRowUnderComment(names)) {
      throw new BadFieldException(
          0,
          "this may be the header or a row, since a comment above it may be the header",
          "If it is the header, "
              + ((checks.mustSkip() && checks.dialect().commentIsAssumed())
                  ? "say comment=\"#\", or "
                  : "")
              + "remove the comment. If it is a row, say "
              + BY_POSITION);
    }
    checks.checkHeader(names, isFirstLine);
    if (!checks.mustSkip() && isByPosition() && resemblesRows(names)) {
      throw new BadFieldException(
          0,
          "this may be the header or a row, since it has none of the declared names, and resembles"
              + " the rows below",
          HeaderChecks.HEADER_OR_ROW);
    }
    lines.position = next;
    return new TextHeader(names, lines.offset(), OptionalLong.empty());
  }

  /** Among symbols, whether one of these fields recurs in its column, perhaps with other digits. */
  private boolean resemblesRows(List<String> line) {
    if (!checks.directive().schema().types().stream().allMatch(Type.SYMBOL::equals)
        || !Collections.disjoint(plain(line), wanted)
        || HeaderChecks.countsFromZero(line)) {
      return false;
    }
    boolean recurs = false;
    for (int row = 0, at = next; row < ROWS_COMPARED && at > 0 && at < lines.limit; row++) {
      try {
        at = fields.tokenize(lines.text, at, lines.limit);
      } catch (BadFieldException _) {
        // It is reported when the rows are read, with its own line.
        return false;
      }
      for (int field = 0; field < Math.min(line.size(), fields.count()); field++) {
        String name = line.get(field);
        if (!name.isEmpty() && HeaderChecks.isNumeric(fields.string(field))) {
          return false;
        }
        recurs |=
            !name.isEmpty() && withoutDigits(name).equals(withoutDigits(fields.string(field)));
      }
    }
    return recurs;
  }

  private static String withoutDigits(String field) {
    return field.replaceAll("\\d+", "0");
  }

  /** Moves to the next line that has fields, and returns them. None at the file's end. */
  private List<String> nextLine() throws IOException {
    for (; lines.hasNext(); lines.position = next) {
      next = lines.tokenizeInto(fields);
      if (fields.count() == 0 || fields.isIndentedComment()) {
        String comment = new String(lines.text, lines.position, next - lines.position, UTF_8);
        CommentedHeader header = CommentedHeader.of(comment, checks.dialect());
        if (!comment.isBlank()) {
          commentWidths.add(
              ((header.isDelimited() || header.names().size() == 1) && header.hasOnlyNames())
                  ? header.names().size()
                  : 0);
        }
        if (hasWantedNames(header.names())) {
          commented.put(header, lines.offset() + next - lines.position);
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
    return !wanted.isEmpty() && plain(names).containsAll(wanted);
  }

  private static Set<String> plain(List<String> names) {
    return names.stream().map(ColumnNames::plain).collect(Collectors.toSet());
  }
}
