package org.accrete.cli.command;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.Client;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** What all commands share. Each returns its exit code, or throws. */
public abstract class Subcommand implements Callable<Integer> {
  public static final int DONE = 0;
  public static final String QUERY_ID = "The id that `query` printed; `queries` lists them.";

  @Spec private CommandSpec spec;

  protected final CommandSpec spec() {
    return spec;
  }

  protected final RootCommand root() {
    return (RootCommand) spec.root().userObject();
  }

  protected final Terminal terminal() {
    return root().terminal();
  }

  protected final Client connect() throws IOException {
    return ClusterLocation.of(root().cluster()).connect();
  }

  /** Prints the result, and returns {@link #DONE}. */
  protected final int done(Object asJson, String asText) {
    terminal().result(asJson, asText);
    return DONE;
  }
}
