package org.accrete.cli.command.shell;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.accrete.client.api.Schema;
import org.accrete.compiler.syntax.Parser;
import org.accrete.server.library.RuleLibrary;
import org.jline.reader.Candidate;
import org.jline.reader.Completer;
import org.jline.reader.LineReader;
import org.jline.reader.ParsedLine;

/** Completes relations, an atom's columns, functions, directives, library programs and commands. */
record NameCompleter(ShellSession session) implements Completer {
  private static final List<String> DIRECTIVES =
      List.of(".decl", ".input", ".include", ".param", ".error", ".type", ".comp", ".init");
  private static final Pattern OPEN_ATOM = Pattern.compile("([\\w.?]+)\\([^()]*$");

  @Override
  public void complete(LineReader reader, ParsedLine line, List<Candidate> candidates) {
    String before = line.line().substring(0, line.cursor());
    for (String word : words(before, session.relations(), session.datasetNames())) {
      candidates.add(new Candidate(word, word, null, null, null, null, false));
    }
  }

  /** All that may stand where the text ends. The line editor keeps those that start alike. */
  static List<String> words(String before, List<Schema> relations, List<String> datasets) {
    if (before.matches("\\s*\\\\\\w*")) {
      return ShellSession.COMMANDS.keySet().stream()
          .map(usage -> usage.replaceFirst(" .*", ""))
          .toList();
    }
    if (before.matches("\\s*\\\\(use|save \\S+) .*")) {
      return datasets;
    }
    if (before.matches("(?s).*\\.include \"[\\w]*")) {
      return RuleLibrary.names();
    }
    Matcher atom = OPEN_ATOM.matcher(before);
    if (atom.find()) {
      Stream<String> columns =
          relations.stream()
              .filter(relation -> relation.name().equals(atom.group(1)))
              .flatMap(relation -> relation.columns().stream())
              .map(column -> column.name() + ":");
      return before.matches("(?s).*[(,]\\s*\\w*") ? columns.toList() : Parser.functions();
    }
    Stream<String> others =
        before.matches("\\s*\\.\\w*")
            ? DIRECTIVES.stream()
            : before.matches("(?s).*[=<>+*/]\\s*\\w*")
                ? Parser.functions().stream()
                : Stream.empty();
    return Stream.concat(relations.stream().map(Schema::name), others).toList();
  }
}
