package org.accrete.control.query;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.OpenAnswerTable;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.columns.Type;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.runtime.port.FusedQueries;
import org.jspecify.annotations.Nullable;

/**
 * Makes small answers durable together, by group commit: those that arrive while one {@link
 * AnswerFile} is being synced share the next. The files are parts of one table, since every node
 * goes through all tables whenever one changes.
 *
 * <p>Invariant: an answer is handed back only together with the edit that lists its part, and only
 * if two hosts that the placement names have synced that part in the present epoch. The table's id
 * is committed before any file has it, so no other leader's file can have the same name.
 *
 * <p>It also waits for the partition's cold replicas, unless they are sick, silent, nearly full or
 * late. If one turns out late, the file is written again, to a partition without that node if there
 * is one.
 */
public final class AnswerWriter {
  /** A table's list of files is logged again with each file. */
  private static final int FILES_PER_TABLE = 64;

  private static final long FILE_BYTES = 1 << 20;

  /** After this a file is written again to other hosts, which get twice as long. */
  private static final long FIRST_PATIENCE_MILLIS = 250;

  private static final int MOST_WRITES = 5;

  /** One query's encoded relations. */
  private static final class Answer {
    final Map<String, byte[]> blocks;
    final Map<String, AnswerFile.Extent> extents = new TreeMap<>();
    final CompletableFuture<Map<String, AnswerFile.Slice>> slices = new CompletableFuture<>();
    int writes;

    Answer(Map<String, byte[]> blocks) {
      this.blocks = blocks;
    }
  }

  private record Write(
      List<Answer> answers,
      CompletableFuture<DurablePart> part,
      Map<NodeId, CompletableFuture<DurablePart>> coldCopies,
      long epoch,
      long sinceMillis,
      long patienceMillis,
      CompletableFuture<Long> syncedAtMillis) {
    boolean awaitsColdCopies() {
      return part.state() == Future.State.SUCCESS
          && !coldCopies.values().stream().allMatch(Future::isDone);
    }

    /** A cold replica is late only if it is silent, or takes twice as long as the others did. */
    boolean isOver(long nowMillis, Set<NodeId> silent) {
      return awaitsColdCopies()
          ? coldCopies.entrySet().stream()
                  .anyMatch(copy -> !copy.getValue().isDone() && silent.contains(copy.getKey()))
              || nowMillis - sinceMillis
                  > 2
                      * Math.max(
                          FIRST_PATIENCE_MILLIS, syncedAtMillis.getNow(nowMillis) - sinceMillis)
          : part.isDone() || nowMillis > sinceMillis + patienceMillis;
    }
  }

  private static final class OpenTable {
    final long id;
    final long epoch;
    boolean isCommitted;
    int files;

    OpenTable(long id, long epoch) {
      this.id = id;
      this.epoch = epoch;
    }
  }

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final int firstOrdinal;

  /** Bounded by the attempts that {@link SmallQueries} lets run. */
  private final Deque<Answer> waiting = new ArrayDeque<>();

  /** An unused table is closed, so that nodes can delete the files that were given up. */
  private final long idleMillis;

  /** The cold replicas that have held up a write, until they have synced that file. */
  private final Map<NodeId, CompletableFuture<DurablePart>> late = new TreeMap<>();

  private @Nullable OpenTable table;
  private @Nullable Write write;
  private List<NodeId> slowHolders = List.of();
  private long usedAtMillis;
  private int turn;

  /** Closes the tables of earlier terms, so every writer must be made as the term begins. */
  public AnswerWriter(
      LeaderContext context,
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      long idleMillis,
      int firstOrdinal) {
    this.replicaTracker = replicaTracker;
    this.firstOrdinal = firstOrdinal;
    this.idleMillis = idleMillis;
    this.context = context;
    this.workingState = workingState;
    state = workingState.state();
    state.all(OpenAnswerTable.class).forEach(workingState::remove);
  }

  /** An answer is on its way, so its table had better be committed meanwhile. */
  void expectAnswer() {
    usedAtMillis = workingState.millis();
    if (table == null) {
      OpenTable opened = new OpenTable(workingState.issueTables(1), state.epoch().number());
      workingState.put(new OpenAnswerTable(opened.id));
      workingState.afterCommit(() -> opened.isCommitted = true);
      table = opened;
    }
  }

  /**
   * The future completes during a {@link #step}, and the caller must name the slices in the
   * catalogue before that is next swept. It fails if no two hosts take the answer.
   */
  public CompletableFuture<Map<String, AnswerFile.Slice>> add(Map<String, byte[]> blocks) {
    if (blocks.isEmpty()) {
      return CompletableFuture.completedFuture(Map.of());
    }
    waiting.add(new Answer(blocks));
    return waiting.getLast().slices;
  }

  /** For writes that nobody is waiting for. */
  public void step() {
    step(Set.of());
  }

  /** Goes round the silent members at once. */
  void step(Set<NodeId> silent) {
    if (write != null && write.isOver(workingState.millis(), silent)) {
      end(write);
      write = null;
    }
    if (write != null) {
      return;
    }
    waiting.removeIf(answer -> answer.slices.isDone());
    closeIfSpent();
    if (!waiting.isEmpty()) {
      expectAnswer();
      if (table != null && table.isCommitted) {
        write = begin(table, silent);
      }
    }
  }

  /** A fault may have cost the table a part, which should not be held against later answers. */
  private void closeIfSpent() {
    if (table != null
        && (table.files == FILES_PER_TABLE
            || table.epoch != state.epoch().number()
            || (waiting.isEmpty() && workingState.millis() - usedAtMillis > idleMillis))) {
      workingState.remove(new OpenAnswerTable(table.id));
      table = null;
    }
  }

  private Write begin(OpenTable open, Set<NodeId> silent) {
    AnswerFile file = new AnswerFile();
    List<Answer> answers = new ArrayList<>();
    long patienceMillis = FIRST_PATIENCE_MILLIS << waiting.element().writes;
    while (!waiting.isEmpty() && file.bytes() < FILE_BYTES) {
      Answer answer = waiting.remove();
      answer.blocks.forEach((relation, block) -> answer.extents.put(relation, file.add(block)));
      answer.writes++;
      answers.add(answer);
    }
    late.values().removeIf(Future::isDone);
    ReplicaSet replicas = nextPartition(silent);
    int ordinal = firstOrdinal + open.files++;
    FusedQueries nodes = context.fusedQueries();
    CompletableFuture<DurablePart> part =
        waking(nodes.publish(file, open.id, replicas.partition(), ordinal));
    Map<NodeId, CompletableFuture<DurablePart>> coldCopies = new TreeMap<>();
    for (NodeId cold : replicas.cold()) {
      if (isWorthWaitingFor(cold) && !silent.contains(cold)) {
        coldCopies.put(
            cold, waking(nodes.copyTo(cold, file, open.id, replicas.partition(), ordinal)));
      }
    }
    return new Write(
        answers,
        part,
        coldCopies,
        state.epoch().number(),
        workingState.millis(),
        patienceMillis,
        part.thenApply(_ -> workingState.millis()));
  }

  private CompletableFuture<DurablePart> waking(CompletableFuture<DurablePart> stored) {
    return stored.whenCompleteAsync((_, _) -> {}, context.controlThread());
  }

  /** Any other cold replica fetches the file when it can. */
  private boolean isWorthWaitingFor(NodeId cold) {
    return state.view().isWell(cold)
        && !late.containsKey(cold)
        && replicaTracker.disk(cold).map(DiskUsage::hasRoomToSpare).orElse(true);
  }

  private void end(Write ended) {
    if (ended.awaitsColdCopies()) {
      slowHolders = List.of();
      late.putAll(ended.coldCopies);
    } else if (ended.part.state() == Future.State.SUCCESS
        && isSafe(ended.part.resultNow(), ended.epoch)) {
      slowHolders = List.of();
      commit(ended.part.resultNow().part(), ended.answers);
      return;
    }
    for (Answer answer : ended.answers.reversed()) {
      if (answer.writes == MOST_WRITES) {
        answer.slices.cancel(false);
      }
      waiting.addFirst(answer);
    }
  }

  /** In a later epoch, a holder may have come back with an empty disk. */
  private boolean isSafe(DurablePart durable, long epoch) {
    return epoch == state.epoch().number()
        && state.view().isWherePlaced(durable.part(), durable.holders());
  }

  /** Adds a file of answers to its table, which need not exist yet. */
  public static void list(WorkingState workingState, Part part) {
    Catalogue state = workingState.state();
    List<Part> parts =
        new ArrayList<>(state.hasTable(part.table()) ? state.parts(part.table()) : List.of());
    parts.add(part);
    Statistics size = Statistics.counted(parts.stream().mapToLong(Part::rows).sum());
    workingState.putTable(
        new Table(part.table(), List.of(Type.NUMBER), new Route.Anywhere(), List.of(), size),
        List.copyOf(parts));
  }

  private void commit(Part part, List<Answer> answers) {
    list(workingState, part);
    for (Answer answer : answers) {
      Map<String, AnswerFile.Slice> slices = new TreeMap<>();
      answer.extents.forEach(
          (relation, extent) -> slices.put(relation, new AnswerFile.Slice(part, extent)));
      answer.slices.complete(slices);
    }
  }

  /**
   * Partitions take turns, but for those with a holder that is down, is silent or may have held up
   * a write.
   */
  private ReplicaSet nextPartition(Set<NodeId> silent) {
    List<ReplicaSet> candidates = new ArrayList<>(state.view().placement());
    Collections.rotate(candidates, --turn);
    ReplicaSet chosen =
        Collections.min(
            candidates,
            Comparator.comparing(
                    (ReplicaSet each) -> !each.holders().stream().allMatch(state.view()::isLive))
                .thenComparing(each -> each.holders().stream().anyMatch(silent::contains))
                .thenComparing(each -> each.holders().stream().anyMatch(late::containsKey))
                .thenComparingLong(
                    each -> each.holders().stream().filter(slowHolders::contains).count())
                .thenComparing(each ->
                    each.cold().stream()
                        .anyMatch(cold -> late.containsKey(cold) || silent.contains(cold))));
    slowHolders = chosen.holders();
    return chosen;
  }
}
