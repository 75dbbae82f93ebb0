package org.accrete.cli.command.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  @Option(
      names = "--only-copy",
      description = "For credentials older than `move`: no other copy of them takes a move.")
  private boolean onlyCopy;

  @Override
  public Integer call() {
    Map<String, String> changes = changes();
    Path folder = credentials != null ? credentials : UserHome.credentials();
    AddressBook book;
    try {
      Moves moves = new Moves(new Credentials(folder));
      if (moves.credentials().exist()) {
        requireNoRival(moves, changes.keySet());
      }
      book = moves.add(changes);
    } catch (IOException e) {
      throw CommandFailure.badInput(e.getMessage() + ".");
    }
    return done(
        Map.of("move", book.number(), "addresses", book.addresses()),
        "Recorded the move. Copy %s to every machine that does not share it, and start the nodes."
            .formatted(folder));
  }

  private void requireNoRival(Moves moves, Set<String> nodes) throws IOException {
    if (!moves.credentials().nameTheirOriginal() && !onlyCopy) {
      throw CommandFailure.badInput(
          "these credentials are too old to show whether they are a copy, and two copies that are"
              + " each moved make two clusters. If no other copy has been moved or will be, add"
              + " --only-copy. Otherwise run `accrete recover` first.");
    }
    // An image of the credentials' disk passes for the original, and would not stop these nodes.
    AddressBook book = moves.latest();
    List<String> running =
        RunningNodes.among(
            nodes.stream().map(book::nodeAt).map(book::addressOf).toList(), moves.credentials());
    if (!running.isEmpty()) {
      throw CommandFailure.badInput(
          ("this cluster is running at %s. Stop every node first. To run a copy beside it, give the"
                  + " copy an identity of its own with `accrete recover`.")
              .formatted(String.join(", ", running)));
    }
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
