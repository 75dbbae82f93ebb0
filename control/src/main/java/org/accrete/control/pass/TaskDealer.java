package org.accrete.control.pass;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.PassStatus.Step;
import org.accrete.runtime.port.PassTask;
import org.jspecify.annotations.Nullable;

/**
 * Gives tasks to whoever has room for them. Any holder of a partition may make it, which costs no
 * more bytes. A node takes the partitions that it owns, then those that their owners have not
 * reached, and last those whose attempts are overdue.
 *
 * <p>A node that proves slow is left only what no other holder can make, since it must still serve
 * its inputs and take its copies. Its partitions go first, so that those copies reach it early.
 */
final class TaskDealer {
  /** Tasks of each size have places of their own, so a small load never waits for a large one. */
  private enum Size {
    TINY,
    SMALL,
    LARGE,
    /** It pulls nothing, so a second one for a worker would only keep it from an idle node. */
    SCAN,
    /** Of a stage, and about as short as a round of messages. The node has them take turns. */
    TOGETHER
  }

  /** A task's buffers are on the heap, so only these may be more than the workers. */
  private static final int PLACES_FOR_TINY_TASKS = 16;

  /** A tiny task has at most so many bytes for each row that a small one may have. */
  private static final int TINY_BYTES_FOR_A_ROW = 2;

  /** A task that is dealt with others has at most so many times the rows of a small one. */
  private static final int SMALL_TASKS_IN_ONE = 16;

  /** It has at most so many bytes for each of those. */
  private static final int TOGETHER_BYTES_FOR_A_ROW = 40;

  /** With two, one pulls while the other sorts. */
  private static final int FEWEST_PLACES = 2;

  /** A node that has missed so many reports is not counted on. */
  private static final int MISSED_REPORTS = 4;

  /** A machine's speed says little about its speed half a minute later. */
  private static final long SLOW_MILLIS = 30_000;

  /** A slow attempt that is further on than this is left to run. */
  private static final double MOST_DONE_WHEN_MOVED = 0.4;

  private final Catalogue state;
  private final long smallTaskRows;
  private final Map<NodeId, List<ReplicaSet>> heldByNode = new HashMap<>();
  private final Map<NodeId, Long> slowAtMillis = new HashMap<>();
  private @Nullable ClusterView indexed;

  TaskDealer(Catalogue state, long smallTaskRows) {
    this.state = state;
    this.smallTaskRows = smallTaskRows;
  }

  /**
   * Says whether the node should give up an attempt, for another holder to make. A task is moved
   * only once, since it may be the task that is large.
   */
  boolean takesAway(NodeId node, TaskBoard board, PassStatus.Attempt status, long nowMillis) {
    int partition = status.task().partition();
    TaskBoard.Attempt attempt = board.attemptsOf(node).get(partition);
    if (attempt != null && status.step() == Step.QUEUED) {
      boolean isTaken =
          liveAttempts(board, partition, nowMillis)
              .anyMatch(other -> other.dealtMillis > attempt.dealtMillis);
      if (isTaken && board.isLeftBehind(attempt, nowMillis)) {
        board.overtaken.add(node);
      }
      return isTaken;
    } else if (attempt == null || board.moved.get(partition)) {
      return false;
    }
    // A small cluster cannot do without a node that is only somewhat slow.
    boolean isSmall = ClusterSize.isSmall(state.view().live().size());
    NodeId owner = state.view().placement().get(partition).owner();
    if (isSmall ? board.isSlow(attempt) : board.lags(attempt)) {
      slowAtMillis.put(node, nowMillis);
    } else if (!isSmall && !owner.equals(node) && board.awaitsLateCopy(attempt)) {
      // An owner has no stand-in, so it takes its copies before any further task.
      slowAtMillis.put(owner, nowMillis);
    }
    if (!board.isSlow(attempt)) {
      return false;
    }
    board.moved.set(
        partition,
        status.done() <= MOST_DONE_WHEN_MOVED
            && hasBetterMaker(state.view().placement().get(partition), board, nowMillis));
    return board.moved.get(partition);
  }

  /** A node that others had to relieve of small tasks is spared those of the next passes. */
  void noteOvertaken(TaskBoard board, long nowMillis) {
    if (dealsTogether(board)) {
      board.overtaken.forEach(node -> slowAtMillis.put(node, nowMillis));
    }
    board.overtaken.clear();
  }

  private boolean isSlow(NodeId node, long nowMillis) {
    Long slowAt = slowAtMillis.get(node);
    return slowAt != null && nowMillis - slowAt < SLOW_MILLIS;
  }

  private boolean hasBetterMaker(ReplicaSet replicas, TaskBoard board, long nowMillis) {
    return makers(replicas, board).stream()
        .anyMatch(node ->
            !isSlow(node, nowMillis)
                && state.view().isWell(node)
                && nowMillis - board.heardMillis(node) <= silenceMillis()
                && !board.hasJustFailed(node, replicas.partition(), nowMillis));
  }

  private List<NodeId> makers(ReplicaSet replicas, TaskBoard board) {
    return board.usesColdReplicas.getAsBoolean() ? replicas.allHolders() : replicas.holders();
  }

  /** Chooses the node's next tasks among these passes', and notes them on their boards. */
  List<PassTask> deal(NodeId node, List<TaskBoard> boards, long nowMillis) {
    index();
    List<PassTask> dealt = new ArrayList<>();
    Optional<Member> member = state.view().findLive(node);
    if (member.isPresent()) {
      int workers = member.get().identity().workers();
      for (TaskBoard board : boards) {
        board.askers.add(node);
        if (dealsTogether(board)) {
          dealOwn(node, board, nowMillis, dealt);
        }
      }
      for (Size size : Size.values()) {
        deal(
            node,
            boards.stream().filter(board -> sizeOfTasks(board) == size).toList(),
            switch (size) {
              case TINY -> PLACES_FOR_TINY_TASKS;
              case SMALL, LARGE -> places(workers);
              case SCAN, TOGETHER -> workers;
            },
            nowMillis,
            dealt);
      }
    }
    return dealt;
  }

  /** Whether the pass would end no sooner if the parts that the node has made had their copies. */
  boolean goesOnWithoutCopiesOf(NodeId node, TaskBoard board) {
    int workers = state.view().findLive(node).map(each -> each.identity().workers()).orElse(0);
    return board.hasSoundMakers() && board.attemptsOf(node).size() < 2 * places(workers);
  }

  private static int places(int workers) {
    return Math.max(FEWEST_PLACES, workers);
  }

  /** Whether a node gets this pass's tasks for all its own partitions at once. */
  boolean dealsTogether(TaskBoard board) {
    long rows = SMALL_TASKS_IN_ONE * smallTaskRows;
    return board.isOfStage
        && board.inputRows / board.partitions <= rows
        && board.inputBytes / board.partitions <= TOGETHER_BYTES_FOR_A_ROW * rows;
  }

  private void dealOwn(NodeId node, TaskBoard board, long nowMillis, List<PassTask> dealt) {
    for (ReplicaSet replicas : open(node, board, nowMillis)) {
      if ((replicas.owner().equals(node) || isSlow(replicas.owner(), nowMillis))
          && liveAttempts(board, replicas.partition(), nowMillis).findAny().isEmpty()) {
        dealt.add(begin(node, board, replicas.partition(), nowMillis));
      }
    }
  }

  private static PassTask begin(NodeId node, TaskBoard board, int partition, long nowMillis) {
    PassTask task = board.next(partition);
    board.add(
        node,
        new TaskBoard.Attempt(new PassStatus.Attempt(task, Step.PULLING, 0, Set.of()), nowMillis));
    return task;
  }

  private Size sizeOfTasks(TaskBoard board) {
    if (dealsTogether(board)) {
      return Size.TOGETHER;
    } else if (board.scans) {
      return Size.SCAN;
    } else if (board.inputBytes / board.partitions <= TINY_BYTES_FOR_A_ROW * smallTaskRows) {
      return Size.TINY;
    }
    return board.inputRows / board.partitions <= smallTaskRows ? Size.SMALL : Size.LARGE;
  }

  /**
   * An attempt that is starved or copying leaves its place to another, so that a node goes on while
   * its peers lag. A load may hold the memory of twice as many attempts as there are places.
   */
  private void deal(
      NodeId node, List<TaskBoard> boards, int places, long nowMillis, List<PassTask> dealt) {
    Map<Long, Integer> inMemory = new HashMap<>();
    Map<Long, Integer> copying = new HashMap<>();
    int free = places;
    for (TaskBoard board : boards) {
      for (TaskBoard.Attempt attempt : board.attemptsOf(node).values()) {
        Step step = attempt.status.step();
        (step == Step.COPYING ? copying : inMemory).merge(board.load, 1, Integer::sum);
        free -= step == Step.PULLING || step == Step.WRITING ? 1 : 0;
      }
    }
    List<TaskBoard> open = new ArrayList<>(boards);
    while (free > 0 && !open.isEmpty()) {
      TaskBoard board =
          open.stream()
              .min(Comparator.comparing(each -> inMemory.getOrDefault(each.load, 0)))
              .orElseThrow();
      Optional<Integer> partition =
          Math.max(inMemory.getOrDefault(board.load, 0), copying.getOrDefault(board.load, 0))
                  < 2 * places
              ? choose(node, board, nowMillis)
              : Optional.empty();
      if (partition.isEmpty()) {
        open.remove(board);
      } else {
        dealt.add(begin(node, board, partition.get(), nowMillis));
        inMemory.merge(board.load, 1, Integer::sum);
        free--;
      }
    }
  }

  /** The partitions whose next tasks the node could take. */
  private List<ReplicaSet> open(NodeId node, TaskBoard board, long nowMillis) {
    return heldByNode.getOrDefault(node, List.of()).stream()
        .filter(each -> makers(each, board).contains(node))
        .filter(each -> !board.made.get(each.partition()))
        .filter(each -> !board.runHolders.getOrDefault(each.partition(), Set.of()).contains(node))
        .filter(each -> !board.attemptsOf(node).containsKey(each.partition()))
        .filter(each -> !board.hasJustFailed(node, each.partition(), nowMillis))
        .filter(each -> !isSlow(node, nowMillis) || !hasBetterMaker(each, board, nowMillis))
        .toList();
  }

  private Optional<Integer> choose(NodeId node, TaskBoard board, long nowMillis) {
    List<ReplicaSet> open = open(node, board, nowMillis);
    Predicate<ReplicaSet> isUntaken =
        each -> liveAttempts(board, each.partition(), nowMillis).findAny().isEmpty();
    return open.stream()
        .filter(each -> each.owner().equals(node) || isSlow(each.owner(), nowMillis))
        .filter(isUntaken)
        .min(
            Comparator.comparing((ReplicaSet each) -> !isSlow(each.owner(), nowMillis))
                .thenComparing(each ->
                    each.allHolders().stream().noneMatch(holder -> isSlow(holder, nowMillis))))
        .or(() ->
            open.stream()
                .filter(isUntaken)
                .filter(each ->
                    board.askers.contains(each.owner())
                        || nowMillis - board.heardMillis(each.owner()) > silenceMillis())
                .max(Comparator.comparingLong(each -> backlog(each.owner(), board))))
        .or(() ->
            open.stream()
                .filter(isUntaken.negate())
                .filter(each ->
                    liveAttempts(board, each.partition(), nowMillis)
                        .allMatch(attempt ->
                            board.isOverdue(attempt, nowMillis)
                                || (dealsTogether(board)
                                    && board.isLeftBehind(attempt, nowMillis))))
                .findFirst())
        .map(ReplicaSet::partition);
  }

  private long backlog(NodeId owner, TaskBoard board) {
    return state.view().ownedBy(owner).stream()
        .filter(partition -> !board.made.get(partition))
        .count();
  }

  private Stream<TaskBoard.Attempt> liveAttempts(TaskBoard board, int partition, long nowMillis) {
    return board.attemptsAt(partition).entrySet().stream()
        .filter(each -> isHeard(each.getKey(), each.getValue(), nowMillis))
        .map(Map.Entry::getValue);
  }

  /** Whether the attempt can be counted on. */
  boolean isHeard(NodeId node, TaskBoard.Attempt attempt, long nowMillis) {
    return nowMillis - attempt.heardMillis <= silenceMillis()
        && state.view().findLive(node).filter(member -> !member.isRelieved()).isPresent();
  }

  long silenceMillis() {
    return MISSED_REPORTS * PassRunner.reportMillis(state.view().live().size());
  }

  private void index() {
    if (indexed != state.view()) {
      indexed = state.view();
      heldByNode.clear();
      for (ReplicaSet replicas : indexed.placement()) {
        replicas
            .allHolders()
            .forEach(
                node -> heldByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(replicas));
      }
    }
  }
}
