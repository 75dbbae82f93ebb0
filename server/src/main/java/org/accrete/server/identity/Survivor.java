package org.accrete.server.identity;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.accrete.control.port.ClusterLineage;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.state.CommittedState;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LogEntry;
import org.accrete.server.consensus.SurvivingLog;
import org.accrete.server.process.DataFolder;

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

  /** Nothing, if the folder has no log, or none of it can be read. */
  public static Optional<Survivor> read(Path data, ClusterLineage lineage) throws IOException {
    if (!hasLog(data) && !hasFormerLog(data)) {
      return Optional.empty();
    }
    try (DataFolder folder = ClusterCreation.lock(data, lineage)) {
      CommittedState state = new CommittedState(System::nanoTime);
      SurvivingLog log = SurvivingLog.replay(folder.consensus(), state);
      HistoryPosition seen = folder.identity().lastSeen().position();
      return Optional.of(state.position())
          .filter(HistoryPosition::hasCluster)
          .map(end -> new Survivor(data, end.cluster(), log, state.asLogEntry(), seen.version()));
    }
  }

  /** When the last decision was made, by its leader's clock. */
  public Instant decidedAt() {
    return Instant.ofEpochMilli(state.time().wallMillis());
  }

  public List<String> datasets() {
    return state.edits().puts().stream()
        .filter(DatasetEntry.class::isInstance)
        .map(entry -> ((DatasetEntry) entry).name())
        .toList();
  }
}
