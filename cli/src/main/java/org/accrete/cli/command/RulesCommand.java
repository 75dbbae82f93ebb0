package org.accrete.cli.command;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.accrete.cli.files.ProgramFile;
import org.accrete.cli.files.RuleLibrary;
import org.accrete.cli.terminal.Failure;
import org.accrete.cluster.api.ProgramText;
import org.accrete.language.program.Relation;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "rules",
    description = "List the library's programs, or print one.",
    footer =
        """

        Any command takes a name from the library in place of a file. A program's parameters are its
        small inputs: give them with --fact.

        Examples:
          accrete rules
          accrete rules lineage > my-lineage.dl\
        """)
final class RulesCommand extends Subcommand {
  record Entry(String name, String summary, List<String> inputs, List<String> outputs) {}

  @Parameters(paramLabel = "NAME", arity = "0..1", description = "The program to print.")
  private @Nullable String name;

  @Override
  public Integer call() throws IOException {
    if (name != null) {
      ProgramText program = find(name);
      return done(program, program.text());
    }
    List<Entry> entries = new ArrayList<>();
    StringBuilder text = new StringBuilder();
    for (String each : RuleLibrary.names()) {
      ProgramFile file = new ProgramFile(find(each));
      Entry entry =
          new Entry(
              each,
              RuleLibrary.summary(file.source()),
              names(file.program().inputs()),
              names(file.program().outputs()));
      entries.add(entry);
      text.append(
          "%s: %s -> %s\n    %s\n"
              .formatted(
                  each,
                  String.join(", ", entry.inputs()),
                  String.join(", ", entry.outputs()),
                  entry.summary()));
    }
    return done(Map.of("rules", entries), text.toString());
  }

  private static ProgramText find(String name) throws IOException {
    return RuleLibrary.find(name)
        .orElseThrow(
            () -> Failure.badInput("the library has no " + name + ". See `accrete rules`."));
  }

  private static List<String> names(List<Relation> relations) {
    return relations.stream().map(Relation::name).toList();
  }
}
