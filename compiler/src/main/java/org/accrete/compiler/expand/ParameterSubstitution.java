package org.accrete.compiler.expand;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.ClauseRewriter;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.compiler.syntax.SourceText;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;

/**
 * Replaces each {@code $name} by the parameter's value, so that the planner sees a constant. The
 * value is the default, unless a statement sets it. The query's options come before the main file,
 * and that before the files that it includes. Settings of equal rank must agree, whatever their
 * order.
 */
final class ParameterSubstitution extends ClauseRewriter {
  private static final int MOST_SHOWN_CHARACTERS = 2 << 20;

  private final Map<String, Statement.Parameter> parameters = new LinkedHashMap<>();
  private final Map<String, Statement.Parameter> settings = new HashMap<>();
  private long shownCharacters;

  private ParameterSubstitution() {}

  /** What is left of the {@code .param} statements is one for each parameter, with its value. */
  static List<Statement> substitute(List<Statement> statements) {
    ParameterSubstitution substitution = new ParameterSubstitution();
    List<Statement.Parameter> written =
        statements.stream()
            .filter(Statement.Parameter.class::isInstance)
            .map(Statement.Parameter.class::cast)
            .toList();
    written.stream().filter(each -> each.type().isPresent()).forEach(substitution::declare);
    written.stream()
        .filter(each -> each.type().isEmpty())
        .sorted(Comparator.comparingLong(ParameterSubstitution::rank).reversed())
        .forEach(substitution::set);
    List<Statement> substituted = new ArrayList<>(substitution.parameters.values());
    for (Statement statement : statements) {
      if (statement instanceof Statement.Assertion(Token message, Statement.Clause clause)) {
        substituted.add(
            substitution.rewrite(new Statement.Assertion(substitution.message(message), clause)));
      } else if (!(statement instanceof Statement.Parameter)) {
        substituted.add(substitution.rewrite(statement));
      }
    }
    return substituted;
  }

  @Override
  protected Argument variable(Argument.Variable variable) {
    if (!variable.name().startsWith("$")) {
      return variable;
    }
    Argument.Constant value =
        named(new Token(Token.Kind.WORD, variable.name().substring(1), variable.span())).value();
    Token.Kind kind = value.kind() == Token.Kind.INTEGER ? Token.Kind.NUMBER : value.kind();
    return new Argument.Constant(kind, value.text(), variable.span());
  }

  private Token message(Token message) {
    return message.renamed(
        Statement.Assertion.PLACEHOLDER
            .matcher(message.text())
            .replaceAll(found -> {
              String name = found.group(1);
              return Matcher.quoteReplacement(
                  name.startsWith("$") ? shown(message.renamed(name.substring(1))) : found.group());
            }));
  }

  /** A parameter's value for a message. Each mention is a copy, so they are counted. */
  private String shown(Token name) {
    String text = named(name).value().text();
    shownCharacters += text.length();
    if (shownCharacters > MOST_SHOWN_CHARACTERS) {
      throw name.span()
          .error(
              "the parameters that messages show take more than %d MiB"
                  .formatted(MOST_SHOWN_CHARACTERS >> 20),
              "leave long parameters out of the messages");
    }
    return text;
  }

  private void declare(Statement.Parameter written) {
    Statement.Parameter declared = withValue(written, written.value());
    Statement.Parameter earlier = parameters.putIfAbsent(written.name().text(), declared);
    if (earlier != null && !signature(earlier).equals(signature(declared))) {
      throw written
          .name()
          .span()
          .error(
              "parameter `%s` has another type or default at %s"
                  .formatted(written.name().text(), earlier.name().span().position()),
              "to change its value, leave the type out: `.param %s = ...`"
                  .formatted(written.name().text()));
    }
  }

  private void set(Statement.Parameter setting) {
    Token name = setting.name();
    Statement.Parameter changed = withValue(named(name), setting.value());
    Statement.Parameter chosen = settings.putIfAbsent(name.text(), setting);
    if (chosen == null) {
      parameters.put(name.text(), changed);
    } else if (rank(chosen) == rank(setting)
        && !signature(changed).equals(signature(named(name)))) {
      throw name.span()
          .error(
              "parameter `%s` is set to another value at %s"
                  .formatted(name.text(), chosen.name().span().position()),
              "a parameter has one value in the whole program, even in components: set it once");
    }
  }

  /** Among options and in the shell, each setting replaces those before it. */
  private static long rank(Statement.Parameter setting) {
    SourceSpan span = setting.name().span();
    return switch (span.position().file()) {
      case SourceText.PARAMETERS -> (1L << 32) + span.start();
      case SourceText.SHELL_SESSION, SourceText.SHELL_ENTRY -> 2L + span.start();
      case String file -> file.equals(span.source().mainFile()) ? 1 : 0;
    };
  }

  private Statement.Parameter named(Token name) {
    Statement.Parameter parameter = parameters.get(name.text());
    if (parameter == null) {
      String known = parameters.isEmpty() ? "none" : String.join(", ", parameters.keySet());
      throw name.span()
          .error(
              "parameter `" + name.text() + "` is not declared",
              "the program's parameters are: "
                  + known
                  + "; declare one with `.param name: type = default`");
    }
    return parameter;
  }

  /** A whole numeral becomes a float or an unsigned if the parameter is one. */
  private static Statement.Parameter withValue(
      Statement.Parameter declared, Argument.Constant value) {
    Token type = declared.type().orElseThrow();
    Token.Kind kind =
        switch (type.text()) {
          case "number" -> Token.Kind.INTEGER;
          case "unsigned" -> Token.Kind.UNSIGNED;
          case "float" -> Token.Kind.FLOAT;
          case "symbol" -> Token.Kind.STRING;
          default ->
              throw type.span()
                  .error(
                      "a parameter cannot have the type `" + type.text() + "`",
                      "use number, unsigned, float or symbol");
        };
    if (value.kind() != kind && (value.kind() != Token.Kind.INTEGER || kind == Token.Kind.STRING)) {
      throw value
          .span()
          .error(
              "type mismatch: parameter `%s` is of type %s, and %s is not"
                  .formatted(declared.name().text(), type.text(), value.span().quoted()),
              "give a value of that type, such as " + declared.value().span().quoted());
    }
    return new Statement.Parameter(
        declared.name(), declared.type(), new Argument.Constant(kind, value.text(), value.span()));
  }

  private static String signature(Statement.Parameter parameter) {
    return parameter.value().kind() + " " + parameter.value().text();
  }
}
