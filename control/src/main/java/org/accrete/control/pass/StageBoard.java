package org.accrete.control.pass;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Member;
import org.accrete.control.state.RunningStage;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.pass.PassGraph;
import org.accrete.runtime.port.PassTask;
import org.accrete.runtime.port.RunDirectory;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.TaskSummary;

/**
 * What this leader knows of one stage that runs as tasks: which nodes hold which runs, and so which
 * tasks must be done, or done again. It learns all of that from the nodes' reports.
 *
 * <p>A task is wanted while some unfinished pass may need its run, and no node that answers well
 * has it. Only time depends on that. An answer depends only on the summaries, by which a run or a
 * partition is skipped once it is known to have no rows.
 */
final class StageBoard {
  /** A source that its makers have called late is not counted on for so long. */
  private static final long SHUNNED_MILLIS = 10_000;

  /** A review visits every partition, so the further reports of one step share one. */
  private static final int MOST_REVIEWS_FOR_REPORTS = 8;

  /** How far a node can be relied on for its runs, the best first. */
  private enum Standing {
    WELL,
    DOUBTFUL,
    GONE
  }

  final long id;
  final PassGraph graph;
  final int partitions;
  final StageTotals totals;

  /** Why the stage cannot go on as tasks, if some task has shown that. */
  Optional<String> failure = Optional.empty();

  /** It is asked for at every step, and so is kept until the next review. */
  Optional<StageProgress> progress = Optional.empty();

  private final WorkingState workingState;
  private final Catalogue state;
  private final TaskDealer dealer;
  private final IntFunction<Optional<TaskBoard>> storeBoards;
  private final NavigableMap<Integer, RulePass> rules = new TreeMap<>();
  private final Map<NodeId, Set<PassTask>> held = new HashMap<>();
  private final Map<NodeId, Long> heardAtMillis = new HashMap<>();
  private final Map<NodeId, Long> shunnedAtMillis = new HashMap<>();
  private final Map<NodeId, Standing> standings = new HashMap<>();
  private final Map<Integer, RunDirectory> directories = new TreeMap<>();
  private final long term;
  private final long seenMillis;
  private final boolean inherited;
  private int versions;
  private int reviewsAsked;

  /** {@code storeBoards} gives that of a store's pass, once that has begun. */
  StageBoard(
      WorkingState workingState,
      TaskDealer dealer,
      RunningStage stage,
      IntFunction<Optional<TaskBoard>> storeBoards) {
    this.workingState = workingState;
    this.dealer = dealer;
    this.storeBoards = storeBoards;
    state = workingState.state();
    id = stage.id();
    graph = new PassGraph(stage.plan());
    partitions = state.view().placement().size();
    totals = new StageTotals(stage.plan());
    term = state.history().terms().getLast().id();
    seenMillis = workingState.millis();
    inherited = stage.term() != term;
    boolean usesColdReplicas = isNearlyAllOnColdReplicas(stage.inputs());
    for (int pass = stage.plan().stores().size(); pass <= graph.scan(); pass++) {
      TaskBoard board = new TaskBoard(id + pass, id + pass, partitions, 1, seenMillis);
      board.usesColdReplicas = () -> usesColdReplicas;
      board.scans = pass == graph.scan();
      board.isOfStage = true;
      if (board.scans) {
        board.setInput(stage.plan().scannedRows(), 1, 0);
      }
      rules.put(pass, new RulePass(board));
    }
  }

  private boolean isNearlyAllOnColdReplicas(List<Long> inputs) {
    List<Long> others = inputs.stream().filter(table -> !state.isIrreplaceable(table)).toList();
    return 16 * state.bytesOnDisks(others) <= state.bytesOnDisks(inputs);
  }

  Collection<RulePass> rules() {
    return rules.values();
  }

  Optional<RulePass> rulesOf(long table) {
    return table < id || table > id + graph.scan()
        ? Optional.empty()
        : Optional.ofNullable(rules.get((int) (table - id)));
  }

  private Stream<RulePass> producers(int pass) {
    return graph.producers(pass).stream().map(each -> requireNonNull(rules.get(each)));
  }

  /** Whether it is known which rows the pass has to pull. */
  boolean isFed(int pass) {
    return producers(pass).allMatch(RulePass::isSummarized);
  }

  /** All that has been left for the pass so far. */
  TaskSummary.Output inputOf(int pass) {
    return producers(pass)
        .flatMap(each -> each.totalFor(pass).stream())
        .reduce(new TaskSummary.Output(pass, 0, 0, 0, new byte[0]), TaskSummary.Output::plus);
  }

  /** Takes all that a node has, and gives the tasks whose summaries it should send. */
  List<PassTask> heard(NodeId node, List<PassTask> tasks, List<TaskSummary> summaries) {
    long now = workingState.millis();
    heardAtMillis.put(node, now);
    boolean endsAPass = false;
    for (TaskSummary summary : summaries) {
      RulePass pass = rulesOf(summary.task().table()).orElseThrow();
      if (pass.add(summary)) {
        totals.add(node, summary);
        endsAPass |= pass.isSummarized();
      }
    }
    Set<PassTask> before = held.getOrDefault(node, Set.of());
    Set<PassTask> known = Set.copyOf(tasks);
    Standing standing = standingOf(node);
    // While a pass is first run, nothing depends on one more of its tasks.
    boolean affectsOthers =
        standings.getOrDefault(node, standing) != standing || !known.containsAll(before);
    standings.put(node, standing);
    List<PassTask> unknown = new ArrayList<>();
    for (PassTask task : tasks) {
      RulePass pass = rulesOf(task.table()).orElseThrow();
      if (pass.summary(task.partition()).isEmpty()) {
        unknown.add(task);
      }
      if (pass.board
          .runHolders
          .computeIfAbsent(task.partition(), _ -> new LinkedHashSet<>())
          .add(node)) {
        pass.board.finished(node, task.partition(), now);
        pass.board.setTasksDone(task.partition(), 1);
        affectsOthers |= pass.isSummarized() || standing != Standing.WELL;
      }
    }
    before.stream()
        .filter(task -> !known.contains(task))
        .forEach(
            task -> rulesOf(task.table()).orElseThrow().holders(task.partition()).remove(node));
    held.put(node, known);
    if (affectsOthers && (++reviewsAsked <= MOST_REVIEWS_FOR_REPORTS || endsAPass)) {
      review();
    }
    return unknown;
  }

  /** Makes up for the reviews that this step's reports went without. */
  void endStep() {
    if (reviewsAsked > MOST_REVIEWS_FOR_REPORTS) {
      review();
    }
    reviewsAsked = 0;
  }

  void shun(Set<NodeId> lagging) {
    lagging.forEach(node -> shunnedAtMillis.put(node, workingState.millis()));
  }

  private Standing standingOf(NodeId node) {
    long now = workingState.millis();
    Optional<Member> member = state.view().findLive(node);
    if (member.isEmpty()) {
      return Standing.GONE;
    }
    return member.get().isRelieved()
            || now - heardAtMillis.getOrDefault(node, seenMillis) > dealer.silenceMillis()
            || now - shunnedAtMillis.getOrDefault(node, now - SHUNNED_MILLIS) < SHUNNED_MILLIS
        ? Standing.DOUBTFUL
        : Standing.WELL;
  }

  /** Works out again which tasks are wanted, and where each pass is to pull its rows. */
  void review() {
    progress = Optional.empty();
    held.keySet().forEach(node -> standings.put(node, standingOf(node)));
    for (int pass = graph.scan() - 1; pass >= 0; pass--) {
      if (isFed(pass)) {
        skipEmptyPartitions(pass);
      }
    }
    BitSet finished = new BitSet();
    boolean isMakingParts = false;
    for (int pass = 0; pass <= graph.scan(); pass++) {
      RulePass rule = rules.get(pass);
      Optional<TaskBoard> board = rule == null ? storeBoards.apply(pass) : Optional.of(rule.board);
      isMakingParts |= rule == null && board.isPresent();
      if (rule != null) {
        // The errors of all tasks are logged before any part is made.
        markDone(rule, graph.consumers(pass), finished, isMakingParts);
      }
      finished.set(pass, board.filter(TaskBoard::isMade).isPresent());
      if (finished.get(pass)) {
        directories.remove(pass);
      } else if (pass < graph.scan() && (rule == null ? board.isPresent() : isFed(pass))) {
        updateDirectory(pass);
      }
    }
  }

  private void skipEmptyPartitions(int pass) {
    TaskSummary.Output input = inputOf(pass);
    BitSet withRows = BitSet.valueOf(input.partitions());
    RulePass rule = rules.get(pass);
    Optional<TaskBoard> store = rule == null ? storeBoards.apply(pass) : Optional.empty();
    store
        .or(() -> Optional.ofNullable(rule).map(each -> each.board))
        .ifPresent(board -> board.setInput(input.rows(), graph.types(pass).size(), input.bytes()));
    for (int empty = withRows.nextClearBit(0);
        empty < partitions;
        empty = withRows.nextClearBit(empty + 1)) {
      if (rule != null) {
        rule.add(
            new TaskSummary(new PassTask(id + pass, empty, 0), List.of(), List.of(), Set.of()));
      } else if (store.isPresent()) {
        store.get().skip(empty);
      }
    }
  }

  private void markDone(
      RulePass rule, List<Integer> consumers, BitSet finished, boolean errorsAreLogged) {
    boolean isSpent = errorsAreLogged && consumers.stream().allMatch(finished::get);
    for (int partition = 0; partition < partitions; partition++) {
      boolean isAtHand =
          rule.holders(partition).stream().anyMatch(node -> standings.get(node) == Standing.WELL);
      boolean isUnneeded =
          rule.summary(partition)
              .map(known -> known.outputs().stream().allMatch(each -> finished.get(each.pass())))
              .orElse(isSpent);
      rule.board.setTasksDone(partition, isAtHand || isUnneeded ? 1 : 0);
    }
  }

  private void updateDirectory(int pass) {
    Map<NodeId, Integer> places = new LinkedHashMap<>();
    int[] holders = new int[graph.producers(pass).size() * partitions];
    int input = 0;
    int withRows = 0;
    BitSet staying = new BitSet();
    for (RulePass producer : producers(pass).toList()) {
      for (int partition = 0; partition < partitions; partition++) {
        Optional<TaskSummary> summary = producer.summary(partition);
        Optional<TaskSummary.Output> run = summary.flatMap(each -> each.outputFor(pass));
        boolean isEmpty = summary.isPresent() && run.isEmpty();
        withRows += isEmpty ? 0 : 1;
        staying.set(input, run.isPresent() && run.get().isOnlyFor(partition));
        holders[input++] =
            isEmpty
                ? RunDirectory.EMPTY
                : bestHolder(producer.holders(partition))
                    .map(node -> places.computeIfAbsent(node, _ -> places.size()))
                    .orElse(RunDirectory.AWAITED);
      }
    }
    List<NodeId> nodes = List.copyOf(places.keySet());
    RunDirectory last = directories.get(pass);
    if (last == null || !last.nodes().equals(nodes) || !Arrays.equals(last.holders(), holders)) {
      TaskSummary.Output all = inputOf(pass);
      directories.put(
          pass,
          new RunDirectory(
              id + pass,
              new RunDirectory.Version(term, ++versions),
              all.rows() / Math.max(1, withRows),
              all.bytes() / Math.max(1, withRows),
              nodes,
              holders,
              staying.toByteArray()));
    }
  }

  /** Of equals the latest, since the others have been found wanting before. */
  private Optional<NodeId> bestHolder(Set<NodeId> holders) {
    return List.copyOf(holders).reversed().stream()
        .filter(node -> standings.get(node) != Standing.GONE)
        .min(Comparator.comparing(node -> requireNonNull(standings.get(node))));
  }

  /** Those that a node with these versions lacks. */
  Stream<RunDirectory> directoriesAfter(Map<Long, RunDirectory.Version> known) {
    return directories.values().stream()
        .filter(each -> !isListening() && !each.version().equals(known.get(each.table())));
  }

  /** A new leader first hears which runs there are. */
  private boolean isListening() {
    return inherited
        && workingState.millis() - seenMillis <= dealer.silenceMillis()
        && !heardAtMillis.keySet().containsAll(state.view().liveIds());
  }

  /** Whether the tasks of this pass of the stage may begin. */
  boolean mayDeal(long table) {
    int pass = (int) (table - id);
    return !isListening() && (graph.isStore(pass) || isFed(pass));
  }
}
