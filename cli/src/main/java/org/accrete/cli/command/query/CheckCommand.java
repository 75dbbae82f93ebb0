package org.accrete.cli.command.query;

import java.io.IOException;
import java.util.List;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.ProgramFile;
import org.accrete.compiler.program.Relation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    description = "Report a program's errors, and print nothing if it has none.",
    footer = "%nExample:%n  accrete check trees.dl")
public final class CheckCommand extends Subcommand {
  record Verdict(boolean valid, List<String> outputs) {}

  @Parameters(paramLabel = "PROGRAM", description = ProgramFile.HELP)
  private String name;

  @Override
  public Integer call() throws IOException {
    List<String> outputs =
        ProgramFile.read(name).program().outputs().stream().map(Relation::name).toList();
    return done(new Verdict(true, outputs), "");
  }
}
