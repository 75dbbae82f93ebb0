package org.accrete.runtime.port;

import java.util.List;
import java.util.Map;

/** How an attempt at a small query ended. */
public sealed interface FusedOutcome {
  /**
   * It reached the fixpoint, with no error and every check passed.
   *
   * @param rowsByStore as the plan numbers them
   * @param usage its hops are round trips
   */
  record Answered(
      Map<String, Relation> answers,
      List<PipelineStats> pipelines,
      List<Long> rowsByStore,
      StageUsage usage)
      implements FusedOutcome {}

  /** An encoded {@code RowBlock} that has each row once. */
  @SuppressWarnings("ArrayRecordComponent")
  record Relation(byte[] block, long rows, long digest) {}

  /** Only stages can answer the query, or say why it fails. */
  record NotSmall(String reason) implements FusedOutcome {
    /** Begins the reason if the engine itself is at fault. */
    public static final String DEFECT = "it met a defect: ";
  }

  /** A row came to probe this store, for which there is no index. */
  record LacksIndex(int store) implements FusedOutcome {}

  /** Some rows could not be had just now. Another attempt may succeed. */
  record Interrupted() implements FusedOutcome {}
}
