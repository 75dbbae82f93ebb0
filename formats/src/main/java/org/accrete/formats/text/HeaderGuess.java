package org.accrete.formats.text;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What a sample suggests for its file's header, when there is no declaration to say.
 *
 * @param isComment whether the names stand in a comment
 * @param rows the sampled lines below the header
 * @param remark what the user must check, unless the sample leaves no doubt
 */
record HeaderGuess(
    Optional<List<String>> names,
    boolean isComment,
    List<List<String>> rows,
    Optional<String> remark) {
  private static final String MAY_BE_ROW =
      "The first line was taken for the header. If it is a row, say headers=false, and give"
          + " positions in columns.";
  private static final String MAY_BE_HEADER =
      "The first line was taken for a row. If it is the header, say headers=\"skip\".";

  static HeaderGuess of(TextSample sample) {
    List<List<String>> all = ofFullWidth(sample.lines(), sample);
    List<List<String>> table = ofFullWidth(sample.belowTitles(), sample);
    List<List<String>> comments = sample.commentedHeaders();
    List<String> first = table.isEmpty() ? all.getFirst() : table.getFirst();
    List<List<String>> rest = table.stream().skip(1).toList();
    boolean hasValue =
        first.stream().anyMatch(field -> !field.isEmpty() && HeaderChecks.isValue(field));
    boolean namesNumbers =
        IntStream.range(0, first.size())
            .anyMatch(field -> isNameOf(first.get(field), column(rest, field)));
    if (namesNumbers && first.stream().noneMatch(HeaderChecks::isNumeric)) {
      return new HeaderGuess(Optional.of(first), false, rest, Optional.empty());
    } else if (comments.size() == 1) {
      return new HeaderGuess(
          Optional.of(comments.getFirst()),
          true,
          all,
          Optional.of("The names come from a comment. Check that it is the header."));
    } else if (!comments.isEmpty()) {
      return new HeaderGuess(
          Optional.empty(),
          false,
          all,
          Optional.of("Several comments could be the header, so the columns are numbered."));
    }
    boolean isCounted = HeaderChecks.countsFromZero(first);
    boolean hasIndex =
        first.lastIndexOf("") == 0 && column(rest, 0).stream().limit(1).anyMatch("0"::equals);
    boolean isLikelyHeader =
        isCounted
            ? hasIndex
                || rest.stream()
                    .flatMap(List::stream)
                    .anyMatch(
                        field -> !field.matches("-?\\d+") && !NumberSpellings.isMissing(field))
            : !hasValue && hasIndex;
    return isLikelyHeader
        ? new HeaderGuess(Optional.of(first), false, rest, Optional.of(MAY_BE_ROW))
        : new HeaderGuess(
            Optional.empty(),
            false,
            all,
            Optional.of(MAY_BE_HEADER).filter(_ -> isCounted || namesNumbers || !hasValue));
  }

  static List<String> column(List<List<String>> rows, int field) {
    return rows.stream().map(row -> row.get(field)).toList();
  }

  /** Whether the values are numbers or booleans, and the field above them is not of their kind. */
  private static boolean isNameOf(String field, List<String> values) {
    List<String> present =
        values.stream().filter(value -> !NumberSpellings.isMissing(value)).toList();
    return !HeaderChecks.isValue(field)
        && !present.isEmpty()
        && present.stream()
            .allMatch(
                HeaderChecks.mayBeNumeric(field)
                    ? HeaderChecks::isValue
                    : HeaderChecks::mayBeNumeric);
  }

  private static List<List<String>> ofFullWidth(List<List<String>> lines, TextSample sample) {
    return lines.stream().filter(line -> line.size() == sample.width()).toList();
  }
}
