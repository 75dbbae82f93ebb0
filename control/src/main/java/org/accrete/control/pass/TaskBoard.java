package org.accrete.control.pass;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.PassStatus.Step;

/**
 * What this leader knows of one pass's tasks: which are done, who is at the others, and how long
 * they usually take. Only time depends on it.
 */
final class TaskBoard {
  /** An attempt that is younger is never run twice. */
  private static final long LEAST_OVERDUE_MILLIS = 1_000;

  /** A node does not try a task again at once. */
  private static final long RETRY_MILLIS = 2_000;

  /** One node's attempt at one task. */
  static final class Attempt {
    final long beganMillis;
    PassStatus.Attempt status;
    long stepBeganMillis;
    long heardMillis;

    Attempt(PassStatus.Attempt status, long nowMillis) {
      this.status = status;
      beganMillis = nowMillis;
      stepBeganMillis = nowMillis;
      heardMillis = nowMillis;
    }
  }

  private record Failure(NodeId node, long atMillis) {}

  final long table;
  final long load;
  final long inputRows;
  final int partitions;
  final long seenMillis;
  final BitSet made = new BitSet();

  private final Map<Integer, Map<NodeId, Attempt>> attempts = new HashMap<>();
  private final Map<NodeId, Map<Integer, Attempt>> byNode = new TreeMap<>();
  private final Map<Integer, List<Failure>> failures = new HashMap<>();
  private long finished;
  private long finishedMillis;

  TaskBoard(long table, long load, long inputRows, int partitions, long nowMillis) {
    this.table = table;
    this.load = load;
    this.inputRows = inputRows;
    this.partitions = partitions;
    seenMillis = nowMillis;
  }

  /** Whether the node has asked for this pass's tasks yet. */
  boolean hasHeardFrom(NodeId node) {
    return byNode.containsKey(node);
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
    for (PassStatus.Attempt status : running) {
      Attempt attempt =
          before.getOrDefault(status.task().partition(), new Attempt(status, nowMillis));
      if (status.step() == Step.COPYING && attempt.status.step() != Step.COPYING) {
        attempt.stepBeganMillis = nowMillis;
      }
      attempt.status = status;
      attempt.heardMillis = nowMillis;
      add(node, attempt);
    }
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
        });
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

  /**
   * Whether a fresh attempt would probably end first. One that waits for its sources or for the
   * other holders is given longer, since a second would mostly wait for the same.
   */
  boolean isOverdue(Attempt attempt, long nowMillis) {
    long ageMillis = nowMillis - attempt.stepBeganMillis;
    if (finished == 0 || ageMillis < LEAST_OVERDUE_MILLIS) {
      return false;
    }
    double usualMillis = (double) finishedMillis / finished;
    double done = attempt.status.done();
    return switch (attempt.status.step()) {
      case STARVED, COPYING -> ageMillis > 2 * (LEAST_OVERDUE_MILLIS + usualMillis);
      case PULLING, WRITING ->
          ageMillis > 2 * (LEAST_OVERDUE_MILLIS + usualMillis)
              || (ageMillis > usualMillis / 2 && ageMillis * (1 - done) > usualMillis * done);
    };
  }

  /** How much of the pass is done, from 0 to 1. */
  double done() {
    double sum = made.cardinality();
    for (Map.Entry<Integer, Map<NodeId, Attempt>> task : attempts.entrySet()) {
      if (!made.get(task.getKey())) {
        sum +=
            task.getValue().values().stream()
                .mapToDouble(attempt -> attempt.status.done() / 2)
                .max()
                .orElse(0);
      }
    }
    return sum / partitions;
  }
}
