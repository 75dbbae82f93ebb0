package org.accrete.control.pass;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.leadership.DeferredReply;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.MadePart;
import org.accrete.control.state.Member;
import org.accrete.control.state.PassEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.TableDescription;
import org.accrete.control.state.TableParts;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.runtime.port.DealtTask;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.PassTask;
import org.accrete.runtime.port.RunDirectory;

/**
 * Takes passes from their start to a whole table.
 *
 * <p>Invariant: each of a partition's tasks counts exactly once, in order, and a table is described
 * only when all have. The first attempt that is reported counts, and is logged at once in the
 * partition's {@link MadePart}, so no fault and no new leader undoes it. That is removed only if
 * every copy of one of its files is lost, and the partition is then made again.
 */
public final class PassManager {
  private static final int REVIEWS_PER_REPORT = 4;
  private static final int MOST_FAILURES_OF_A_TASK = 3;
  private static final int FEWEST_COMPLAINTS = 3;

  /** With more, the log entries and the merges would grow too large. */
  private static final int MOST_SLICES = 128;

  /** A node that was only paused is back by then, with its copies. */
  private static final long REPAIR_AFTER_MILLIS = 5_000;

  /** By then indexes have been evicted, or a node whose own disk is at fault has been spared. */
  private static final long REFUSAL_GRACE_MILLIS = 6_000;

  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final TaskDealer dealer;
  private final StagedBlocks staged;
  private final StagePasses stages;
  private final long taskValues;
  private final Map<Long, TaskBoard> boards = new TreeMap<>();
  private final Set<Long> heldBack = new HashSet<>();
  private long reviewAtMillis;
  private long roomAtMillis;
  private long listedEpoch;
  private long listedAtMillis;

  /**
   * A task of at most {@code smallTaskRows} rows takes little time and memory. None should sort
   * more than {@code taskValues}.
   */
  public PassManager(
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      long smallTaskRows,
      long taskValues) {
    this.taskValues = taskValues;
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
    dealer = new TaskDealer(state, smallTaskRows);
    staged = new StagedBlocks(workingState);
    stages = new StagePasses(workingState, dealer, this::board, this::slicesFor);
    roomAtMillis = workingState.millis();
  }

  /** In how many slices a partition of so many values is sorted. */
  public int slicesFor(long values) {
    return Math.clamp(Math.ceilDiv(values, taskValues), 1, MOST_SLICES);
  }

  public StagedBlocks staged() {
    return staged;
  }

  public StagePasses stages() {
    return stages;
  }

  /** Deletes the passes of a stage that is about to end. */
  public void end(RunningStage stage) {
    state.all(PassEntry.class).stream()
        .filter(pass -> pass.isOfStage() && pass.load() == stage.id())
        .forEach(this::end);
  }

  /** Deletes the pass, and with it its table unless a data set has taken that. */
  public void end(PassEntry pass) {
    state.all(MadePart.class, pass.table()).forEach(workingState::remove);
    pass.inputs().stream().findFirst().ifPresent(staged::forget);
    workingState.remove(pass);
    boards.remove(pass.table());
    heldBack.remove(pass.table());
  }

  /** While a pass is held back, no node holds memory for it. */
  public void holdBack(PassEntry pass, boolean held) {
    var _ = held ? heldBack.add(pass.table()) : heldBack.remove(pass.table());
  }

  /** How much of the pass is done, from 0 to 1. */
  public double done(PassEntry pass) {
    return pass.isRunning() ? board(pass).done() : 1;
  }

  /** Takes a node's report, once the log has room for it, and answers with the node's tasks. */
  public DeferredReply report(NodeId node, PassStatus status) {
    long bytes = status.made().stream().mapToLong(made -> made.statistics().heapBytes()).sum();
    return () ->
        workingState.tryReserveLog(bytes) ? Optional.of(take(node, status)) : Optional.empty();
  }

  private LeaderReply take(NodeId node, PassStatus status) {
    long now = workingState.millis();
    status.made().forEach(made -> record(node, made));
    status.failed().forEach(failed -> record(node, failed));
    staged.absent(status.absent(), node);
    List<PassTask> unknown = new ArrayList<>();
    List<RunDirectory> directories = new ArrayList<>();
    for (StageBoard stage : stages.all()) {
      Optional<PassStatus.OfStage> own =
          status.stages().stream().filter(each -> each.stage() == stage.id).findAny();
      if (own.isPresent()) {
        stage.totals.note(node, own.get());
        unknown.addAll(stage.heard(node, own.get().held(), own.get().summaries()));
        stage.directoriesAfter(own.get().directories()).forEach(directories::add);
      }
    }
    Map<Long, List<PassStatus.Attempt>> wanted = new HashMap<>();
    List<PassTask> cancelled = new ArrayList<>();
    for (PassStatus.Attempt attempt : status.running()) {
      if (wanting(attempt.task())
          .filter(board -> !isHeldBack(board) && !dealer.takesAway(node, board, attempt, now))
          .isPresent()) {
        wanted.computeIfAbsent(attempt.task().table(), _ -> new ArrayList<>()).add(attempt);
      } else {
        cancelled.add(attempt.task());
      }
    }
    List<TaskBoard> running = runningBoards();
    running.forEach(board -> board.heard(node, wanted.getOrDefault(board.table, List.of()), now));
    running.forEach(board -> dealer.noteOvertaken(board, now));
    List<TaskBoard> open = running.stream().filter(this::mayDeal).toList();
    return new LeaderReply.PassTasks(
        dealer.deal(node, open, now).stream().map(this::withSlices).toList(),
        cancelled,
        unknown,
        directories,
        open.stream()
            .filter(board -> dealer.goesOnWithoutCopiesOf(node, board))
            .map(board -> board.table)
            .toList());
  }

  /** Those of rules come first, since the others may be waiting for them. */
  private List<TaskBoard> runningBoards() {
    return Stream.concat(
            stages.all().stream().flatMap(stage -> stage.rules().stream()).map(pass -> pass.board),
            running().stream().map(this::board))
        .toList();
  }

  private boolean isHeldBack(TaskBoard board) {
    return heldBack.contains(board.table)
        || stages.having(board.table).filter(stages::isSuspended).isPresent();
  }

  private boolean mayDeal(TaskBoard board) {
    return !board.isMade()
        && !isHeldBack(board)
        && stages.having(board.table).stream().allMatch(stage -> stage.mayDeal(board.table));
  }

  /** The board of the task's pass, if the task is still to be done. */
  private Optional<TaskBoard> wanting(PassTask task) {
    return find(task)
        .map(this::board)
        .or(() ->
            stages
                .having(task.table())
                .flatMap(stage -> stage.rulesOf(task.table()))
                .map(pass -> pass.board))
        .filter(board -> board.isNext(task));
  }

  private DealtTask withSlices(PassTask task) {
    boolean merges = find(task).filter(pass -> task.slice() == pass.shape().slices()).isPresent();
    return new DealtTask(
        task,
        merges ? partsSoFar(task) : List.of(),
        wanting(task).filter(dealer::dealsTogether).isPresent());
  }

  private List<Part> partsSoFar(PassTask task) {
    return state
        .find(MadePart.class, MadePart.keyOf(task.table(), task.partition()))
        .map(MadePart::parts)
        .orElse(List.of());
  }

  private boolean isWanted(PassTask task) {
    return find(task).filter(pass -> board(pass).isNext(task)).isPresent();
  }

  private Optional<PassEntry> find(PassTask task) {
    return state.find(PassEntry.class, task.table()).filter(PassEntry::isRunning);
  }

  private void record(NodeId node, PassStatus.Made made) {
    PassTask task = made.task();
    if (isWanted(task)) {
      PassEntry pass = find(task).orElseThrow();
      TaskBoard board = board(pass);
      int tasks = task.slice() + 1;
      List<Part> kept = tasks == pass.shape().tasksEach() ? List.of() : partsSoFar(task);
      List<Part> parts = Stream.concat(kept.stream(), made.parts().stream()).toList();
      workingState.put(
          new MadePart(task.table(), task.partition(), parts, made.statistics(), tasks));
      board.setTasksDone(task.partition(), tasks);
      workingState.attempts().onUndo(() -> board.setTasksDone(task.partition(), task.slice()));
      board.finished(node, task.partition(), workingState.millis());
    }
  }

  private void record(NodeId node, PassStatus.Failed failed) {
    PassTask task = failed.task();
    wanting(task)
        .ifPresent(board -> {
          Optional<StageBoard> stage = stages.having(task.table());
          workingState.logAfterCommit(
              stage.isPresent()
                  ? "a task of stage %d failed: %s".formatted(stage.get().id, failed.reason())
                  : "a part of load %d could not be made: %s"
                      .formatted(board.load, failed.reason()));
          int failures = board.failed(node, task.partition(), workingState.millis());
          if (stage.isPresent() && (failed.recurs() || failures >= MOST_FAILURES_OF_A_TASK)) {
            stage.get().failure = Optional.of(failed.reason());
          } else if (failures >= MOST_FAILURES_OF_A_TASK) {
            find(task).ifPresent(pass -> workingState.put(pass.failed(failed.reason())));
          }
        });
  }

  private List<PassEntry> running() {
    return state.all(PassEntry.class).stream().filter(PassEntry::isRunning).toList();
  }

  private TaskBoard board(PassEntry pass) {
    return boards.computeIfAbsent(
        pass.table(),
        table -> {
          PassEntry.Shape shape = pass.shape();
          TaskBoard board =
              new TaskBoard(
                  table, pass.load(), shape.partitions(), shape.tasksEach(), workingState.millis());
          board.usesColdReplicas = () -> state.isIrreplaceable(table);
          board.isOfStage = pass.isOfStage();
          if (!pass.isOfStage()) {
            List<Part> inputs =
                pass.inputs().stream().flatMap(input -> state.parts(input).stream()).toList();
            board.setInput(
                inputs.stream().mapToLong(Part::rows).sum(),
                shape.types().size(),
                inputs.stream().mapToLong(Part::bytes).sum());
          }
          state
              .all(MadePart.class, table)
              .forEach(part -> board.setTasksDone(part.partition(), part.tasks()));
          return board;
        });
  }

  public void step() {
    long now = workingState.millis();
    if (state.count(PassEntry.class) == 0 && stages.all().isEmpty()) {
      roomAtMillis = now;
      return;
    }
    for (PassEntry pass : state.all(PassEntry.class)) {
      if (pass.isOfStage() && stages.having(pass.table()).isEmpty()) {
        end(pass);
      } else if (!pass.isOfStage() && pass.isRunning() && board(pass).isMade()) {
        describe(pass);
      }
    }
    stages.step();
    if (now >= reviewAtMillis) {
      reviewAtMillis =
          now + PassRunner.reportMillis(state.view().live().size()) / REVIEWS_PER_REPORT;
      for (TaskBoard board : runningBoards()) {
        board.reviewPace();
        stages.having(board.table).ifPresent(stage -> stage.shun(lagging(board, now)));
      }
      forgetLostParts();
      stages.review();
      listMadeParts(now);
      failIfDisksAreFull(now);
      running().stream()
          .filter(pass -> InputHolders.hasStagedBlocks(pass, state))
          .forEach(pass -> staged.review(pass.inputs().getFirst(), lagging(board(pass), now)));
    }
  }

  /** The table's sample waits for room in the log. */
  private void describe(PassEntry pass) {
    List<MadePart> made = state.all(MadePart.class, pass.table());
    long sampleBytes = made.stream().mapToLong(part -> part.statistics().heapBytes()).sum();
    if (workingState.tryReserveLog(Math.min(sampleBytes, pass.sampleBytes()))) {
      Statistics statistics =
          made.stream().map(MadePart::statistics).reduce(Statistics.EMPTY, Statistics::plus);
      PassEntry.Shape shape = pass.shape();
      workingState.putTable(
          new Table(pass.table(), shape.types(), shape.route(), shape.key(), statistics)
              .withSampleOf(pass.sampleBytes()),
          partsOf(pass));
      workingState.put(pass.withMade(true));
      workingState.put(state.epoch().nextReportVersion());
      boards.remove(pass.table());
    }
  }

  private List<Part> partsOf(PassEntry pass) {
    return MadePart.inOrder(state.all(MadePart.class, pass.table())).stream()
        .flatMap(made -> made.parts().stream())
        .toList();
  }

  private void forgetLostParts() {
    Set<Long> incomplete = replicaTracker.unavailable();
    for (PassEntry pass : state.all(PassEntry.class)) {
      Set<Part> lost = incomplete.contains(pass.table()) ? replicaTracker.lostParts() : Set.of();
      List<MadePart> gone =
          lost.isEmpty()
              ? List.of()
              : state.all(MadePart.class, pass.table()).stream()
                  .filter(made -> !Collections.disjoint(made.parts(), lost))
                  .toList();
      if (!gone.isEmpty()) {
        gone.forEach(workingState::remove);
        state.find(TableDescription.class, pass.table()).ifPresent(workingState::remove);
        workingState.put(new TableParts(pass.table(), partsOf(pass)));
        workingState.put(pass.withMade(false));
        workingState.put(state.epoch().nextReportVersion());
        boards.remove(pass.table());
      }
    }
  }

  /**
   * Lists the parts so far as their table's, so that copies that a lost node had are made again
   * beside the pass. Listing each part as it came would have every node hear of every one.
   */
  private void listMadeParts(long now) {
    if (listedEpoch == state.epoch().number()) {
      listedAtMillis = now;
    } else if (now - listedAtMillis >= REPAIR_AFTER_MILLIS) {
      listedEpoch = state.epoch().number();
      running().stream()
          .map(pass -> new TableParts(pass.table(), partsOf(pass)))
          .filter(listed -> !listed.parts().isEmpty())
          .forEach(workingState::put);
    }
  }

  /** While a node is away its copies may fill the others' disks, and it may soon be back. */
  private void failIfDisksAreFull(long now) {
    Optional<String> refusal =
        state.view().liveIds().stream()
            .flatMap(node ->
                replicaTracker.disk(node).flatMap(disk -> disk.refusal()).stream()
                    .filter(_ -> state.view().holdsAnyPartition(node))
                    .map(reason -> "on node " + node + ", " + reason))
            .findFirst()
            .filter(_ -> state.members().stream().allMatch(Member::live));
    roomAtMillis = refusal.isEmpty() ? now : roomAtMillis;
    for (PassEntry pass : running()) {
      if (now - Math.max(roomAtMillis, board(pass).seenMillis) >= REFUSAL_GRACE_MILLIS) {
        workingState.put(pass.failed(refusal.orElseThrow()));
      }
    }
  }

  /**
   * The sources that at least half of the nodes that pull call late. One or two makers are not
   * believed: they may be slow themselves, and few tasks would gain.
   */
  private Set<NodeId> lagging(TaskBoard board, long now) {
    Map<NodeId, Integer> complaints = new HashMap<>();
    int pulling = 0;
    for (Map.Entry<NodeId, Map<Integer, TaskBoard.Attempt>> node : board.all().entrySet()) {
      List<PassStatus.Attempt> attempts =
          node.getValue().values().stream()
              .filter(attempt -> dealer.isHeard(node.getKey(), attempt, now))
              .map(attempt -> attempt.status)
              .filter(status -> status.step().compareTo(PassStatus.Step.WRITING) < 0)
              .toList();
      pulling += attempts.isEmpty() ? 0 : 1;
      attempts.stream()
          .flatMap(status -> status.lateSources().stream())
          .distinct()
          .forEach(source -> complaints.merge(source, 1, Integer::sum));
    }
    int enough = Math.max(Math.ceilDiv(pulling, 2), FEWEST_COMPLAINTS);
    return complaints.entrySet().stream()
        .filter(each -> each.getValue() >= enough)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
