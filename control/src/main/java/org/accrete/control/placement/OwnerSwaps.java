package org.accrete.control.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.WorkerLoad;

/**
 * Chooses partitions whose owner and main backup should change places. That copies no table, and
 * leaves every copy in its rack.
 *
 * <p>A worker's time is its partitions times its node's slowness. A stage waits for the slowest
 * worker, but which one that will be is uncertain. So swaps are chosen greedily to lower a high
 * power of all the times, and its root stands for the stage's time.
 */
public final class OwnerSwaps {
  private static final int POWER = 8;

  /** Taking too little from a slow node needs a second move, and taking too much costs little. */
  private static final double PESSIMISM = 1.25;

  /** A node that is less busy than this has time to spare, even once the others are faster. */
  private static final double LEAST_BUSY_GIVER = 0.4;

  /**
   * The worker that gives a partition up must have been this much slower than the other becomes.
   */
  private static final double LEAST_RATIO = 1.15;

  /** Of the sum of the powers. A swap that saves less is not worth its checkpoint. */
  private static final double LEAST_SAVING = 0.02;

  /** A node's memory does not grow with its speed. */
  private static final double MOST_OF_MEAN = 1.5;

  /**
   * Some swaps, and what they would do.
   *
   * @param gain the fraction of the stages' time that they would save
   */
  public record Plan(Set<Integer> partitions, double gain) {}

  private static final class Worker {
    final Member node;
    final double slowness;
    final double feared;
    final double busyShare;
    int partitions;

    Worker(Member node, NodeSpeeds speeds, int partitions) {
      this.node = node;
      slowness = speeds.slowness(node.id()).orElseThrow();
      feared = Math.max(slowness, StrictMath.pow(slowness, PESSIMISM));
      busyShare = speeds.busyShare(node.id());
      this.partitions = partitions;
    }

    double time(int more) {
      return feared * (partitions + more);
    }

    double cost(int more) {
      double square = time(more) * time(more);
      return square * square * square * square;
    }
  }

  private record Swap(int partition, Worker from, Worker to) {
    double saving() {
      return from.cost(0) - from.cost(-1) + to.cost(0) - to.cost(1);
    }
  }

  private final Map<NodeId, List<Worker>> byNode = new TreeMap<>();
  private final Map<Integer, Worker> byPartition = new TreeMap<>();
  private final double mostForAWorker;
  private final NodeSpeeds speeds;

  private OwnerSwaps(
      List<ReplicaSet> placement, List<Member> members, List<WorkerLoad> loads, NodeSpeeds speeds) {
    this.speeds = speeds;
    Map<NodeId, Member> rated = new TreeMap<>();
    members.stream()
        .filter(member -> speeds.slowness(member.id()).isPresent())
        .forEach(member -> rated.put(member.id(), member));
    for (WorkerLoad load : loads) {
      Member node = rated.get(placement.get(load.partitions().getFirst()).owner());
      if (node != null) {
        Worker worker = new Worker(node, speeds, load.partitions().size());
        byNode.computeIfAbsent(node.id(), _ -> new ArrayList<>()).add(worker);
        load.partitions().forEach(partition -> byPartition.put(partition, worker));
      }
    }
    for (List<Worker> workers : byNode.values()) {
      Worker first = workers.getFirst();
      while (workers.size() < first.node.identity().workers()) {
        workers.add(new Worker(first.node, speeds, 0));
      }
    }
    int workers = members.stream().mapToInt(member -> member.identity().workers()).sum();
    mostForAWorker = Math.ceil(MOST_OF_MEAN * placement.size() / workers);
  }

  /** The best swaps among the {@code candidates}, which must have backups. */
  public static Plan choose(
      List<ReplicaSet> candidates,
      List<ReplicaSet> placement,
      List<Member> members,
      List<WorkerLoad> loads,
      NodeSpeeds speeds) {
    return new OwnerSwaps(placement, members, loads, speeds).choose(candidates);
  }

  private Plan choose(List<ReplicaSet> candidates) {
    double before = expectedTime();
    double cost = workers().mapToDouble(worker -> worker.cost(0)).sum();
    double busiest = 0;
    Set<Integer> chosen = new TreeSet<>();
    while (true) {
      Swap best =
          candidates.stream()
              .filter(each -> !chosen.contains(each.partition()))
              .flatMap(each -> swapOf(each).stream())
              .max(Comparator.comparingDouble(Swap::saving))
              .orElse(null);
      if (best == null || best.saving() < LEAST_SAVING * cost) {
        break;
      }
      cost -= best.saving();
      busiest = Math.max(busiest, best.from().busyShare);
      best.from().partitions--;
      best.to().partitions++;
      chosen.add(best.partition());
    }
    return busiest < NodeSpeeds.BACKLOGGED
        ? new Plan(Set.of(), 0)
        : new Plan(chosen, busiest * (1 - expectedTime() / before));
  }

  private double expectedTime() {
    double sum =
        workers()
            .mapToDouble(worker -> StrictMath.pow(worker.slowness * worker.partitions, POWER))
            .sum();
    return StrictMath.pow(sum, 1.0 / POWER);
  }

  private Stream<Worker> workers() {
    return byNode.values().stream().flatMap(List::stream);
  }

  /** A healthy node keeps a partition, or it would never show that it had become faster. */
  private Optional<Swap> swapOf(ReplicaSet replicas) {
    Worker from = byPartition.get(replicas.partition());
    if (from == null
        || from.busyShare < LEAST_BUSY_GIVER
        || !speeds.isStillAsSlow(from.node.id())
        || (from.node.sickness().isEmpty()
            && workersOf(from.node.id()).stream().mapToInt(each -> each.partitions).sum() == 1)) {
      return Optional.empty();
    }
    return workersOf(replicas.backups().getFirst()).stream()
        .min(Comparator.comparingInt(worker -> worker.partitions))
        .filter(to ->
            to.node.sickness().isEmpty()
                && to.partitions < mostForAWorker
                && Math.max(LEAST_RATIO, speeds.uncertainty()) * to.time(1) <= from.time(0))
        .map(to -> new Swap(replicas.partition(), from, to));
  }

  private List<Worker> workersOf(NodeId node) {
    return byNode.getOrDefault(node, List.of());
  }
}
