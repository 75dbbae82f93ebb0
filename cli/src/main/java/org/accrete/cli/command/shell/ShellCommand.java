package org.accrete.cli.command.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.List;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.command.query.QueryOptions;
import org.accrete.cli.local.UserHome;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.ErrorReporter;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal.Signal;
import org.jline.terminal.TerminalBuilder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "shell",
    description = "Write rules and ask questions interactively, with history and completion.",
    footer =
        """

        Type \\help in it. If its input is not a terminal, it runs those lines as a script, and the
        exit code is that of the last error.

        Example:
          accrete shell --dataset sky\
        """)
public final class ShellCommand extends Subcommand {
  @Option(
      names = "--dataset",
      paramLabel = "DATASET",
      description = "Read its relations. May be repeated.")
  private List<String> datasets = new ArrayList<>();

  @Mixin private QueryOptions options;

  @Override
  @SuppressWarnings("SystemConsoleNull") // JDK 25 gives null again where there is no terminal.
  public Integer call() throws IOException {
    if (terminal().json()) {
      throw CommandFailure.badInput(
          "the shell prints no JSON. Use `accrete query -e TEXT --json`.");
    }
    ShellSession session = new ShellSession(connect(), terminal(), options, datasets);
    Console console = System.console();
    return console != null && console.isTerminal() ? converse(session) : runScript(session);
  }

  /** With {@code exec}, JLine would run the first {@code test} on the path, which may be ours. */
  private int converse(ShellSession session) throws IOException {
    try (var screen =
        TerminalBuilder.builder().system(true).exec(false).graphemeCluster(false).build()) {
      LineReader reader =
          LineReaderBuilder.builder()
              .terminal(screen)
              .parser(new EntryParser())
              .completer(new NameCompleter(session))
              .variable(LineReader.HISTORY_FILE, UserHome.shellHistory())
              .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P > ")
              // Otherwise `!` would recall history, and backslashes would be dropped.
              .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
              .build();
      screen.handle(Signal.INT, _ -> session.cancel());
      terminal().note("Type a rule, `?- CONDITIONS.` or a relation's name. \\help says more.");
      while (!session.hasEnded()) {
        try {
          enter(session, reader.readLine(session.prompt()));
        } catch (UserInterruptException _) {
          // Ctrl-C gives up the line.
        } catch (EndOfFileException _) {
          break;
        }
      }
    }
    return DONE;
  }

  private int runScript(ShellSession session) throws IOException {
    BufferedReader script = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    StringBuilder entry = new StringBuilder();
    int exitCode = DONE;
    boolean more = true;
    while (more && !session.hasEnded()) {
      String line = script.readLine();
      more = line != null;
      entry.append(more ? line + "\n" : "");
      if (!more || EntryParser.isComplete(entry.toString(), false)) {
        int outcome = enter(session, entry.toString());
        exitCode = outcome == DONE ? exitCode : outcome;
        entry.setLength(0);
      }
    }
    return exitCode;
  }

  private int enter(ShellSession session, String entry) {
    try {
      session.enter(entry.strip());
      return DONE;
    } catch (RuntimeException | IOException failure) {
      return ErrorReporter.report(failure, terminal());
    }
  }
}
