package org.accrete.formats.text;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Names the delimiter that a line with too few fields seems to have. */
final class OtherDelimiter {
  /** Commas come late, since beside another delimiter they are decimal marks or text. */
  private static final List<String> USUAL = List.of(";", "|", "\t", ",", "::", ":", " ");

  private OtherDelimiter() {}

  /** Empty if no usual delimiter would give the line more fields. */
  static Optional<String> advice(List<String> fields, TextDialect dialect, int wanted) {
    String line = String.join(dialect.delimiter().isEmpty() ? " " : dialect.delimiter(), fields);
    List<String> found =
        USUAL.stream()
            .filter(each -> fields.stream().anyMatch(field -> field.contains(each)))
            .toList();
    // A line that has the declared delimiter needs more evidence than one field of text.
    return Stream.concat(
            found.stream().filter(each -> !each.equals(" ") && count(line, each) >= wanted),
            found.stream()
                .filter(each -> fields.size() == 1 || (each.equals(" ") && areNumbers(line))))
        .findFirst()
        .map(OtherDelimiter::adviceFor);
  }

  private static int count(String line, String delimiter) {
    return line.split(Pattern.quote(delimiter), -1).length;
  }

  private static boolean areNumbers(String line) {
    return Stream.of(line.strip().split("\\s+", -1)).allMatch(HeaderChecks::isNumeric);
  }

  private static String adviceFor(String delimiter) {
    return switch (delimiter) {
      case " ", "\t" ->
          "For any spaces and tabs between fields, give the .input delimiter=\"whitespace\".";
      case "," ->
          "For commas, give the .input delimiter=\",\", or format=\"csv\" if there is a header.";
      default ->
          "If %1$s separates the fields, give the .input delimiter=\"%1$s\", and format=\"csv\" too if there is a header."
              .formatted(delimiter);
    };
  }
}
