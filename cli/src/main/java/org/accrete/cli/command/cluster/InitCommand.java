package org.accrete.cli.command.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.local.UserHome;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.control.port.HistoryPosition;
import org.accrete.core.env.NodeId;
import org.accrete.server.identity.ClusterCreation;
import org.accrete.server.security.Credentials;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = "Make a cluster of real machines: its credentials, and its first log.",
    footer =
        """

        Run it once, on one of the coordinators. Copy the credentials to every machine, and start
        `accrete node` on each. Analysts need only cluster.pem, and a token.

        Example:
          accrete init --data /scratch/accrete --credentials /etc/accrete/credentials \\
              --coordinators rack1-1:7400,rack2-1:7400,rack3-1:7400\
        """)
public final class InitCommand extends Subcommand {
  private static final int MOST_COORDINATORS = 5;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "The folder of this machine's node, which must be empty.")
  private Path data;

  @Option(
      names = "--coordinators",
      paramLabel = "A,B,C",
      required = true,
      split = ",",
      hideParamSyntax = true,
      description =
          "The HOST:PORT of the first coordinators: usually 3, on different hosts. If they are all"
              + " on one host, the cluster stays on that host.")
  private List<String> coordinators;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description =
          "Where to write them. Default: $ACCRETE_CREDENTIALS, or ~/.accrete/credentials.")
  private @Nullable Path credentials;

  @Override
  public Integer call() {
    Credentials made = new Credentials(credentials != null ? credentials : UserHome.credentials());
    String cluster;
    try {
      cluster = HistoryPosition.format(ClusterCreation.init(data, made, ids(coordinators), true));
    } catch (IOException e) {
      throw CommandFailure.badInput(e.getMessage() + ".");
    }
    return done(
        Map.of(
            "cluster_id", cluster,
            "credentials", made.folder().toString(),
            "certificate", made.certificate().toString()),
        ("Made the cluster %s. Copy %s to every machine, and start the nodes.%n"
                + "Keep that folder secret, except for %s.")
            .formatted(cluster, made.folder(), made.certificate()));
  }

  static List<NodeId> ids(List<String> coordinators) {
    coordinators.forEach(each -> NodeCommand.requireAddress("--coordinators", each));
    List<NodeId> ids = coordinators.stream().map(NodeId::new).distinct().toList();
    if (ids.isEmpty() || ids.size() > MOST_COORDINATORS || ids.size() < coordinators.size()) {
      throw CommandFailure.badInput(
          "--coordinators needs 1 to 5 different addresses, not " + coordinators);
    }
    return ids;
  }
}
