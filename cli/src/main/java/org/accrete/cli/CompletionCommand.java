package org.accrete.cli;

import java.util.Map;
import org.accrete.cli.command.Subcommand;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
    name = "completion",
    description = "Print a script that completes commands in bash and zsh.",
    footer = "%nExample:%n  source <(accrete completion)")
final class CompletionCommand extends Subcommand {
  @Override
  public Integer call() {
    String script = AutoComplete.bash("accrete", Commands.parser(root()));
    return done(Map.of("script", script), script);
  }
}
