package org.accrete.control.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.DeferredReply;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.PublishedSnapshot;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.SnapshotWatermark;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.query.QueryState;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.runtime.port.StageDecisions;

/**
 * Serves answers, final or so far.
 *
 * <p>No snapshot takes anything back, because each shows the query's {@link SnapshotWatermark}, and
 * an entry of that is replaced only by a table merged with it or by the relation's final table. A
 * stage that was planned again takes none unless it routes and merges its rows alike. If an entry's
 * table is on no live node, snapshots are refused until it is back or the relation is sealed.
 */
final class SnapshotManager {
  private static final long TIMEOUT_MILLIS = 120_000;
  private static final long STALLED_TIMEOUT_MILLIS = 3_000;
  private static final int MOST_SHOWN = 16;
  private static final int MOST_SHOWN_WITH_REPEATS = 256;

  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final StageLifecycle stages;
  private final QueryScheduler queries;
  private final Map<Long, String> refusals = new HashMap<>();

  SnapshotManager(
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      StageLifecycle stages,
      QueryScheduler queries) {
    this.queries = queries;
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
    this.stages = stages;
  }

  /** Has the running stage write its outputs, if it has any, and then serves them. */
  DeferredReply take(Caller caller, SubmissionEntry submission, Supplier<Optional<String>> stall) {
    long query = submission.query();
    if (state.find(SealedWork.class, query).isPresent()) {
      queries.checkRoomForSnapshot(caller.analyst(), query);
    }
    Optional<RunningStage> running = state.find(RunningStage.class, query);
    Optional<Long> ordered = running.flatMap(this::order);
    if (ordered.isPresent() && caller.analyst().equals(submission.caller().analyst())) {
      workingState.put(
          state.get(SnapshotWatermark.class, query).withOwnersStage(running.orElseThrow().id()));
    }
    long orderedAtMillis = workingState.millis();
    long served =
        state.find(SnapshotWatermark.class, query).map(SnapshotWatermark::sequence).orElse(0L);
    return () -> {
      if (state.find(SealedWork.class, query).isEmpty()) {
        return Optional.of(result(submission));
      }
      if (ordered.isPresent()
          && ordered.equals(
              state
                  .find(RunningStage.class, query)
                  .flatMap(SnapshotManager::pendingSnapshotTable))) {
        long waited = workingState.millis() - orderedAtMillis;
        Optional<String> stalled = waited > STALLED_TIMEOUT_MILLIS ? stall.get() : Optional.empty();
        if (stalled.isPresent() || waited > TIMEOUT_MILLIS) {
          throw Refusal.unavailable(
              "no snapshot yet: " + stalled.orElse("it is still being written"));
        }
        return Optional.empty();
      }
      String refusal = refusals.remove(query);
      if (refusal != null) {
        throw Refusal.unavailable("no snapshot can be taken now: " + refusal);
      }
      return Optional.of(serve(caller.analyst(), submission, served));
    };
  }

  void taken(
      RunningStage stage, long firstTable, Map<Integer, StageDecisions.WrittenTable> stores) {
    if (pendingSnapshotTable(stage).equals(Optional.of(firstTable))) {
      new TreeMap<>(stores)
          .forEach((index, written) ->
              stages.commit(
                  stage,
                  index,
                  firstTable + index,
                  written,
                  StageLifecycle.brief(written.statistics())));
      workingState.put(stage.withSnapshot(Optional.empty()));
    }
  }

  void refused(RunningStage stage, long firstTable, String reason) {
    if (pendingSnapshotTable(stage).equals(Optional.of(firstTable))) {
      refusals.put(stage.query(), reason);
      workingState.put(stage.withSnapshot(Optional.empty()));
    }
  }

  LeaderReply earlier(SubmissionEntry submission, long sequence) {
    long query = submission.query();
    if (state
        .find(QueryOutcome.class, query)
        .filter(end -> end.sequence() == sequence)
        .isPresent()) {
      return result(submission);
    }
    return state.all(PublishedSnapshot.class, query).stream()
        .filter(published -> published.sequence() == sequence)
        .findAny()
        .map(published -> answer(submission, false, sequence, published.tables()))
        .orElseThrow(() ->
            Refusal.notFound(
                "snapshot " + sequence + " of query " + query + " is gone; take another"));
  }

  LeaderReply result(SubmissionEntry submission) {
    long query = submission.query();
    QueryOutcome outcome =
        state
            .find(QueryOutcome.class, query)
            .orElseThrow(() ->
                Refusal.failed(
                    "query " + query + " is not complete; wait for it, or take a snapshot"));
    if (outcome.state() != QueryState.COMPLETE && outcome.answers().isEmpty()) {
      throw Refusal.failed("query " + query + " has no answer: " + outcome.reason());
    }
    return answer(submission, true, outcome.sequence(), outcome.answers());
  }

  /** Returns the name of the snapshot to wait for, if the stage can take one. */
  private Optional<Long> order(RunningStage stage) {
    if (stage.snapshot().isPresent()) {
      return pendingSnapshotTable(stage);
    }
    SnapshotWatermark watermark = state.get(SnapshotWatermark.class, stage.query());
    Map<Integer, Long> previous = new TreeMap<>();
    boolean hasOutputs = false;
    for (int index = 0; index < stage.plan().stores().size(); index++) {
      Seal.Role role = stage.plan().stores().get(index).seal().map(Seal::role).orElse(null);
      if (role instanceof Seal.Visible visible) {
        hasOutputs = true;
        SnapshotWatermark.Latest latest = watermark.latest().get(visible.relation());
        if (latest != null && !canMerge(stage, index, latest)) {
          return Optional.empty();
        } else if (latest != null) {
          previous.put(index, latest.table());
        }
      }
    }
    // Tasks have no rows to show until their parts are made.
    if (!hasOutputs || stage.plan().runsAsTasks()) {
      return Optional.empty();
    }
    long firstTable = workingState.issueTables(stage.plan().stores().size());
    refusals.remove(stage.query());
    workingState.put(
        stage.withSnapshot(Optional.of(new RunningStage.PendingSnapshot(firstTable, previous))));
    return Optional.of(firstTable);
  }

  /**
   * Another stage's table will do only if each key's row is in the same partition as the store's.
   */
  private boolean canMerge(RunningStage stage, int index, SnapshotWatermark.Latest latest) {
    Store store = stage.plan().stores().get(index);
    return isAtHand(latest.table())
        && (latest.stage() == stage.id()
            || (store.route() instanceof Route.Hashed
                && store.route().equals(state.table(latest.table()).route())
                && keepsOnlyTheBest(stage.query(), store)));
  }

  /** A plan may copy a merged relation's final rows into a set, where older values would stay. */
  private boolean keepsOnlyTheBest(long query, Store store) {
    Store.Merge merge = store.merge().ofFacts();
    return merge == Store.Merge.MIN
        || merge == Store.Merge.MAX
        || !(store.seal().orElseThrow().role() instanceof Seal.Output(String relation, _))
        || queries.find(query).filter(run -> run.isKnownToBeASet(relation)).isPresent();
  }

  /**
   * Requests that waited together get one snapshot, or a client's repeats would push out the very
   * one that it is given.
   *
   * @param served the last sequence when the request came
   */
  private LeaderReply serve(String analyst, SubmissionEntry submission, long served) {
    long query = submission.query();
    SnapshotWatermark watermark = state.get(SnapshotWatermark.class, query);
    Map<String, Long> tables = watermark.tables();
    if (!tables.values().stream().allMatch(state::hasTable)) {
      throw Refusal.unavailable(
          "rows that snapshots may have shown were lost, or deleted to make room; ask again once"
              + " the relation is complete");
    } else if (!tables.values().stream().allMatch(this::isAtHand)) {
      throw Refusal.unavailable(
          "rows that snapshots may have shown are on no live node (%s); ask again later"
              .formatted(replicaTracker.describeDownNodes()));
    }
    Optional<PublishedSnapshot> shared =
        newestFirst(analyst, query).stream()
            .findFirst()
            .filter(
                published -> published.sequence() > served && published.tables().equals(tables));
    if (shared.isPresent()) {
      return answer(submission, false, shared.get().sequence(), tables);
    }
    long sequence = watermark.sequence() + 1;
    workingState.put(watermark.withSequence(sequence));
    workingState.put(
        new PublishedSnapshot(query, sequence, workingState.millis(), tables, analyst));
    forgetOldest(newestFirst(analyst, query));
    return answer(submission, false, sequence, tables);
  }

  /** Each analyst's snapshots push out only their own. */
  private List<PublishedSnapshot> newestFirst(String analyst, long query) {
    return state.all(PublishedSnapshot.class, query).stream()
        .filter(published -> published.analyst().equals(analyst))
        .sorted(Comparator.comparingLong(PublishedSnapshot::sequence).reversed())
        .toList();
  }

  /** One that shows the same tables as a later one takes no room, and so pushes none out. */
  private void forgetOldest(List<PublishedSnapshot> newestFirst) {
    Set<Map<String, Long>> different = new HashSet<>();
    for (int newer = 0; newer < newestFirst.size(); newer++) {
      different.add(newestFirst.get(newer).tables());
      if (different.size() > MOST_SHOWN || newer >= MOST_SHOWN_WITH_REPEATS) {
        workingState.remove(newestFirst.get(newer));
      }
    }
  }

  private boolean isAtHand(long table) {
    return state.hasTable(table) && !replicaTracker.unavailable().contains(table);
  }

  private LeaderReply.Outputs answer(
      SubmissionEntry submission, boolean complete, long sequence, Map<String, Long> tables) {
    List<QueryResult.Relation> relations = new ArrayList<>();
    Map<String, QueryOutcome.SmallAnswer> small =
        state
            .find(QueryOutcome.class, submission.query())
            .filter(_ -> complete)
            .map(QueryOutcome::smallAnswers)
            .orElse(Map.of());
    Map<String, QueryOutcome.SavedAnswer> saved =
        state
            .find(QueryOutcome.class, submission.query())
            .filter(_ -> complete)
            .map(QueryOutcome::savedAnswers)
            .orElse(Map.of());
    for (RelationSchema schema : submission.outputs()) {
      QueryOutcome.SavedAnswer answer = saved.get(schema.relation());
      if (answer != null) {
        relations.add(answer.locate(schema, state));
        continue;
      } else if (small.get(schema.relation())
          instanceof QueryOutcome.SmallAnswer(long rows, long digest, var slice)) {
        relations.add(new QueryResult.Relation(schema, rows, digest, List.of(), slice, List.of()));
        continue;
      }
      Long table = tables.get(schema.relation());
      Statistics statistics = table == null ? Statistics.EMPTY : state.table(table).statistics();
      // A sorted answer's order runs through its partitions.
      List<Part> parts =
          table == null
              ? List.of()
              : state.parts(table).stream()
                  .sorted(Comparator.comparingInt(Part::partition))
                  .toList();
      relations.add(
          new QueryResult.Relation(schema, statistics.rows(), statistics.digest(), parts));
    }
    String program = SharedPrograms.requestOf(submission, state).program();
    return new LeaderReply.Outputs(
        new QueryResult(submission.query(), complete, sequence, program, relations));
  }

  private static Optional<Long> pendingSnapshotTable(RunningStage stage) {
    return stage.snapshot().map(RunningStage.PendingSnapshot::firstTable);
  }
}
