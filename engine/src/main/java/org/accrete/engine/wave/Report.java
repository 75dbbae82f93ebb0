package org.accrete.engine.wave;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.base.world.NodeId;
import org.accrete.engine.sealing.Harvest;
import org.accrete.engine.store.Front;
import org.accrete.engine.termination.Activity;
import org.accrete.language.plan.Hub;

/**
 * What some workers answer to a wave. Reports add up in any order.
 *
 * @param usage by node, if the wave asked for it
 * @param failure why the stage cannot go on
 * @param refusal why the snapshot cannot be taken
 */
public record Report(
    Roll roll,
    Activity activity,
    Load load,
    Map<NodeId, Usage> usage,
    Harvest harvest,
    Optional<String> failure,
    Optional<String> refusal) {

  public static final Report NONE = of(Roll.NONE, Harvest.NONE);

  /**
   * How many partitions have got how far.
   *
   * @param answered those that are ready for the wave's phase; the wave counts only if all are
   * @param covers what each of those covers, in a wave that is recovering
   * @param restored those of them that have not been with their worker since the stage began
   */
  public record Roll(
      int answered,
      Map<Integer, Integer> covers,
      Set<Integer> restored,
      int snapshotted,
      int sealed) {
    public static final Roll NONE = new Roll(0, Map.of(), Set.of(), 0, 0);
    public static final Roll ANSWERED = new Roll(1, Map.of(), Set.of(), 0, 0);
    public static final Roll SNAPSHOTTED = new Roll(0, Map.of(), Set.of(), 1, 0);
    public static final Roll SEALED = new Roll(0, Map.of(), Set.of(), 0, 1);

    public static Roll covering(int partition, int generation, boolean restored) {
      return new Roll(
          1, Map.of(partition, generation), restored ? Set.of(partition) : Set.of(), 0, 0);
    }

    Roll plus(Roll other) {
      Map<Integer, Integer> bothCovers = new TreeMap<>(covers);
      bothCovers.putAll(other.covers);
      Set<Integer> bothRestored = new TreeSet<>(restored);
      bothRestored.addAll(other.restored);
      return new Roll(
          answered + other.answered,
          bothCovers,
          bothRestored,
          snapshotted + other.snapshotted,
          sealed + other.sealed);
    }
  }

  /**
   * The size of the work.
   *
   * @param effort rises whenever a worker does anything
   * @param paused firing is waiting for a checkpoint
   * @param redoneEpoch nothing that was lost up to this epoch is still to be fired again
   */
  public record Load(
      long effort,
      boolean paused,
      long redoneEpoch,
      long pending,
      long memoryBytes,
      List<Long> rowsByStore,
      Front front) {
    Load plus(Load other) {
      return new Load(
          effort + other.effort,
          paused || other.paused,
          Math.min(redoneEpoch, other.redoneEpoch),
          pending + other.pending,
          memoryBytes + other.memoryBytes,
          add(rowsByStore, other.rowsByStore),
          front.plus(other.front));
    }
  }

  /**
   * What a node has done for the stage, over all epochs.
   *
   * @param busiestWork the most rows that one of its workers joined and merged
   * @param hubs the keys with most work that are not sliced
   */
  public record Usage(
      List<Long> joinedByPipeline,
      long merged,
      long busiestWork,
      long busyNanos,
      long bytesSent,
      long pending,
      List<Hub> hubs) {
    public static final Usage NONE = new Usage(List.of(), 0, 0, 0, 0, 0, List.of());
    private static final int MOST_HUBS = 32;

    long joined() {
      return joinedByPipeline.stream().mapToLong(Long::longValue).sum();
    }

    Usage plus(Usage other) {
      return new Usage(
          add(joinedByPipeline, other.joinedByPipeline),
          merged + other.merged,
          Math.max(busiestWork, other.busiestWork),
          busyNanos + other.busyNanos,
          bytesSent + other.bytesSent,
          pending + other.pending,
          Stream.concat(hubs.stream(), other.hubs.stream())
              .sorted(Comparator.comparingLong(Hub::work).reversed())
              .limit(MOST_HUBS)
              .toList());
    }
  }

  public static Report of(Roll roll, Harvest harvest) {
    return only(roll, harvest, Optional.empty(), Optional.empty());
  }

  public static Report failed(String reason) {
    return only(Roll.NONE, Harvest.NONE, Optional.of(reason), Optional.empty());
  }

  public static Report refused(String reason) {
    return only(Roll.NONE, Harvest.NONE, Optional.empty(), Optional.of(reason));
  }

  private static Report only(
      Roll roll, Harvest harvest, Optional<String> failure, Optional<String> refusal) {
    Load nothing = new Load(0, false, Long.MAX_VALUE, 0, 0, List.of(), Front.NONE);
    return new Report(roll, Activity.NONE, nothing, Map.of(), harvest, failure, refusal);
  }

  public Report plus(Report other) {
    Map<NodeId, Usage> bothUsages = new TreeMap<>(usage);
    other.usage.forEach((node, used) -> bothUsages.merge(node, used, Usage::plus));
    return new Report(
        roll.plus(other.roll),
        activity.plus(other.activity),
        load.plus(other.load),
        bothUsages,
        harvest.plus(other.harvest),
        failure.or(other::failure),
        refusal.or(other::refusal));
  }

  private static List<Long> add(List<Long> left, List<Long> right) {
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    return IntStream.range(0, left.size()).mapToObj(i -> left.get(i) + right.get(i)).toList();
  }
}
