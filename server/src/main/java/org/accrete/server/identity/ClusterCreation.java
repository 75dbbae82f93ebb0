package org.accrete.server.identity;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.control.port.ClusterLineage;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.state.CommittedState;
import org.accrete.control.state.FirstState;
import org.accrete.control.state.LogEntry;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.StoredCodec;
import org.accrete.server.consensus.FirstLog;
import org.accrete.server.consensus.SurvivingLog;
import org.accrete.server.process.DataFolder;
import org.accrete.server.security.Credentials;

/**
 * The only code that makes a cluster, from nothing or from another cluster's log.
 *
 * <p>Invariant: a secret is used with one {@link FirstLog} only. Nodes and clients must hold the
 * secret, so nothing of an earlier cluster can join this one, or answer in its name.
 *
 * <p>The log is staged first, and takes effect when the credentials are replaced. Each folder then
 * changes over when it is next {@linkplain #open opened}, so a crash leaves one cluster or the
 * other.
 */
public final class ClusterCreation {
  /** More elections than a cluster holds between two recoveries. */
  private static final long TERM_GAP = 1_000_000;

  private ClusterCreation() {}

  /** Makes an empty cluster, and returns its id. The folder is one of the coordinators'. */
  public static long init(
      Path data, Credentials credentials, List<NodeId> coordinators, boolean withTls)
      throws IOException {
    if (credentials.exist()) {
      throw new IOException(
          ("%s holds a cluster's credentials already. Name another folder, or delete that one to"
                  + " give its cluster up")
              .formatted(credentials.folder()));
    }
    try (DataFolder folder = lock(data, ClusterLineage.UNKNOWN)) {
      HistoryPosition position = folder.identity().lastSeen().position();
      if (position.hasCluster()) {
        throw new IOException(
            ("%s belongs to cluster %s. Name an empty folder, or keep that cluster's data with"
                    + " `accrete recover`")
                .formatted(data, HistoryPosition.format(position.cluster())));
      }
      ClusterLineage lineage = new ClusterLineage(drawId(), List.of());
      begin(
          folder,
          credentials,
          lineage,
          1,
          new Moves(credentials).latest().nodesAt(coordinators),
          FirstState.ofNewCluster(lineage.cluster()),
          withTls);
      return lineage.cluster();
    }
  }

  /** Makes a cluster with a survivor's data, and returns its id. */
  public static long recover(
      Survivor survivor, Path data, Credentials credentials, List<NodeId> addresses)
      throws IOException {
    List<NodeId> coordinators = new Moves(credentials).latest().nodesAt(addresses);
    ClusterLineage before = credentials.lineage();
    List<Long> replaced =
        Stream.concat(
                Stream.of(survivor.cluster(), DataFolder.clusterOf(data), before.cluster()),
                before.replaced().stream())
            .filter(cluster -> cluster != 0)
            .distinct()
            .toList();
    ClusterLineage lineage = new ClusterLineage(drawId(), replaced);
    try (DataFolder folder = lock(data, lineage)) {
      LogEntry first = FirstState.recoveredFrom(survivor.state(), lineage.cluster(), coordinators);
      begin(folder, credentials, lineage, firstTerm(survivor, lineage), coordinators, first, true);
    }
    return lineage.cluster();
  }

  /**
   * Opens a node's folder. One of a cluster that these credentials replace keeps its tables, and
   * gives up its log and its position: the operator has brought the credentials here.
   */
  public static DataFolder open(Path data, ClusterLineage given) throws IOException {
    ClusterLineage lineage = withUnusedRival(data, given);
    DataFolder folder = new DataFolder(data, lineage);
    try {
      long cluster = folder.identity().lastSeen().position().cluster();
      if (lineage.replaced().contains(cluster)
          || (cluster == 0 && hasStagedLog(data, lineage.cluster()))) {
        changeOver(folder, lineage.cluster());
      }
      return folder;
    } catch (IOException e) {
      folder.close();
      throw e;
    }
  }

  /** Refuses a node whose first log does not name it, since no coordinator could then get that. */
  public static void requireNamed(DataFolder folder, NodeId self) throws IOException {
    HistoryPosition seen = folder.identity().lastSeen().position();
    List<NodeId> named =
        seen.version() == 0
            ? new FirstLog(folder.consensus(), seen.cluster()).coordinators()
            : List.of();
    if (!named.isEmpty() && !named.contains(self)) {
      throw new IOException(
          ("it has the cluster's first log, whose coordinators are %s, and this node is %s. Start"
                  + " it at one of those addresses, or run `accrete recover` with this one among"
                  + " --coordinators")
              .formatted(named, self));
    }
  }

  /** Whether a crash has left the cluster's first log for {@link #open} to install. */
  public static boolean hasStagedLog(Path data, long cluster) {
    return new FirstLog(DataFolder.consensusIn(data), cluster).isStaged();
  }

  /**
   * An operator may have run {@code recover} on several machines, each with its own credentials. A
   * cluster that was made from the same one as ours, and in which the node never ran, has nothing
   * to lose.
   */
  private static ClusterLineage withUnusedRival(Path data, ClusterLineage lineage)
      throws IOException {
    long own = Survivor.hasFormerLog(data) ? clusterUnlessAdmitted(data, lineage) : 0;
    boolean unused =
        own != 0
            && DataFolder.inspect(
                data,
                ClusterLineage.UNKNOWN,
                seen ->
                    seen.position().version() == 0
                        && lineage.replaced().contains(formerCluster(data)));
    return unused
        ? new ClusterLineage(
            lineage.cluster(), Stream.concat(Stream.of(own), lineage.replaced().stream()).toList())
        : lineage;
  }

  private static long clusterUnlessAdmitted(Path data, ClusterLineage lineage) throws IOException {
    long own = DataFolder.clusterOf(data);
    return lineage.admits(own) ? 0 : own;
  }

  private static long formerCluster(Path data) throws IOException {
    CommittedState state = new CommittedState(System::nanoTime);
    SurvivingLog.replayFormer(DataFolder.consensusIn(data), state);
    return state.position().cluster();
  }

  private static DataFolder lock(Path data, ClusterLineage lineage) throws IOException {
    try {
      return new DataFolder(data, lineage);
    } catch (IOException e) {
      throw unusable(data, e);
    }
  }

  static IOException unusable(Path data, IOException cause) {
    return new IOException("cannot use the folder " + data + ": " + cause.getMessage(), cause);
  }

  /**
   * Above every term of the clusters that are replaced. A machine that missed this recovery still
   * has a log of one, which must not seem the latest at the next.
   */
  private static long firstTerm(Survivor survivor, ClusterLineage lineage) {
    return TERM_GAP * Math.max(survivor.log().lastTerm() / TERM_GAP + 1, lineage.replaced().size());
  }

  private static void begin(
      DataFolder folder,
      Credentials credentials,
      ClusterLineage lineage,
      long term,
      List<NodeId> coordinators,
      LogEntry first,
      boolean withTls)
      throws IOException {
    new FirstLog(folder.consensus(), lineage.cluster())
        .stage(term, coordinators, out -> StoredCodec.write(LogEntry.class, first, out));
    credentials.renew(lineage, withTls);
    changeOver(folder, lineage.cluster());
  }

  private static void changeOver(DataFolder folder, long cluster) throws IOException {
    FirstLog log = new FirstLog(folder.consensus(), cluster);
    log.install();
    folder.moveTo(cluster);
    log.finish();
  }

  private static long drawId() {
    return new SecureRandom().nextLong() | 1;
  }
}
