package org.accrete.language.check;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.accrete.language.program.Directive;
import org.accrete.language.syntax.Statement;
import org.accrete.language.syntax.Token;

/** Checks the parameters that every format shares, and fills in the file's name. */
final class Directives {
  private Directives() {}

  static List<Directive> of(
      List<Statement.Transfer> transfers, Statement.Direction direction, String extension) {
    return transfers.stream()
        .filter(transfer -> transfer.direction() == direction)
        .map(transfer -> directive(transfer, extension))
        .distinct()
        .toList();
  }

  private static Directive directive(Statement.Transfer transfer, String extension) {
    Map<String, String> parameters = new LinkedHashMap<>();
    for (Statement.Parameter parameter : transfer.parameters()) {
      Token key = parameter.key();
      Token value = parameter.value();
      check(transfer.direction(), key.text(), value);
      if (parameters.put(key.text(), value.text()) != null) {
        throw key.span().error(key.span().quoted() + " is given twice", "remove one of them");
      }
    }
    return new Directive(
        parameters.getOrDefault("filename", transfer.relation().text() + extension),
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
