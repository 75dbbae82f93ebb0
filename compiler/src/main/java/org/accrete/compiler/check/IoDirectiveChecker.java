package org.accrete.compiler.check;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.rows.IoDirective;

/** Checks the parameters that every format shares, and fills in the file's name. */
final class IoDirectiveChecker {
  /** Checked here, since a writer would refuse the others only once the query had run. */
  private static final List<String> OUTPUT_OPTIONS =
      List.of(
          "IO",
          "filename",
          "format",
          "delimiter",
          "headers",
          "comment",
          "rfc4180",
          "compress",
          Orderings.OPTION);

  /** Checked here, since no reader sees the options of an input whose rows are stored. */
  private static final List<String> INPUT_OPTIONS =
      Stream.concat(IoDirective.FILE_INPUT_OPTIONS.stream(), Stream.of(IoDirective.SNAPSHOTS_OF))
          .toList();

  private IoDirectiveChecker() {}

  static List<IoDirective> of(
      List<Statement.IoStatement> statements, Statement.Direction direction, String extension) {
    if (direction == Statement.Direction.INPUT) {
      checkSources(statements.stream().filter(each -> each.direction() == direction).toList());
    }
    return statements.stream()
        .filter(statement -> statement.direction() == direction)
        .map(statement -> directive(statement, extension))
        .distinct()
        .toList();
  }

  /**
   * An input that names a data set takes the place of those that do not. That redirects an included
   * program or a component, but side by side it would leave a directive without effect.
   */
  private static void checkSources(List<Statement.IoStatement> inputs) {
    Set<Scope> redirecting =
        inputs.stream()
            .filter(input -> has(input, "dataset"))
            .map(Scope::of)
            .collect(Collectors.toSet());
    for (Statement.IoStatement input : inputs) {
      SourceSpan name = input.relation().span();
      if (!has(input, "dataset")
          && !has(input, IoDirective.SNAPSHOTS_OF)
          && has(input, "relation")) {
        throw name.error(
            "`relation` needs a `dataset` beside it",
            "name the data set: `.input %s(dataset=\"...\", relation=\"...\")`"
                .formatted(name.text()));
      } else if (has(input, "dataset") && has(input, "columns") && !has(input, "filename")) {
        throw name.error(
            "`columns` chooses among a file's columns, and this input names a data set",
            "declare the stored columns in their order, and rearrange them with a rule");
      } else if (!has(input, "dataset") && redirecting.contains(Scope.of(input))) {
        throw name.error(
            "another `.input` of %s names a data set, so this one would not be read"
                .formatted(name.quoted()),
            "name a data set in each of them, or remove this one");
      }
    }
  }

  private static boolean has(Statement.IoStatement statement, String key) {
    return statement.options().stream().anyMatch(option -> option.key().text().equals(key));
  }

  /** Outside its component, a relation is written with its instance's name. */
  private record Scope(String file, String writtenName) {
    static Scope of(Statement.IoStatement statement) {
      SourceSpan name = statement.relation().span();
      return new Scope(name.position().file(), name.text());
    }
  }

  private static IoDirective directive(Statement.IoStatement statement, String extension) {
    Map<String, String> parameters = new LinkedHashMap<>();
    for (Statement.IoOption option : statement.options()) {
      Token key = option.key();
      Token value = option.value();
      boolean isInput = statement.direction() == Statement.Direction.INPUT;
      List<String> known = isInput ? INPUT_OPTIONS : OUTPUT_OPTIONS;
      if (!known.contains(key.text())) {
        throw key.span()
            .error(
                "an %s has no option %s"
                    .formatted(isInput ? "input" : "output", key.span().quoted()),
                "choose from " + String.join(", ", known));
      }
      check(statement.direction(), key.text(), value);
      if (parameters.put(key.text(), value.text()) != null) {
        throw key.span().error(key.span().quoted() + " is given twice", "remove one of them");
      }
    }
    return new IoDirective(
        parameters.getOrDefault("filename", statement.relation().text() + extension),
        Collections.unmodifiableMap(parameters));
  }

  private static void check(Statement.Direction direction, String key, Token value) {
    String text = value.text();
    switch (key) {
      case "IO" -> {
        boolean toStandardOutput = text.equals("stdout") && direction != Statement.Direction.INPUT;
        if (!text.equals("file") && !toStandardOutput) {
          throw value
              .span()
              .error("IO=" + value.span().quoted() + " is not supported", "use IO=file");
        }
      }
      case "headers", "rfc4180" -> {
        boolean skipsHeader =
            key.equals("headers") && text.equals("skip") && direction == Statement.Direction.INPUT;
        if (!text.equals("true") && !text.equals("false") && !skipsHeader) {
          throw value
              .span()
              .error(key + " cannot be " + value.span().quoted(), "write true or false");
        }
      }
      case "filename", "delimiter" -> {
        if (text.isEmpty()) {
          throw value.span().error("the " + key + " is empty", "fill it in, or leave it out");
        }
      }
      default -> {} // The rest belong to one file format, whose reader or writer checks them.
    }
  }
}
