package org.accrete.runtime.port;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.Statistics;

/**
 * What the leader's engine asks the coordinators to commit. Calls come from an engine thread and
 * must not block. Each is repeated about once a second until the {@link ClusterOrders} show its
 * effect, and must be ignored unless its epoch is still the current one when it is applied.
 */
public interface StageDecisions {
  /**
   * Add this to the stage's rewinds, unless it already has one for that epoch.
   *
   * @param staleCovers what those partitions cover that had more saved long ago. Another node may
   *     still have that, so the rewind may be put off
   */
  void rewind(long stage, Rewind rewind, Map<Integer, Integer> staleCovers);

  /** The stage reached its fixpoint, and every part of its tables is durable. */
  void sealed(
      long stage, long epoch, Map<Integer, WrittenTable> stores, Set<EvaluationError> errors);

  /** The snapshot that was ordered with this {@code firstTable} is durable. */
  void snapshotTaken(long stage, long epoch, long firstTable, Map<Integer, WrittenTable> stores);

  /** That snapshot cannot be taken. The stage goes on. */
  void snapshotRefused(long stage, long epoch, long firstTable, String reason);

  /** The stage cannot go on as it is. */
  void failed(long stage, long epoch, StageFailure failure);

  /**
   * The stage, or a generation, has stood still for seconds, so a frame was lost: start an epoch.
   */
  void stuck(long stage, long epoch);

  /** One store's table. */
  record WrittenTable(List<DurablePart> parts, Statistics statistics) {
    /** With only its share of the sampled rows, as one of so many tables of a stage. */
    public WrittenTable asOneOf(int tables) {
      return new WrittenTable(
          parts, statistics.withSampleOf(Statistics.STAGE_SAMPLE_BYTES / tables));
    }
  }
}
