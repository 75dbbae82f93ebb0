package org.accrete.cli.command;

import static picocli.CommandLine.ScopeType.INHERIT;

import java.io.PrintStream;
import java.util.List;
import java.util.Objects;
import org.accrete.cli.terminal.Terminal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;

/** The bare {@code accrete}, and the options that every command takes. */
@Command(
    name = "accrete",
    header = "Recursive queries on a cluster, with exact answers even when machines die.%n",
    synopsisSubcommandLabel = "COMMAND",
    versionProvider = RootCommand.Version.class,
    footer =
        """

        To begin:
          accrete demo
          accrete cluster start --dir /tmp/cluster --nodes 4
          export ACCRETE_CLUSTER=/tmp/cluster
          accrete generate universe --seed 1 --rows 10M --dataset sky
          accrete query lineage --dataset sky -D results

        Exit codes: 0 done; 1 failed or cancelled; 2 bad usage, program or input; 3 no cluster now.\
        """)
public final class RootCommand {
  private final PrintStream out;
  private final PrintStream err;

  @Option(names = "--json", scope = INHERIT, description = "Print the result as one JSON object.")
  private boolean json;

  @Option(
      names = {"-q", "--quiet"},
      scope = INHERIT,
      description = "Show no progress.")
  private boolean quiet;

  @Option(
      names = "--cluster",
      paramLabel = "DIR-or-ADDRESSES",
      scope = INHERIT,
      description = "A local cluster's folder, or HOST:PORT,... Default: $ACCRETE_CLUSTER.")
  private @Nullable String cluster;

  @SuppressWarnings("UnusedVariable") // Read by picocli.
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = INHERIT,
      description = "Show this help.")
  private boolean help;

  @SuppressWarnings("UnusedVariable") // Read by picocli.
  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  private boolean version;

  private @Nullable Terminal terminal;

  public RootCommand(PrintStream out, PrintStream err) {
    this.out = out;
    this.err = err;
  }

  /** Only to be asked for once the options have been parsed. */
  public Terminal terminal() {
    if (terminal == null) {
      terminal = new Terminal(out, err, json, quiet);
    }
    return terminal;
  }

  /** For arguments that could not be parsed to their end. */
  public Terminal terminalAfterParseError(String[] arguments) {
    return new Terminal(out, err, List.of(arguments).contains("--json"), quiet);
  }

  /** The cluster that the user named, by option or in the environment. */
  public @Nullable String cluster() {
    return cluster != null ? cluster : System.getenv("ACCRETE_CLUSTER");
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = RootCommand.class.getPackage().getImplementationVersion();
      return new String[] {"accrete " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
