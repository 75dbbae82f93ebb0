package org.accrete.cli.command.data;

import java.nio.file.Path;
import java.util.Map;
import org.accrete.cli.command.Subcommand;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.ProgramError;
import org.accrete.formats.Inspection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "inspect",
    description = "Print the declaration that would read a file.",
    footer =
        """
        It reads text, HDF5, Parquet, and folders of Parquet files. The types of text are guessed from
        its first megabyte, so check them.
        Examples:
          accrete inspect haloes.csv > haloes.dl
          accrete load box --schema haloes.dl -F .\
        """)
public final class InspectCommand extends Subcommand {
  @Parameters(paramLabel = "FILE", description = "The file to inspect.")
  private Path file;

  @Override
  public Integer call() {
    String program = Inspection.of(file, InspectCommand::canNameRelation);
    return done(Map.of("program", program), program);
  }

  private static boolean canNameRelation(String word) {
    try {
      Compiler.compile(
          "name.dl", ".decl %1$s(x: number)\n.input %1$s\n?- %1$s(x).".formatted(word));
      return true;
    } catch (ProgramError _) {
      return false;
    }
  }
}
