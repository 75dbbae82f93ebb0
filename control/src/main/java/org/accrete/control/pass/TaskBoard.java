package org.accrete.control.pass;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.DoubleStream;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.PassStatus.Step;
import org.accrete.runtime.port.PassTask;

/**
 * What this leader knows of one pass's tasks: which are done, who is at the others, and how long
 * they usually take. Only time depends on it.
 */
final class TaskBoard {
  /** An attempt that is younger is never run twice. */
  private static final long LEAST_OVERDUE_MILLIS = 1_000;

  /** An attempt is slow if it would take so many times as long as the usual one. */
  private static final double SLOW_FACTOR = 2.5;

  /** A long task's time varies less by chance, so a smaller factor shows that its node is slow. */
  private static final double LAGGING_FACTOR = 1.6;

  private static final long LONG_TASK_MILLIS = 10_000;

  private static final int MAKINGS_REMEMBERED = 64;

  /** A node does not try a task again at once. */
  private static final long RETRY_MILLIS = 2_000;

  /** A longer gap between two reports is a pause. */
  private static final long LONGEST_GAP_MILLIS = 4_000;

  /** One node's attempt at one task. */
  static final class Attempt {
    final long dealtMillis;
    long beganMillis;
    PassStatus.Attempt status;
    long stepBeganMillis;
    long heardMillis;

    /** For how long it has been seen at work, without waits and long silences. */
    long workMillis;

    /** For how long it will have pulled and written, at its pace so far. */
    double makingMillis() {
      return (heardMillis - beganMillis) / Math.max(status.done(), 0.01);
    }

    boolean isMaking() {
      return status.step() == Step.PULLING || status.step() == Step.WRITING;
    }

    Attempt(PassStatus.Attempt status, long nowMillis) {
      this.status = status;
      dealtMillis = nowMillis;
      beganMillis = nowMillis;
      stepBeganMillis = nowMillis;
      heardMillis = nowMillis;
    }
  }

  private record Failure(NodeId node, long atMillis) {}

  final long table;

  /** Attempts that have the same are limited together, and share a node fairly with others. */
  final long load;

  final int partitions;
  long inputRows;

  /** What the inputs take unpacked, with their symbols. */
  long inputBytes;

  /** Whether a partition's cold replicas may run its tasks too. */
  BooleanSupplier usesColdReplicas = () -> false;

  /** Whether its tasks read only their own partitions. */
  boolean scans;

  boolean isOfStage;

  /** The nodes that have asked for its tasks since those could be dealt. */
  final Set<NodeId> askers = new HashSet<>();

  /** The nodes whose attempts were {@linkplain #isLeftBehind left behind}, and lost to others. */
  final Set<NodeId> overtaken = new HashSet<>();

  /** For a pass that leaves runs, the nodes that have each partition's. */
  final Map<Integer, Set<NodeId>> runHolders = new HashMap<>();

  final long seenMillis;

  /** The partitions whose tasks are all done. */
  final BitSet made = new BitSet();

  /** For each partition, how many of its tasks are done. They run one after another. */
  private final int[] tasksDone;

  private final int tasksEach;

  /** The tasks that have been taken from a slow node. */
  final BitSet moved = new BitSet();

  private final Map<Integer, Map<NodeId, Attempt>> attempts = new HashMap<>();
  private final Map<NodeId, Map<Integer, Attempt>> byNode = new TreeMap<>();
  private final Map<Integer, List<Failure>> failures = new HashMap<>();
  private final Deque<Long> makingMillis = new ArrayDeque<>();
  private double usualMakingMillis = Double.POSITIVE_INFINITY;
  private final Map<NodeId, Long> heardAtMillis = new HashMap<>();
  private boolean hasSoundMakers;
  private long finished;
  private long finishedMillis;
  private long finishedSinceDealtMillis;
  private long finishedWorkMillis;

  /** Its tasks count as large until it is told the {@linkplain #setInput size of its input}. */
  TaskBoard(long table, long load, int partitions, int tasksEach, long nowMillis) {
    this.table = table;
    this.load = load;
    this.partitions = partitions;
    this.tasksEach = tasksEach;
    inputRows = Long.MAX_VALUE;
    inputBytes = Long.MAX_VALUE;
    tasksDone = new int[partitions];
    seenMillis = nowMillis;
  }

  void setInput(long rows, int columns, long packedBytes) {
    inputRows = rows;
    inputBytes = rows * columns * Long.BYTES + packedBytes;
  }

  boolean isMade() {
    return made.cardinality() == partitions;
  }

  /** The next task of a partition that is not made yet. */
  PassTask next(int partition) {
    return new PassTask(table, partition, tasksDone[partition]);
  }

  boolean isNext(PassTask task) {
    return !made.get(task.partition()) && task.equals(next(task.partition()));
  }

  void setTasksDone(int partition, int tasks) {
    tasksDone[partition] = tasks;
    made.set(partition, tasks == tasksEach);
  }

  /** The partition has no rows, and so needs no task. */
  void skip(int partition) {
    setTasksDone(partition, tasksEach);
  }

  /** When it last asked, or else when this leader first saw the pass. */
  long heardMillis(NodeId node) {
    return heardAtMillis.getOrDefault(node, seenMillis);
  }

  Map<Integer, Attempt> attemptsOf(NodeId node) {
    return byNode.getOrDefault(node, Map.of());
  }

  Map<NodeId, Attempt> attemptsAt(int partition) {
    return attempts.getOrDefault(partition, Map.of());
  }

  /** Every node's attempts. */
  Map<NodeId, Map<Integer, Attempt>> all() {
    return byNode;
  }

  /** These are all the attempts that the node has. */
  void heard(NodeId node, List<PassStatus.Attempt> running, long nowMillis) {
    Map<Integer, Attempt> before = attemptsOf(node);
    before
        .keySet()
        .forEach(partition -> attempts.getOrDefault(partition, new TreeMap<>()).remove(node));
    byNode.put(node, new TreeMap<>());
    heardAtMillis.put(node, nowMillis);
    for (PassStatus.Attempt status : running) {
      Attempt attempt =
          before.getOrDefault(status.task().partition(), new Attempt(status, nowMillis));
      if (attempt.status.step() == Step.QUEUED && status.step() != Step.QUEUED) {
        attempt.beganMillis = attempt.heardMillis;
        attempt.stepBeganMillis = attempt.heardMillis;
      }
      if (status.step() == Step.COPYING && attempt.status.step() != Step.COPYING) {
        attempt.stepBeganMillis = nowMillis;
        noteMaking(nowMillis - attempt.beganMillis);
      }
      attempt.workMillis +=
          attempt.isMaking() ? Math.min(nowMillis - attempt.heardMillis, LONGEST_GAP_MILLIS) : 0;
      attempt.status = status;
      attempt.heardMillis = nowMillis;
      add(node, attempt);
    }
  }

  private void noteMaking(long millis) {
    makingMillis.add(millis);
    if (makingMillis.size() > MAKINGS_REMEMBERED) {
      makingMillis.remove();
    }
  }

  /** The mean of the tasks that have been seen to finish, or 0. */
  long finishedWorkMillis() {
    return finishedWorkMillis / Math.max(1, finished);
  }

  void add(NodeId node, Attempt attempt) {
    int partition = attempt.status.task().partition();
    attempts.computeIfAbsent(partition, _ -> new TreeMap<>()).put(node, attempt);
    byNode.computeIfAbsent(node, _ -> new TreeMap<>()).put(partition, attempt);
  }

  void finished(NodeId node, int partition, long nowMillis) {
    Optional.ofNullable(attemptsOf(node).get(partition))
        .ifPresent(attempt -> {
          finished++;
          finishedMillis += nowMillis - attempt.beganMillis;
          finishedSinceDealtMillis += nowMillis - attempt.dealtMillis;
          finishedWorkMillis += attempt.workMillis;
          if (attempt.isMaking() && runHolders.containsKey(partition)) {
            noteMaking(nowMillis - attempt.beganMillis);
          }
        });
    attemptsAt(partition)
        .forEach((other, attempt) -> {
          if (!other.equals(node) && isLeftBehind(attempt, nowMillis)) {
            overtaken.add(other);
          }
        });
    // The other attempts at it say nothing of the partition's next task.
    attemptsAt(partition)
        .keySet()
        .forEach(each -> byNode.getOrDefault(each, new TreeMap<>()).remove(partition));
    attempts.remove(partition);
    failures.remove(partition);
    moved.clear(partition);
  }

  /** Says how often the task has failed now. */
  int failed(NodeId node, int partition, long nowMillis) {
    List<Failure> all = failures.computeIfAbsent(partition, _ -> new ArrayList<>());
    // A report that is repeated names the same failure again.
    if (attemptsOf(node).containsKey(partition)) {
      all.add(new Failure(node, nowMillis));
    }
    return all.size();
  }

  boolean hasJustFailed(NodeId node, int partition, long nowMillis) {
    return failures.getOrDefault(partition, List.of()).stream()
        .anyMatch(each -> each.node.equals(node) && nowMillis - each.atMillis < RETRY_MILLIS);
  }

  /** Takes the median over the last attempts and those under way, so it is known early. */
  void reviewPace() {
    double[] millis =
        DoubleStream.concat(
                makingMillis.stream().mapToDouble(each -> each),
                byNode.values().stream()
                    .flatMap(own -> own.values().stream())
                    .filter(each ->
                        each.isMaking()
                            && each.heardMillis - each.beganMillis >= LEAST_OVERDUE_MILLIS)
                    .mapToDouble(Attempt::makingMillis))
            .sorted()
            .toArray();
    usualMakingMillis = millis.length == 0 ? Double.POSITIVE_INFINITY : millis[millis.length / 2];
    hasSoundMakers =
        attempts.values().stream()
            .map(Map::values)
            .filter(task -> task.stream().noneMatch(each -> each.status.step() == Step.COPYING))
            .flatMap(Collection::stream)
            .anyMatch(each -> each.isMaking() && !isSlow(each));
  }

  /** Whether, at the last review, some part was still being made at about the usual pace. */
  boolean hasSoundMakers() {
    return hasSoundMakers;
  }

  /** Whether the attempt has run for long enough to show that it is far slower than most. */
  boolean isSlow(Attempt attempt) {
    return takesOver(SLOW_FACTOR, attempt);
  }

  /** Whether it is slow, or is a long one that takes over half as long again as most. */
  boolean lags(Attempt attempt) {
    return takesOver(hasLongTasks() ? LAGGING_FACTOR : SLOW_FACTOR, attempt);
  }

  /** Whether a long task's part has waited for its copies for half as long as making one takes. */
  boolean awaitsLateCopy(Attempt attempt) {
    return hasLongTasks()
        && attempt.status.step() == Step.COPYING
        && attempt.heardMillis - attempt.stepBeganMillis > usualMakingMillis / 2;
  }

  private boolean hasLongTasks() {
    return usualMakingMillis >= LONG_TASK_MILLIS && Double.isFinite(usualMakingMillis);
  }

  private boolean takesOver(double factor, Attempt attempt) {
    return attempt.isMaking()
        && attempt.heardMillis - attempt.beganMillis
            > Math.max(2 * LEAST_OVERDUE_MILLIS, usualMakingMillis / 4)
        && attempt.makingMillis() > factor * usualMakingMillis;
  }

  /**
   * Whether a fresh attempt would probably end first. One that waits for its sources or for the
   * other holders is given longer, since a second would mostly wait for the same.
   */
  boolean isOverdue(Attempt attempt, long nowMillis) {
    if (attempt.status.step() == Step.QUEUED) {
      return attempt.heardMillis - attempt.beganMillis >= LEAST_OVERDUE_MILLIS;
    }
    long ageMillis = nowMillis - attempt.stepBeganMillis;
    // The node that a late copy waits for would take the task, and only fall further behind.
    int times = awaitsLateCopy(attempt) ? 6 : 2;
    return (lags(attempt) && attempt.makingMillis() - ageMillis > usualMakingMillis / 2)
        || (finished > 0 && ageMillis > times * (LEAST_OVERDUE_MILLIS + finishedMillis / finished));
  }

  /**
   * For tasks that are dealt together, and so should end together: whether half have ended, and
   * this one has had half as long again as those. It needs no word from a node that hardly runs.
   */
  boolean isLeftBehind(Attempt attempt, long nowMillis) {
    return (attempt.isMaking() || attempt.status.step() == Step.QUEUED)
        && finished > 0
        && 2 * made.cardinality() >= partitions
        && nowMillis - attempt.dealtMillis
            > LEAST_OVERDUE_MILLIS / 2 + LAGGING_FACTOR * finishedSinceDealtMillis / finished;
  }

  /** How much of the pass is done, from 0 to 1. */
  double done() {
    double sum = Arrays.stream(tasksDone).sum();
    for (Map.Entry<Integer, Map<NodeId, Attempt>> task : attempts.entrySet()) {
      if (!made.get(task.getKey())) {
        sum +=
            task.getValue().values().stream()
                .mapToDouble(attempt -> attempt.status.done() / 2)
                .max()
                .orElse(0);
      }
    }
    return sum / partitions / tasksEach;
  }
}
