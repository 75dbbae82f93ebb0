package org.accrete.server.identity;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.accrete.control.port.ClusterLineage;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.state.CommittedState;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LogEntry;
import org.accrete.control.state.Member;
import org.accrete.core.env.NodeId;
import org.accrete.server.consensus.SurvivingLog;
import org.accrete.server.process.CoordinatorRecord;
import org.accrete.server.process.DataFolder;
import org.accrete.server.security.Credentials;

/**
 * A stopped coordinator's folder, from which a cluster can be recovered.
 *
 * @param cluster that of the log, which a retired log need not share with its folder
 * @param state the last that its log reaches
 * @param seenVersion the latest that its node acted on, which the log may lack
 */
public record Survivor(
    Path data, long cluster, SurvivingLog log, LogEntry state, long seenVersion) {

  public static boolean hasLog(Path data) {
    return SurvivingLog.isIn(DataFolder.consensusIn(data));
  }

  public static boolean hasFormerLog(Path data) {
    return SurvivingLog.formerIsIn(DataFolder.consensusIn(data));
  }

  /** Nothing, if the folder has no log, or none of it can be read. Changes no file. */
  public static Optional<Survivor> read(Path data, ClusterLineage lineage) throws IOException {
    if (!hasLog(data) && !hasFormerLog(data)) {
      return Optional.empty();
    }
    try {
      return DataFolder.inspect(data, lineage, seen -> replay(data, seen.position()));
    } catch (IOException e) {
      throw ClusterCreation.unusable(data, e);
    }
  }

  /** The one of these folders whose log has got furthest. */
  public static Optional<Survivor> latestOf(List<Path> folders, ClusterLineage lineage)
      throws IOException {
    List<Survivor> survivors = new ArrayList<>();
    for (Path data : folders) {
      read(data, lineage).ifPresent(survivors::add);
    }
    return survivors.stream()
        .filter(each -> survivors.stream().noneMatch(other -> each.isRedoneFrom(other, lineage)))
        .max(Comparator.comparing(Survivor::log, SurvivingLog.BY_PROGRESS));
  }

  /** Whether this is a first log to which no leader has added. Its high term then means nothing. */
  public boolean hasNeverRun() {
    return state.author() == cluster;
  }

  /**
   * Whether this log is unused, and the other has decisions that it lacks. A recovery keeps the
   * time of its source's last decision, so that time still serves after several in a row.
   */
  private boolean isRedoneFrom(Survivor other, ClusterLineage lineage) {
    int recoveriesAgo = lineage.replaced().indexOf(other.cluster);
    boolean continuesSource =
        recoveriesAgo == 0
            && cluster == lineage.cluster()
            && other.state.version() >= state.version();
    return hasNeverRun()
        && recoveriesAgo >= 0
        && (continuesSource || other.decidedAt().isAfter(decidedAt()));
  }

  private static Optional<Survivor> replay(Path data, HistoryPosition seen) throws IOException {
    CommittedState state = new CommittedState(System::nanoTime);
    SurvivingLog log = SurvivingLog.replay(DataFolder.consensusIn(data), state);
    return Optional.of(state.position())
        .filter(HistoryPosition::hasCluster)
        .map(end -> new Survivor(data, end.cluster(), log, state.asLogEntry(), seen.version()));
  }

  /**
   * How many decisions the log is known to lack: up to the last that its own node acted on, or to
   * the last saved change that a leader recorded in these credentials.
   */
  public long missingDecisions(Credentials credentials) throws IOException {
    long saved = CoordinatorRecord.lastSavedVersion(credentials.folder(), cluster);
    return Math.max(0, Math.max(seenVersion, saved) - state.version());
  }

  /** When the last decision was made, by its leader's clock. */
  public Instant decidedAt() {
    return Instant.ofEpochMilli(state.time().wallMillis());
  }

  /** The node that last ran on the folder, if the log says. */
  public Optional<NodeId> node() throws IOException {
    Optional<String> folder = DataFolder.idOf(data);
    return state.edits().puts().stream()
        .filter(Member.class::isInstance)
        .map(Member.class::cast)
        .filter(member -> folder.equals(Optional.of(member.identity().folder())))
        .max(Comparator.comparing(Member::live))
        .map(Member::id);
  }

  public List<String> datasets() {
    return state.edits().puts().stream()
        .filter(DatasetEntry.class::isInstance)
        .map(entry -> ((DatasetEntry) entry).name())
        .toList();
  }
}
