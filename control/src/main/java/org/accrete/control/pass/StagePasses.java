package org.accrete.control.pass;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.MadePart;
import org.accrete.control.state.Member;
import org.accrete.control.state.PassEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.plan.Store;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.Statistics;
import org.accrete.runtime.port.StageDecisions;
import org.accrete.runtime.port.StageProgress;

/**
 * Takes the stages that run as tasks from their scans to their tables.
 *
 * <p>Nothing is logged while rules are evaluated. Once every such task is known to have ended, its
 * errors are, and a {@link PassEntry} for each sealed store. Those are then made as a load's is.
 */
public final class StagePasses {
  /**
   * A crash repeats one task of each pass in turn. It must leave time to notice, and to make parts.
   */
  private static final long MOST_REPEATED_MILLIS = 40_000;

  /** So many nodes at least hold some of a lost node's input, if the cluster has them. */
  private static final int HEIRS = 3;

  private final WorkingState workingState;
  private final Catalogue state;
  private final TaskDealer dealer;
  private final Function<PassEntry, TaskBoard> boardOf;
  private final LongToIntFunction slicesFor;
  private final Map<Long, StageBoard> boards = new TreeMap<>();

  StagePasses(
      WorkingState workingState,
      TaskDealer dealer,
      Function<PassEntry, TaskBoard> boardOf,
      LongToIntFunction slicesFor) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.dealer = dealer;
    this.boardOf = boardOf;
    this.slicesFor = slicesFor;
  }

  /** The running stages that are such. */
  static List<RunningStage> of(Catalogue state) {
    return state.all(RunningStage.class).stream()
        .filter(each -> each.plan().runsAsTasks())
        .toList();
  }

  List<StageBoard> all() {
    List<RunningStage> stages = of(state);
    boards.keySet().retainAll(stages.stream().map(RunningStage::id).toList());
    return stages.stream().map(this::board).toList();
  }

  /** The one that has a pass for this table. */
  Optional<StageBoard> having(long table) {
    return all().stream()
        .filter(stage -> table >= stage.id && table <= stage.id + stage.graph.scan())
        .findAny();
  }

  boolean isSuspended(StageBoard board) {
    return of(state).stream().anyMatch(stage -> stage.id() == board.id && stage.suspended());
  }

  private StageBoard board(RunningStage stage) {
    return boards.computeIfAbsent(
        stage.id(),
        id ->
            new StageBoard(
                workingState,
                dealer,
                stage,
                store -> state.find(PassEntry.class, id + store).map(boardOf)));
  }

  private List<PassEntry> entriesOf(RunningStage stage) {
    return stage
        .openTables()
        .boxed()
        .flatMap(table -> state.find(PassEntry.class, table).stream())
        .toList();
  }

  /** Begins to make the parts of each stage whose rules have all been evaluated. */
  void step() {
    for (RunningStage stage : of(state)) {
      StageBoard board = board(stage);
      board.endStep();
      if (board.failure.isEmpty()
          && board.rules().stream().allMatch(RulePass::isSummarized)
          && entriesOf(stage).isEmpty()) {
        board.failure = excessOverQuota(stage, board);
        if (board.failure.isEmpty()) {
          beginMakingParts(stage, board);
        }
      }
    }
  }

  private void beginMakingParts(RunningStage stage, StageBoard board) {
    SealedWork work = state.get(SealedWork.class, stage.query());
    workingState.put(work.withSealed(Map.of(), 0, board.totals.errors()));
    List<Store> stores = stage.plan().stores();
    long sealed = stores.stream().filter(store -> store.seal().isPresent()).count();
    for (int number = 0; number < stores.size(); number++) {
      Store store = stores.get(number);
      if (store.seal().isPresent()) {
        int slices = slicesFor.applyAsInt(board.inputOf(number).mostRows() * store.types().size());
        workingState.put(
            new PassEntry(
                stage.id() + number,
                stage.id(),
                stage.analyst(),
                List.of(),
                Optional.empty(),
                new PassEntry.Shape(
                    store.types(),
                    store.route(),
                    store.seal().get().key(),
                    board.partitions,
                    slices),
                Math.min(Statistics.SAMPLE_BYTES, Statistics.STAGE_SAMPLE_BYTES / sealed),
                false,
                Optional.empty()));
      }
    }
    board.review();
  }

  /** Looks at what only time changes. */
  void review() {
    for (RunningStage stage : of(state)) {
      StageBoard board = board(stage);
      board.review();
      if (entriesOf(stage).isEmpty()) {
        board.failure =
            board.failure.or(() -> excessOverQuota(stage, board)).or(() -> excessOfTime(board));
      }
    }
  }

  private static Optional<String> excessOverQuota(RunningStage stage, StageBoard board) {
    long values =
        IntStream.range(0, stage.plan().stores().size())
            .mapToLong(store -> board.inputOf(store).rows() * board.graph.types(store).size())
            .sum();
    return values > stage.quotaBytes() / Long.BYTES
        ? Optional.of("its rows may exceed the quota")
        : Optional.empty();
  }

  /** Nodes that are down count, so that a crash does not make a stage too long. */
  private Optional<String> excessOfTime(StageBoard board) {
    long now = workingState.millis();
    long millis =
        board.rules().stream()
            .mapToLong(
                pass -> pass.taskMillis((node, attempt) -> dealer.isHeard(node, attempt, now)))
            .sum();
    List<Member> members = state.members();
    int workers = members.stream().mapToInt(member -> member.identity().workers()).sum();
    int rounds = Math.ceilDiv(board.partitions, workers * Math.clamp(members.size() - 1, 1, HEIRS));
    return rounds * millis > MOST_REPEATED_MILLIS
        ? Optional.of("its tasks are too long to repeat after a crash")
        : Optional.empty();
  }

  /** Why the stage cannot go on as tasks, if that is so. */
  public Optional<String> failure(RunningStage stage) {
    return board(stage)
        .failure
        .or(() -> entriesOf(stage).stream().flatMap(each -> each.failure().stream()).findFirst());
  }

  /** By store, the stage's tables, once every part of each is durable. */
  public Optional<Map<Integer, StageDecisions.WrittenTable>> tables(RunningStage stage) {
    List<PassEntry> entries = entriesOf(stage);
    if (entries.isEmpty() || !entries.stream().map(boardOf).allMatch(TaskBoard::isMade)) {
      return Optional.empty();
    }
    board(stage).progress = Optional.empty();
    Map<Integer, StageDecisions.WrittenTable> tables = new TreeMap<>();
    for (PassEntry pass : entries) {
      List<MadePart> made = MadePart.inOrder(state.all(MadePart.class, pass.table()));
      tables.put(
          (int) (pass.table() - stage.id()),
          new StageDecisions.WrittenTable(
              made.stream()
                  .flatMap(each -> each.parts().stream())
                  .map(part -> new DurablePart(part, List.of()))
                  .toList(),
              made.stream().map(MadePart::statistics).reduce(Statistics.EMPTY, Statistics::plus)));
    }
    return Optional.of(tables);
  }

  /** How the stage of this id is doing, if it runs as tasks. */
  public Optional<StageProgress> progress(long id) {
    return of(state).stream().filter(stage -> stage.id() == id).findAny().map(this::progress);
  }

  private StageProgress progress(RunningStage stage) {
    StageBoard board = board(stage);
    board.progress = board.progress.or(() -> Optional.of(measure(stage, board)));
    return board.progress.orElseThrow();
  }

  private StageProgress measure(RunningStage stage, StageBoard board) {
    List<PassEntry> entries = entriesOf(stage);
    BitSet unsealed = new BitSet();
    for (PassEntry pass : entries) {
      BitSet left = (BitSet) boardOf.apply(pass).made.clone();
      left.flip(0, board.partitions);
      unsealed.or(left);
    }
    double done =
        entries.isEmpty()
            ? board.rules().stream().mapToDouble(pass -> pass.board.done()).average().orElse(0)
            : 1;
    long rows = stage.plan().inputs().stream().mapToLong(table -> table.statistics().rows()).sum();
    return board.totals.progress(
        state.view(),
        board.rules().stream().anyMatch(RulePass::isRepeating),
        entries.isEmpty() ? StageProgress.Phase.RUNNING : StageProgress.Phase.SEALING,
        (long) ((1 - done) * rows),
        entries.isEmpty() ? board.partitions : unsealed.cardinality(),
        IntStream.range(0, stage.plan().stores().size())
            .mapToObj(store -> board.inputOf(store).rows())
            .toList());
  }
}
