package org.accrete.runtime.progress;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Hub;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.runtime.output.StageOutput;
import org.accrete.runtime.partition.Generation;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.StageFailure;
import org.accrete.runtime.port.WorkerLoad;
import org.accrete.runtime.progress.termination.WorkerActivity;
import org.accrete.runtime.state.FrontierStats;

/**
 * What some workers answer to a wave. Reports add up in any order.
 *
 * @param usage by node, if the wave asked for it
 * @param loads of the workers that have partitions and enough memory, if the wave asked for usage
 * @param failure why the stage cannot go on
 * @param refusal why the snapshot cannot be taken
 */
public record WaveReport(
    PartitionCounts counts,
    WorkerActivity activity,
    Workload workload,
    Map<NodeId, NodeUsage> usage,
    List<WorkerLoad> loads,
    StageOutput output,
    Optional<StageFailure> failure,
    Optional<String> refusal) {

  public static final WaveReport NONE = of(PartitionCounts.NONE, StageOutput.NONE);

  /**
   * How many partitions have got how far.
   *
   * @param answered those that are ready for the wave's phase; the wave counts only if all are
   * @param covers what each of those covers, in a wave that is recovering. In one that pauses
   *     firing, it is what the checkpoints cover of those that are about to move
   * @param restored those of them that have not been with their worker since the stage began
   * @param earliestRewind the earliest point, other than the start, to which all of them can rewind
   * @param longSaved a generation that every partition had saved some time ago
   */
  public record PartitionCounts(
      int answered,
      Map<Integer, Integer> covers,
      Set<Integer> restored,
      int earliestRewind,
      int longSaved,
      int snapshotted,
      int sealed) {
    public static final PartitionCounts NONE =
        new PartitionCounts(0, Map.of(), Set.of(), 0, 0, 0, 0);
    public static final PartitionCounts ANSWERED =
        new PartitionCounts(1, Map.of(), Set.of(), 0, 0, 0, 0);
    public static final PartitionCounts SNAPSHOTTED =
        new PartitionCounts(0, Map.of(), Set.of(), 0, 0, 1, 0);
    public static final PartitionCounts SEALED =
        new PartitionCounts(0, Map.of(), Set.of(), 0, 0, 0, 1);

    public static PartitionCounts covering(
        int partition, int generation, boolean restored, int earliestRewind, int longSaved) {
      return new PartitionCounts(
          1,
          Map.of(partition, generation),
          restored ? Set.of(partition) : Set.of(),
          earliestRewind,
          longSaved,
          0,
          0);
    }

    public static PartitionCounts saved(int partition, int generation) {
      return new PartitionCounts(1, Map.of(partition, generation), Set.of(), 0, 0, 0, 0);
    }

    /** What those partitions cover that once had much more saved. */
    Map<Integer, Integer> staleCovers() {
      Map<Integer, Integer> stale = new TreeMap<>(covers);
      stale
          .entrySet()
          .removeIf(each -> each.getValue() >= longSaved || !restored.contains(each.getKey()));
      return stale;
    }

    PartitionCounts plus(PartitionCounts other) {
      Map<Integer, Integer> bothCovers = new TreeMap<>(covers);
      bothCovers.putAll(other.covers);
      Set<Integer> bothRestored = new TreeSet<>(restored);
      bothRestored.addAll(other.restored);
      return new PartitionCounts(
          answered + other.answered,
          bothCovers,
          bothRestored,
          Math.max(earliestRewind, other.earliestRewind),
          Math.max(longSaved, other.longSaved),
          snapshotted + other.snapshotted,
          sealed + other.sealed);
    }
  }

  /**
   * The size of the work.
   *
   * @param effort rises whenever a worker does anything
   * @param paused firing is waiting for a checkpoint
   * @param checkpointed every partition's backups hold a checkpoint that covers this generation
   * @param redoneEpoch nothing that was lost up to this epoch is still to be fired again
   * @param circulatingRows roughly how many are in transit, or due to fire in stores
   * @param holdsBatches some worker has batches that it cannot deal with yet
   * @param copyingPercent the most time that a busy worker is losing to checkpoints for new backups
   * @param hasSpilled some store has flushed facts. After a loss they would fire again for all
   *     partitions
   */
  public record Workload(
      long effort,
      boolean paused,
      int checkpointed,
      long redoneEpoch,
      long pending,
      long circulatingRows,
      long memoryBytes,
      List<Long> rowsByStore,
      FrontierStats frontier,
      boolean holdsBatches,
      int copyingPercent,
      boolean hasSpilled) {
    Workload plus(Workload other) {
      return new Workload(
          effort + other.effort,
          paused || other.paused,
          Math.min(checkpointed, other.checkpointed),
          Math.min(redoneEpoch, other.redoneEpoch),
          pending + other.pending,
          circulatingRows + other.circulatingRows,
          memoryBytes + other.memoryBytes,
          add(rowsByStore, other.rowsByStore, Long::sum),
          frontier.plus(other.frontier),
          holdsBatches || other.holdsBatches,
          Math.max(copyingPercent, other.copyingPercent),
          hasSpilled || other.hasSpilled);
    }
  }

  /**
   * What a node has done for the stage, over all epochs.
   *
   * @param busiestWork the most rows that one of its workers joined and merged
   * @param hops the longest chain of batches that workers have waited for
   * @param resources measured for the whole node, so a worker leaves them out
   * @param hubs the keys with most work that are not sliced
   */
  public record NodeUsage(
      List<PipelineStats> pipelines,
      long merged,
      long busiestWork,
      long busyNanos,
      long bytesSent,
      long pending,
      int hops,
      ResourceUsage resources,
      List<Hub> hubs) {
    public static final NodeUsage NONE =
        new NodeUsage(List.of(), 0, 0, 0, 0, 0, 0, ResourceUsage.NONE, List.of());

    long joined() {
      return pipelines.stream().mapToLong(PipelineStats::joined).sum();
    }

    NodeUsage plus(NodeUsage other) {
      return new NodeUsage(
          add(pipelines, other.pipelines, PipelineStats::plus),
          merged + other.merged,
          Math.max(busiestWork, other.busiestWork),
          busyNanos + other.busyNanos,
          bytesSent + other.bytesSent,
          pending + other.pending,
          Math.max(hops, other.hops),
          resources.plus(other.resources),
          Stream.concat(hubs.stream(), other.hubs.stream())
              .sorted(Comparator.comparingLong(Hub::work).reversed())
              .limit(Hub.MOST_IN_QUERY)
              .toList());
    }

    /** Only the sums, and none below zero. */
    NodeUsage less(NodeUsage other) {
      return new NodeUsage(
          pipelines.isEmpty() ? pipelines : add(pipelines, other.pipelines, PipelineStats::less),
          Math.max(0, merged - other.merged),
          0,
          Math.max(0, busyNanos - other.busyNanos),
          Math.max(0, bytesSent - other.bytesSent),
          0,
          0,
          resources.less(other.resources),
          List.of());
    }
  }

  public static WaveReport of(PartitionCounts counts, StageOutput output) {
    return only(counts, output, Optional.empty(), Optional.empty());
  }

  static WaveReport used(NodeId node, ResourceUsage resources) {
    NodeUsage usage = new NodeUsage(List.of(), 0, 0, 0, 0, 0, 0, resources, List.of());
    return new WaveReport(
        NONE.counts,
        NONE.activity,
        NONE.workload,
        Map.of(node, usage),
        List.of(),
        NONE.output,
        Optional.empty(),
        Optional.empty());
  }

  public static WaveReport of(WorkerLoad load) {
    return new WaveReport(
        NONE.counts,
        NONE.activity,
        NONE.workload,
        Map.of(),
        List.of(load),
        NONE.output,
        Optional.empty(),
        Optional.empty());
  }

  public static WaveReport failed(StageFailure failure) {
    return only(PartitionCounts.NONE, StageOutput.NONE, Optional.of(failure), Optional.empty());
  }

  public static WaveReport refused(String reason) {
    return only(PartitionCounts.NONE, StageOutput.NONE, Optional.empty(), Optional.of(reason));
  }

  private static WaveReport only(
      PartitionCounts counts,
      StageOutput output,
      Optional<StageFailure> failure,
      Optional<String> refusal) {
    Workload nothing =
        new Workload(
            0,
            false,
            Generation.EVERYTHING,
            Long.MAX_VALUE,
            0,
            0,
            0,
            List.of(),
            FrontierStats.NONE,
            false,
            0,
            false);
    return new WaveReport(
        counts, WorkerActivity.NONE, nothing, Map.of(), List.of(), output, failure, refusal);
  }

  public WaveReport plus(WaveReport other) {
    Map<NodeId, NodeUsage> bothUsages = new TreeMap<>(usage);
    other.usage.forEach((node, used) -> bothUsages.merge(node, used, NodeUsage::plus));
    return new WaveReport(
        counts.plus(other.counts),
        activity.plus(other.activity),
        workload.plus(other.workload),
        bothUsages,
        other.loads.isEmpty()
            ? loads
            : Stream.concat(loads.stream(), other.loads.stream()).toList(),
        output.plus(other.output),
        StageFailure.moreSevere(failure, other.failure),
        refusal.or(other::refusal));
  }

  private static <T> List<T> add(List<T> left, List<T> right, BinaryOperator<T> plus) {
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    return IntStream.range(0, left.size())
        .mapToObj(i -> plus.apply(left.get(i), right.get(i)))
        .toList();
  }
}
