package org.accrete.control.query;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.accrete.compiler.planner.LogicalPlanCache;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.program.Rule;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Table;
import org.accrete.core.wire.Footprint;
import org.jspecify.annotations.Nullable;

/** What a leader remembers of an unfinished query. Its successor works all of it out again. */
final class ActiveQuery {
  /** What the planner was told, and its answer. */
  record PendingPlan(
      PlanningContext context, CompletableFuture<NextAction> next, long askedAtMillis) {}

  /** A stage that had run for so long. */
  record AbandonedStage(StagePlan plan, long millis) {
    /** The planner may group the same relations into other stages the second time. */
    boolean isRedoneBy(StagePlan other) {
      return other.stores().stream()
          .anyMatch(
              store -> plan.stores().stream().anyMatch(lost -> lost.name().equals(store.name())));
    }
  }

  final SubmissionEntry submission;
  final CompletableFuture<CompiledQuery> compiled;
  final EstimateReview review = new EstimateReview();
  final ExplosionReview explosions = new ExplosionReview();
  final WasteReview waste = new WasteReview();
  final HandoverCost handoverCost = new HandoverCost();
  final ScanCounts scanCounts = new ScanCounts();
  final QuerySpace space = new QuerySpace();
  final LogicalPlanCache logicalPlan = new LogicalPlanCache();
  final RepeatedStages repeats = new RepeatedStages();
  final RemainingTimeEstimator timeLeft = new RemainingTimeEstimator();

  /** How often it has met a damaged table or spill. */
  final Map<NodeId, Integer> damagesByNode = new HashMap<>();

  @Nullable PendingPlan pendingPlan;

  /** Why it has no stage, if it is waiting for something. */
  String waitReason = "";

  /** Whether it has been let in, to run stages that are small or of any size. */
  boolean admitted;

  boolean heavy;

  /** Whether its stage is suspended. It stays admitted, but is in line for a heavy place. */
  boolean suspended;

  /** Made when the query is first seen running. */
  @Nullable TimelineSampler sampler;

  /** The size of its running stage's plan, or 0. */
  long stageBytes;

  private @Nullable StagePlan measuredPlan;
  private long measuredBytes;
  private @Nullable StageSize measuredSize;
  private long compiledBytes;

  long admittedAtMillis;

  /** When its running stage was first seen sealing. */
  Optional<Long> sealingSinceMillis = Optional.empty();

  /** Whether it was let in as a small query, proved heavy, and had to wait for a place. */
  boolean requeued;

  /** Whether a sealed table was lost, so that it is behind until it next seals one. */
  boolean rebuilding;

  /** The stage that was given up with that table. The query is behind until it has caught up. */
  Optional<AbandonedStage> abandonedStage = Optional.empty();

  /** The last epoch in which its stage went back to the start, and when it will have caught up. */
  long restartEpoch;

  long behindUntilMillis;

  ActiveQuery(SubmissionEntry submission, CompletableFuture<CompiledQuery> compiled) {
    this.submission = submission;
    this.compiled = compiled;
  }

  long id() {
    return submission.query();
  }

  /** What others who wait for it are told. */
  String title() {
    return submission.isClustering()
        ? "the " + submission.request().programName()
        : "query " + id();
  }

  String analyst() {
    return submission.caller().analyst();
  }

  /** The tables that its next stage will read, or that are its answer, if that is planned. */
  List<Long> plannedInputs() {
    if (pendingPlan == null || pendingPlan.next().state() != Future.State.SUCCESS) {
      return List.of();
    }
    return switch (pendingPlan.next().resultNow()) {
      case NextAction.Run next -> Table.segmentsOf(next.stage().inputs());
      case NextAction.Done done -> done.answers().values().stream().map(Table::id).toList();
      case NextAction.Fail _ -> List.of();
    };
  }

  /** Where the query was when its time ran out, and whether more time could help. */
  String adviceOnTimeLimit(Optional<StagePlan> stage) {
    String where = stage.map(plan -> " in " + plan.title()).orElse("");
    return stage.stream()
        .flatMap(plan -> plan.pipelines().stream())
        .flatMap(pipeline -> rule(pipeline.rule()).stream())
        .filter(rule -> compiled.resultNow().program().computesInRecursion(rule))
        .findFirst()
        .map(rule ->
            "%s, a recursion that may never end. The rule at %s feeds it values that it computes: %s Bound them with a test, or look for a cycle that improves them for ever."
                .formatted(where, rule.position(), rule.text()))
        .orElse(where + "; raise it, or narrow the query");
  }

  /** A rule, by the number that a pipeline gives. */
  Optional<Rule> rule(int number) {
    return number >= 0 && compiled.isDone() && !compiled.isCompletedExceptionally()
        ? Optional.of(compiled.resultNow().program().rules().get(number))
        : Optional.empty();
  }

  /** Whether no row of the relation is ever replaced. False until the program is compiled. */
  boolean isKnownToBeASet(String relation) {
    return compiled.state() == Future.State.SUCCESS
        && !compiled.resultNow().program().relation(relation).mark().improves();
  }

  void discardPlan() {
    if (pendingPlan != null) {
      pendingPlan.next().cancel(false);
      pendingPlan = null;
    }
  }

  /**
   * The size of a plan for its next stage, or something over the limit. A queued query asks at
   * every step, so it is remembered.
   */
  @SuppressWarnings("ReferenceEquality")
  long planBytes(StagePlan plan, long limit) {
    if (plan != measuredPlan) {
      measuredPlan = plan;
      measuredSize = null;
      measuredBytes = Footprint.upTo(limit, StageLifecycle.withoutSamples(plan));
    }
    return measuredBytes;
  }

  /** What the plan that was measured last will store, remembered likewise. */
  StageSize sizeOf(NextAction.Run next, Catalogue state) {
    if (measuredSize == null) {
      measuredSize = StageSize.of(next, state);
    }
    return measuredSize;
  }

  /** For within an attempt, since it walks the program. */
  void measureProgram() {
    if (compiledBytes == 0 && compiled.state() == Future.State.SUCCESS) {
      compiledBytes = compiled.resultNow().heapBytes();
    }
  }

  long compiledBytes() {
    return compiledBytes;
  }
}
