package org.accrete.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import org.accrete.cli.command.RootCommand;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.ErrorReporter;
import picocli.CommandLine;

/** The entry point of {@code bin/accrete}. */
public final class Accrete {
  private Accrete() {}

  public static void main(String[] arguments) {
    System.exit(run(open(FileDescriptor.out), open(FileDescriptor.err), arguments));
  }

  /** Runs one command, and returns its exit code. */
  public static int run(PrintStream out, PrintStream err, String... arguments) {
    RootCommand root = new RootCommand(out, err);
    CommandLine line =
        Commands.parser(root, arguments)
            .setOut(new PrintWriter(out, true, UTF_8))
            .setErr(new PrintWriter(err, true, UTF_8))
            .setParameterExceptionHandler(
                (mistake, all) -> ErrorReporter.report(mistake, root.terminalAfterParseError(all)))
            .setExecutionExceptionHandler(
                (failure, _, _) -> ErrorReporter.report(failure, root.terminal()));
    try {
      requireDecoded(arguments);
      int exitCode = line.execute(arguments.length == 0 ? new String[] {"--help"} : arguments);
      if (exitCode == 0) {
        root.terminal().requireWritten();
      }
      return exitCode;
    } catch (CommandFailure | Error failure) {
      return ErrorReporter.report(failure, root.terminal());
    }
  }

  /** The JVM puts U+FFFD in place of bytes that the locale does not know. */
  private static void requireDecoded(String... arguments) {
    for (String argument : arguments) {
      if (argument.indexOf(0xFFFD) >= 0) {
        throw CommandFailure.badInput(
            "an argument is not text in this locale: "
                + argument
                + "\n  Write it in UTF-8, with LC_ALL=C.UTF-8.");
      }
    }
  }

  /** Symbols and programs are UTF-8 whatever the locale says. */
  private static PrintStream open(FileDescriptor stream) {
    return new PrintStream(new FileOutputStream(stream), false, UTF_8);
  }
}
