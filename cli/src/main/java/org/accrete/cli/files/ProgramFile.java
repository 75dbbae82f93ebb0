package org.accrete.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.api.ProgramText;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.accrete.server.library.RuleLibrary;
import org.jspecify.annotations.Nullable;

/** A program's text. It is compiled only if need be, since a cluster checks it anyway. */
public final class ProgramFile {
  /** What help says about an argument that {@link #read} takes. */
  public static final String HELP =
      "A file of rules, or the name of one that `accrete rules` lists.";

  private final ProgramText source;
  private @Nullable Program program;

  public ProgramFile(ProgramText source) {
    this.source = source;
  }

  /** A file of that name comes before the library's program. */
  public static ProgramFile read(String name) throws IOException {
    Path file = Path.of(name);
    if (Files.exists(file) && !Files.isDirectory(file)) {
      return new ProgramFile(new ProgramText(name, new String(Files.readAllBytes(file), UTF_8)));
    }
    String problem = ": there is no such file, and no such program in the library.";
    String remedy = "\n  Check the path, or see `accrete rules`.";
    return new ProgramFile(
        RuleLibrary.find(name).orElseThrow(() -> CommandFailure.badInput(name + problem + remedy)));
  }

  public ProgramText source() {
    return source;
  }

  /** Throws {@code ProgramError} if the text has errors. */
  public Program program() {
    if (program == null) {
      program = Compiler.compile(source.name(), source.text());
    }
    return program;
  }
}
