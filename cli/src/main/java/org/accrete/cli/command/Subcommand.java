package org.accrete.cli.command;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.Client;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** What all commands share. Each returns its exit code, or throws. */
abstract class Subcommand implements Callable<Integer> {
  static final int DONE = 0;
  static final String QUERY_ID = "The id that `query` printed; `queries` lists them.";

  @Spec private CommandSpec spec;

  final CommandSpec spec() {
    return spec;
  }

  final Root root() {
    return (Root) spec.root().userObject();
  }

  final Terminal terminal() {
    return root().terminal();
  }

  final Client connect() throws IOException {
    return Whereabouts.of(root().cluster()).connect();
  }

  /** Prints the result, and returns {@link #DONE}. */
  final int done(Object asJson, String asText) {
    terminal().result(asJson, asText);
    return DONE;
  }
}
