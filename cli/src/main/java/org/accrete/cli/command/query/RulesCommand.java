package org.accrete.cli.command.query;

import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.api.LibraryEntry;
import org.accrete.client.api.ProgramText;
import org.accrete.server.library.RuleLibrary;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "rules",
    description = "List the library's programs, or print one.",
    footer =
        """

        Any command takes a name from the library in place of a file. Give its small inputs with --fact,
        and set its parameters with --param.

        Examples:
          accrete rules
          accrete rules lineage > my-lineage.dl\
        """)
public final class RulesCommand extends Subcommand {
  @Parameters(paramLabel = "NAME", arity = "0..1", description = "The program to print.")
  private @Nullable String name;

  @Override
  public Integer call() {
    if (name != null) {
      ProgramText program = find(name);
      return done(program, program.text());
    }
    LibraryEntry.Listing listing = RuleLibrary.listing();
    StringBuilder text = new StringBuilder();
    for (LibraryEntry entry : listing.rules()) {
      text.append(
          "%s: %s -> %s\n    %s\n"
              .formatted(
                  entry.name(),
                  String.join(", ", entry.inputs()),
                  String.join(", ", entry.outputs()),
                  entry.summary()));
      entry
          .parameters()
          .forEach(each -> text.append("    --param %s=%s\n".formatted(each.name(), each.value())));
    }
    return done(listing, text.toString());
  }

  private static ProgramText find(String name) {
    return RuleLibrary.find(name)
        .orElseThrow(
            () -> CommandFailure.badInput("the library has no " + name + ". See `accrete rules`."));
  }
}
