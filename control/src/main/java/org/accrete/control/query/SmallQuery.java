package org.accrete.control.query;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.accrete.compiler.planner.QueryTemplate;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.NodeIdentity;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.FusedPlan;
import org.accrete.core.table.AnswerFile;
import org.accrete.runtime.port.FusedOutcome;

/** A query while it is being tried in memory. Like an {@link ActiveQuery}, it is never stored. */
final class SmallQuery {
  /** What it is waiting for. */
  sealed interface Phase {}

  /** To be compiled, for a place, or for this moment after an attempt that was interrupted. */
  record Queued(long untilMillis) implements Phase {}

  record Planning(CompletableFuture<Optional<FusedPlanCache.Entry>> plan, long sinceMillis)
      implements Phase {}

  /** For whichever of the attempts ends first. */
  record Evaluating(FusedPlanCache.Entry plan, List<Attempt> attempts) implements Phase {}

  /** For a stage that builds an index, which the {@link QueryScheduler} runs like any other. */
  record Indexing(ActiveQuery.PendingPlan build) implements Phase {}

  /** For a query that asks the same, lacked an index too, and is building it in its stages. */
  record Following(long first, List<CachedIndex> cached) implements Phase {}

  record Writing(
      FusedPlan plan,
      FusedOutcome.Answered outcome,
      CompletableFuture<Map<String, AnswerFile.Slice>> slices,
      long evaluatedFromMillis)
      implements Phase {}

  record Attempt(NodeIdentity node, CompletableFuture<FusedOutcome> outcome, long atMillis) {}

  final ActiveQuery run;
  Phase phase = new Queued(0);
  final List<NodeId> triedOn = new ArrayList<>();
  int waitsForIndexes;

  /** The ways to plan it that are left, the most general first. None until it is compiled. */
  final Queue<QueryTemplate.Instance> instances = new ArrayDeque<>();

  SmallQuery(ActiveQuery run) {
    this.run = run;
  }

  QueryTemplate.Instance instance() {
    return instances.element();
  }

  FusedPlanCache.Question question() {
    return new FusedPlanCache.Question(instance().template(), run.submission.stored());
  }

  /** Whether it has one of the places that bound the nodes' work and the answers on the leader. */
  boolean hasPlace() {
    return phase instanceof Evaluating || phase instanceof Writing;
  }

  List<Attempt> attemptsUnderWay() {
    return phase instanceof Evaluating evaluating ? evaluating.attempts() : List.of();
  }

  /** Stops waiting for attempts and for a write. */
  void cancel() {
    attemptsUnderWay().forEach(attempt -> attempt.outcome().cancel(false));
    if (phase instanceof Writing writing) {
      writing.slices().cancel(false);
    }
  }
}
