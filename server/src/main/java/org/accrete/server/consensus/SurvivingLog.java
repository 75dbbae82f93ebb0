package org.accrete.server.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.accrete.control.port.Consensus;
import org.accrete.core.env.NodeId;

/**
 * What could be read of the log of a node that is stopped.
 *
 * @param damage why it ends early, if it does
 */
public record SurvivingLog(
    long lastTerm, long lastIndex, List<NodeId> coordinators, Optional<String> damage) {
  /** Raft's order, in which the greatest log of a majority holds every committed entry. */
  public static final Comparator<SurvivingLog> BY_PROGRESS =
      Comparator.comparingLong(SurvivingLog::lastTerm).thenComparingLong(SurvivingLog::lastIndex);

  /** Takes a node's {@code consensus} folder. */
  public static boolean isIn(Path folder) {
    return new LogFolder(folder).hasLog();
  }

  /** Whether that folder has a log that its node has retired. */
  public static boolean formerIsIn(Path folder) {
    return new LogFolder(folder).former().hasLog();
  }

  public static void replayFormer(Path folder, Consensus.StateMachine machine) throws IOException {
    LogRecovery.replay(new LogFolder(folder).former(), machine);
  }

  /**
   * Applies its entries. The last may never have been committed, but a leader did decide them.
   *
   * <p>A node retires its log before it has fetched the next, whose only holder may then be lost.
   * So the former log stands in for one that is missing or empty.
   */
  public static SurvivingLog replay(Path folder, Consensus.StateMachine machine)
      throws IOException {
    LogFolder own = new LogFolder(folder);
    SurvivingLog log = new SurvivingLog(0, -1, List.of(), Optional.empty());
    for (LogFolder each : List.of(own, own.former())) {
      if (each.hasLog() && log.lastIndex() < 0) {
        log = LogRecovery.replay(each, machine);
      }
    }
    return log;
  }
}
