package org.accrete.compiler.planner.context;

/**
 * The sizes at which plans change shape. Any values give the same answers, so tests set them low to
 * see on a few rows the plans that billions would get.
 *
 * @param broadcastRows a relation is copied to every partition if that makes no more rows than this
 * @param hubRows the fewest rows for which a key is sliced
 * @param singlePhaseAggregateRows an aggregate over no more rows than this is reduced whole,
 *     however skewed
 * @param propagatedEdges labels are propagated over this many edges without contracting them
 * @param largeRows a stored relation larger than this is worth extra planning, such as a join index
 * @param maxRequiredRatio caps the ratios that single passes require of the data, such as rows for
 *     each key; by default it caps none
 * @param partitionBytes the nodes' memory for each partition, by which a large graph is cut into
 *     slices, and large indexes are built one after another
 * @param recursionRows no recursion is expected to grow beyond this many rows
 * @param taskRows a stage without recursion runs as tasks if it scans at least so many rows
 */
public record PlannerThresholds(
    long broadcastRows,
    long hubRows,
    long singlePhaseAggregateRows,
    long propagatedEdges,
    long largeRows,
    long maxRequiredRatio,
    long partitionBytes,
    long recursionRows,
    long taskRows) {

  private static final long USUAL_TASK_ROWS = 1 << 27;

  public static final PlannerThresholds DEFAULT =
      new PlannerThresholds(1 << 17, 2_000, 1 << 17, 1 << 14, 1 << 20, Long.MAX_VALUE);

  /** With as much memory as any plan could want. */
  public PlannerThresholds(
      long broadcastRows,
      long hubRows,
      long singlePhaseAggregateRows,
      long propagatedEdges,
      long largeRows,
      long maxRequiredRatio) {
    this(
        broadcastRows,
        hubRows,
        singlePhaseAggregateRows,
        propagatedEdges,
        largeRows,
        maxRequiredRatio,
        Long.MAX_VALUE);
  }

  /** For recursions of any size. */
  public PlannerThresholds(
      long broadcastRows,
      long hubRows,
      long singlePhaseAggregateRows,
      long propagatedEdges,
      long largeRows,
      long maxRequiredRatio,
      long partitionBytes) {
    this(
        broadcastRows,
        hubRows,
        singlePhaseAggregateRows,
        propagatedEdges,
        largeRows,
        maxRequiredRatio,
        partitionBytes,
        Long.MAX_VALUE,
        USUAL_TASK_ROWS);
  }

  public PlannerThresholds withRecursionRows(long most) {
    return with(partitionBytes, most, taskRows);
  }

  public PlannerThresholds withTaskRows(long fewest) {
    return with(partitionBytes, recursionRows, fewest);
  }

  /** The same, with no more than this much memory for each partition. */
  public PlannerThresholds withPartitionBytes(long most) {
    return with(Math.clamp(most, 1, partitionBytes), recursionRows, taskRows);
  }

  private PlannerThresholds with(long partitionBytes, long recursionRows, long taskRows) {
    return new PlannerThresholds(
        broadcastRows,
        hubRows,
        singlePhaseAggregateRows,
        propagatedEdges,
        largeRows,
        maxRequiredRatio,
        partitionBytes,
        recursionRows,
        taskRows);
  }

  /**
   * A new relation of no more rows is stored as it came. Clustering would make a file of it in
   * every partition, and queries copy it to all partitions anyway.
   */
  public long unclusteredRows() {
    return broadcastRows >> 7;
  }

  /** What a pass that usually requires this ratio of the data requires here. */
  public long requiredRatio(long usual) {
    return Math.min(usual, maxRequiredRatio);
  }

  /**
   * The least work under one key for which a running stage is given up: as much as it takes to join
   * two keys of half a hub each.
   */
  public long hubWork() {
    return hubRows * hubRows / 4;
  }
}
