package org.accrete.cli.command.query;

import java.io.IOException;
import java.util.List;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.ProgramFile;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Diagnostic;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    description = "Report a program's errors and warnings, and print nothing if it has none.",
    footer = "%nExample:%n  accrete check trees.dl")
public final class CheckCommand extends Subcommand {
  record Verdict(boolean valid, List<String> outputs, List<String> warnings) {}

  @Parameters(paramLabel = "PROGRAM", arity = "0..1", description = ProgramFile.HELP)
  private @Nullable String name;

  @Mixin private ProgramOptions program;
  @Mixin private DatasetOptions datasets;

  @Override
  public Integer call() throws IOException {
    Program checked = program.read(name, datasets, this::connect).program();
    program.facts().forEach(fact -> Compiler.fact(checked, fact));
    List<String> warnings = checked.warnings().stream().map(Diagnostic::render).toList();
    program.warn(terminal(), warnings.stream());
    return done(
        new Verdict(true, checked.outputs().stream().map(Relation::name).toList(), warnings), "");
  }
}
