package org.accrete.cli.command.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.local.UserHome;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.server.identity.AddressBook;
import org.accrete.server.identity.Moves;
import org.accrete.server.security.Credentials;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "move",
    description = "Give nodes new addresses. The cluster keeps its data, tokens and queries.",
    footer =
        """

        Stop every node first, and run it on the credentials that `init` or `recover` wrote.
        Then start each node on its own folder, with the new addresses in its options.

        Example:
          accrete move --credentials /shared/accrete/credentials \\
              old1:7400=new1:7400 old2:7400=new2:7400 old3:7400=new3:7400\
        """)
public final class MoveCommand extends Subcommand {
  @Parameters(
      paramLabel = "OLD=NEW",
      arity = "1..*",
      description = "The HOST:PORT that a node has advertised, and the one that it will.")
  private List<String> pairs;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "Default: $ACCRETE_CREDENTIALS, or ~/.accrete/credentials.")
  private @Nullable Path credentials;

  @Override
  public Integer call() {
    Map<String, String> changes = changes();
    Path folder = credentials != null ? credentials : UserHome.credentialsFor(List.of());
    AddressBook book;
    try {
      book = new Moves(new Credentials(folder)).add(changes);
    } catch (IOException e) {
      throw CommandFailure.badInput(e.getMessage() + ".");
    }
    return done(
        Map.of("move", book.number(), "addresses", book.addresses()),
        "Recorded the move. Copy %s to every machine that does not share it, and start the nodes."
            .formatted(folder));
  }

  private Map<String, String> changes() {
    Map<String, String> changes = new LinkedHashMap<>();
    for (String pair : pairs) {
      List<String> sides = List.of(pair.split("=", -1));
      if (sides.size() != 2) {
        throw CommandFailure.badInput("'" + pair + "' is not OLD=NEW");
      }
      sides.forEach(side -> NodeCommand.requireAddress(pair, side));
      if (changes.put(sides.getFirst(), sides.getLast()) != null) {
        throw CommandFailure.badInput("node " + sides.getFirst() + " is given two addresses.");
      }
    }
    return changes;
  }
}
