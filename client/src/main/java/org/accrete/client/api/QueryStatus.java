package org.accrete.client.api;

import java.util.List;
import java.util.Map;
import org.accrete.core.query.QueryState;
import org.accrete.core.query.SaveState;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /api/v1/queries/ID}.
 *
 * @param reason why it is queued, stalled, failed or cancelled
 * @param bytesSent only the rows that workers exchanged
 * @param networkBytes all that nodes sent each other for it: rows, relays, copies and checkpoints
 * @param diskBytes all that they wrote: tables, copies, parity, checkpoints and spills
 * @param cpuSeconds of all their threads
 * @param outputs by relation; empty unless the query is complete, or only its save was refused
 * @param sizes the rows of each {@code .printsize} relation, once complete
 * @param progress absent unless a stage is running
 * @param stages left out of listings
 * @param warnings the program's probable mistakes; only in the answer to its submission
 * @param notes for each empty output of a complete query, the first rule or input that had no rows
 */
public record QueryStatus(
    String id,
    QueryState state,
    @Nullable String reason,
    SaveState save,
    double seconds,
    long tuplesJoined,
    long bytesSent,
    long networkBytes,
    long diskBytes,
    double cpuSeconds,
    List<Recovery> recoveries,
    Map<String, OutputInfo> outputs,
    Map<String, Long> sizes,
    String owner,
    String program,
    @Nullable String dataset,
    long submittedMillis,
    @Nullable Running progress,
    List<Stage> stages,
    List<ErrorResponse.Diagnostic> warnings,
    List<String> notes) {

  /** Whether its outputs can be fetched. */
  public boolean hasAnswer() {
    return state == QueryState.COMPLETE || !outputs.isEmpty();
  }

  /** One fault that the query lived through, {@code atSeconds} after it was submitted. */
  public record Recovery(String cause, double lostSeconds, double atSeconds) {}

  /**
   * A stage that has sealed, was given up, or is running.
   *
   * @param hubs how many keys it slices
   * @param work rows joined and merged by all workers
   * @param busiestWork those of the worker that had most
   * @param peakMemoryBytes the most that it held, on all nodes together
   * @param hops the longest chain of batches between workers in which each receiver was waiting
   */
  public record Stage(
      String title,
      double atSeconds,
      double seconds,
      boolean sealed,
      int hubs,
      long work,
      long busiestWork,
      long peakMemoryBytes,
      long networkBytes,
      long diskBytes,
      double cpuSeconds,
      int hops,
      List<RuleLoad> rules) {}

  /**
   * The running stage, as the last wave saw it.
   *
   * @param sealing whether it has derived all its facts, and is storing them
   * @param secondsLeft until it begins to seal, or then until it has sealed; null if that cannot be
   *     told, as in a deep recursion
   */
  public record Running(
      String stage,
      int stagesDone,
      long facts,
      long pending,
      boolean sealing,
      @Nullable Double secondsLeft,
      long memoryBytes,
      List<RuleLoad> rules,
      List<NodeLoad> nodes) {}

  /** The rows that one rule has joined in this stage. */
  public record RuleLoad(String rule, long joined) {}

  /** One node's share of this stage. */
  public record NodeLoad(String node, long joined, long merged, double busySeconds, long pending) {}

  /** {@code GET /api/v1/queries}, newest first. */
  public record Listing(List<QueryStatus> queries) {}
}
