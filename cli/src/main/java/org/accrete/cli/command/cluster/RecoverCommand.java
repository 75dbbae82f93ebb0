package org.accrete.cli.command.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.accrete.cli.local.LocalCluster;
import org.accrete.cli.local.UserHome;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Units;
import org.accrete.control.port.ClusterLineage;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.state.FirstState;
import org.accrete.core.env.NodeId;
import org.accrete.server.identity.ClusterCreation;
import org.accrete.server.identity.Moves;
import org.accrete.server.identity.Survivor;
import org.accrete.server.process.FolderListing;
import org.accrete.server.security.Credentials;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description = "Make a new cluster from a surviving log. It keeps the data, and no old token.",
    footer =
        """

        Stop every node first. Run it on the coordinator whose log --dry-run shows to be the latest.
        Then copy the new credentials to every machine, and start the nodes.

        Examples:
          accrete recover --data /scratch/accrete --credentials /etc/accrete/credentials \\
              --coordinators rack1-1:7400,rack4-1:7400,rack5-1:7400
          accrete recover --dir /tmp/cluster\
        """)
public final class RecoverCommand extends ClusterCommand.OfCluster {
  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "A stopped coordinator's folder. A local cluster needs only --dir.")
  private @Nullable Path data;

  @Option(
      names = "--coordinators",
      paramLabel = "A,B,C",
      split = ",",
      hideParamSyntax = true,
      description = "The new coordinators, with this node among them. Default: those of the log.")
  private List<String> coordinators = new ArrayList<>();

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "They are replaced. Default: $ACCRETE_CREDENTIALS, or ~/.accrete/credentials.")
  private @Nullable Path credentials;

  @Option(names = "--dry-run", description = "Only say how far the log goes.")
  private boolean dryRun;

  @Option(
      names = "--accept-loss",
      description = "Use this log although another coordinator had later decisions.")
  private boolean acceptLoss;

  /**
   * What was recovered.
   *
   * @param clusterId of the new cluster; none in a dry run
   * @param lastDecision when the log's last decision was made
   */
  record Outcome(
      @Nullable String clusterId,
      String formerClusterId,
      String data,
      long term,
      long index,
      String lastDecision,
      List<String> datasets,
      List<String> mayBeLost) {}

  @Override
  public Integer call() {
    try {
      return data == null ? recoverLocal() : recover(data);
    } catch (IOException e) {
      throw CommandFailure.badInput(e.getMessage() + ".");
    }
  }

  private int recoverLocal() throws IOException {
    if (credentials != null || !coordinators.isEmpty()) {
      throw CommandFailure.badInput("name the surviving coordinator's folder with --data DIR.");
    }
    LocalCluster cluster = local("Name the surviving coordinator's folder with --data DIR.");
    if (!dryRun) {
      cluster.stop();
    }
    Survivor survivor = cluster.latestLog();
    List<String> cautions =
        cautions(survivor, new Credentials(cluster.folder().credentials()), List.of());
    if (dryRun) {
      return report(survivor, cautions, null, "");
    }
    return report(
        survivor,
        cautions,
        cluster.recover(survivor),
        "Start it with `accrete cluster start --dir " + cluster.folder().path() + "`.");
  }

  private int recover(Path folder) throws IOException {
    Credentials renewed =
        new Credentials(
            credentials != null ? credentials : UserHome.credentialsFor(folder, coordinators));
    Survivor survivor =
        Survivor.latestOf(candidates(folder), renewed.lineage())
            .orElseThrow(() ->
                CommandFailure.badInput(
                    folder + " has no log that can be read. Run this on another coordinator."));
    List<NodeId> chosen =
        coordinators.isEmpty()
            ? survivor.log().coordinators()
            : new Moves(renewed).latest().nodesAt(InitCommand.ids(coordinators));
    List<String> cautions = cautions(survivor, renewed, chosen);
    if (dryRun) {
      return report(survivor, cautions, null, "");
    } else if (chosen.isEmpty()) {
      throw CommandFailure.badInput(
          "this log has lost its list of coordinators. Give --coordinators.");
    }
    requireNoLaterLog(survivor, renewed);
    // The first log must lie with one of the coordinators that it names.
    Path first = coordinators.isEmpty() ? survivor.data() : folder;
    return report(
        survivor,
        cautions,
        ClusterCreation.recover(survivor, first, renewed, chosen),
        "Copy %s to every machine, and start the nodes. It needs all of its coordinators, %s, to begin."
            .formatted(renewed.folder(), chosen));
  }

  /** All nodes of a Slurm job have their folders side by side, and any may have had the votes. */
  private static List<Path> candidates(Path folder) throws IOException {
    Path job = folder.toAbsolutePath().normalize().resolve("..").normalize();
    List<Path> folders = new ArrayList<>(List.of(folder));
    if (Files.isDirectory(job.resolve("runs")) && Files.exists(job.resolve("locks/machines"))) {
      FolderListing.matching(job, Pattern.compile("node[0-9]+"))
          .forEach(name -> folders.add(job.resolve(name.group())));
    }
    return folders;
  }

  private void requireNoLaterLog(Survivor survivor, Credentials credentials) throws IOException {
    long missing = survivor.missingDecisions(credentials);
    if (missing > 0 && survivor.log().coordinators().size() != 1 && !acceptLoss) {
      throw CommandFailure.badInput(
          ("the log in %s lacks at least %s of the cluster. Nothing was changed. Run this on the"
                  + " coordinator whose log --dry-run shows to be the latest. If no later log is"
                  + " left, add --accept-loss.")
              .formatted(survivor.data(), Units.plural(missing, "decision")));
    }
  }

  private int report(
      Survivor survivor, List<String> cautions, @Nullable Long cluster, String next) {
    String decided = survivor.decidedAt().truncatedTo(ChronoUnit.SECONDS).toString();
    Outcome outcome =
        new Outcome(
            cluster == null ? null : HistoryPosition.format(cluster),
            HistoryPosition.format(survivor.cluster()),
            survivor.data().toString(),
            survivor.log().lastTerm(),
            survivor.log().lastIndex(),
            decided,
            survivor.datasets(),
            Stream.concat(losses(survivor, decided).stream(), cautions.stream()).toList());
    List<String> lines = new ArrayList<>();
    lines.add(
        "The log of cluster %s in %s ends in term %d, at entry %d. It has %s."
            .formatted(
                outcome.formerClusterId(),
                outcome.data(),
                outcome.term(),
                outcome.index(),
                outcome.datasets().isEmpty()
                    ? "no data sets"
                    : "the data sets " + String.join(", ", outcome.datasets())));
    lines.addAll(outcome.mayBeLost());
    if (cluster != null) {
      lines.add("Made the cluster " + outcome.clusterId() + ". Every earlier token is void.");
      lines.add(next);
    }
    return done(outcome, String.join("\n", lines));
  }

  /** What is wrong with the choice of this log and these coordinators. */
  private static List<String> cautions(
      Survivor survivor, Credentials credentials, List<NodeId> coordinators) throws IOException {
    List<String> cautions = new ArrayList<>();
    long missing = survivor.missingDecisions(credentials);
    if (missing > 0) {
      cautions.add(
          "This log lacks at least %s of the cluster. Another coordinator may have them."
              .formatted(Units.plural(missing, "decision")));
    }
    ClusterLineage lineage = credentials.lineage();
    if (survivor.hasNeverRun() && !lineage.replaced().isEmpty()) {
      cautions.add(
          "This log is from a recovery that never started. Whatever its term, it has no more than"
              + " the log that it was made from.");
    }
    if (lineage.replaced().contains(survivor.cluster())) {
      cautions.add(
          "This log is from before the recovery that made cluster %s, and has nothing of that cluster. If that cluster has run, use one of its logs."
              .formatted(HistoryPosition.format(lineage.cluster())));
    }
    survivor
        .node()
        .filter(node -> !coordinators.isEmpty() && !coordinators.contains(node))
        .ifPresent(node ->
            cautions.add(
                "This folder was that of %s, which is not among the coordinators %s. Its node can start only as one of them."
                    .formatted(node, coordinators)));
    List<NodeId> keptOut = FirstState.keptOut(survivor.state(), coordinators);
    if (!keptOut.isEmpty()) {
      cautions.add(
          "These coordinators are on one host, so the %s of other hosts cannot join, and data that only they hold cannot be read. To keep them, name coordinators on several hosts."
              .formatted(Units.plural(keptOut.size(), "node")));
    }
    return cautions;
  }

  private static List<String> losses(Survivor survivor, String decided) {
    List<String> losses = new ArrayList<>();
    losses.add(
        ("Whatever was loaded, saved or answered after %s may be lost: the nodes will delete its"
                + " files. Whatever was dropped since is listed again, but cannot be read. A data"
                + " set whose files have since been replaced is taken as it was after that.")
            .formatted(decided));
    survivor.log().damage().ifPresent(cause -> losses.add("The log is cut short: " + cause + "."));
    return losses;
  }
}
