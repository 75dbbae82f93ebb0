package org.accrete.compiler.check;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.rows.IoDirective;

/** Checks the parameters that every format shares, and fills in the file's name. */
final class IoDirectiveChecker {
  private IoDirectiveChecker() {}

  static List<IoDirective> of(
      List<Statement.IoStatement> statements, Statement.Direction direction, String extension) {
    return statements.stream()
        .filter(statement -> statement.direction() == direction)
        .map(statement -> directive(statement, extension))
        .distinct()
        .toList();
  }

  private static IoDirective directive(Statement.IoStatement statement, String extension) {
    Map<String, String> parameters = new LinkedHashMap<>();
    for (Statement.IoOption option : statement.options()) {
      Token key = option.key();
      Token value = option.value();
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
        if (!text.equals("true") && !text.equals("false")) {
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
