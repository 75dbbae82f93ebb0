package org.accrete.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.core.env.NodeId;
import org.accrete.server.identity.ClusterCreation;
import org.accrete.server.identity.Survivor;
import org.accrete.server.process.DataFolder;
import org.accrete.server.security.Credentials;

/** Does for a local cluster what an operator does with {@code init} and {@code recover}. */
record LocalIdentity(ClusterFolder folder, LocalClusterConfig config) {

  /** Makes the cluster, unless credentials or some node's folder show that there is one. */
  void initIfAbsent() throws IOException {
    if (!credentials().exist() && !anyFolderHasACluster()) {
      ClusterCreation.init(firstCoordinator(), credentials(), coordinators(), false);
    }
  }

  /** Nodes that start with no log among them would only wait. */
  void requireALog() throws IOException {
    long cluster = credentials().lineage().cluster();
    if (dataFolders().stream()
        .anyMatch(data -> Survivor.hasLog(data) || ClusterCreation.hasStagedLog(data, cluster))) {
      return;
    }
    throw dataFolders().stream().noneMatch(Survivor::hasFormerLog)
        ? noLog()
        : new CommandFailure(
            CommandFailure.UNAVAILABLE,
            ("the nodes' folders in %s have only earlier logs of the cluster. If a volume is"
                    + " missing, mount it. Otherwise run `accrete recover --dir %<s`.")
                .formatted(folder.path()));
  }

  Survivor latestLog() throws IOException {
    return Survivor.latestOf(dataFolders(), credentials().lineage()).orElseThrow(this::noLog);
  }

  long recover(Survivor survivor) throws IOException {
    return ClusterCreation.recover(survivor, firstCoordinator(), credentials(), coordinators());
  }

  private CommandFailure noLog() {
    return new CommandFailure(
        CommandFailure.UNAVAILABLE,
        ("no node's folder in %s has the cluster's log. If a volume is missing, mount it. To give"
                + " the cluster up and start afresh, delete every node's folder and %s.")
            .formatted(folder.path(), folder.credentials()));
  }

  private boolean anyFolderHasACluster() throws IOException {
    for (Path data : dataFolders()) {
      if (DataFolder.clusterOf(data) != 0) {
        return true;
      }
    }
    return false;
  }

  private Credentials credentials() {
    return new Credentials(folder.credentials());
  }

  private List<Path> dataFolders() {
    return config.nodes().stream().map(folder::data).toList();
  }

  private Path firstCoordinator() {
    return folder.data(
        config.nodes().stream()
            .filter(LocalClusterConfig.Node::coordinator)
            .findFirst()
            .orElseThrow());
  }

  private List<NodeId> coordinators() {
    return config.coordinators().stream().map(NodeId::new).toList();
  }
}
