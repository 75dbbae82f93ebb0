package org.accrete.control.query;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.accrete.compiler.planner.FusedPlanner;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.DeferredReply;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.planning.PlanningPool;
import org.accrete.core.query.Ledger;

/** Compiles what clients submit or want explained, within the {@link SubmissionBudget}. */
final class SubmissionIntake {
  private static final int MOST_UNFINISHED = 1_000;

  /**
   * What the smallest request that is being compiled or explained counts as, which bounds their
   * number.
   */
  private static final long LEAST_REQUEST_BYTES = 16 << 10;

  /** Nobody can cancel an explanation, so it gets less time than a query's plan. */
  private static final long EXPLAIN_MILLIS = 10_000;

  private final LeaderContext context;
  private final WorkingState workingState;
  private final SubmissionBudget budget;
  private final QueryScheduler queryScheduler;
  private final Ledger compiling = new Ledger();

  SubmissionIntake(
      LeaderContext context,
      WorkingState workingState,
      SubmissionBudget budget,
      QueryScheduler queryScheduler) {
    this.context = context;
    this.workingState = workingState;
    this.budget = budget;
    this.queryScheduler = queryScheduler;
  }

  /** Calls {@code accept} once the request is compiled and there is room for it in the log. */
  DeferredReply submit(
      Caller caller,
      QueryRequest request,
      Function<CompiledQuery, Optional<DeferredReply>> instead,
      Function<CompiledQuery, LeaderReply> accept) {
    checkRoom(caller.analyst(), request.bytes());
    return whileCompiling(
        caller,
        request,
        () -> request,
        compiled -> {
          Optional<DeferredReply> other = instead.apply(compiled);
          if (other.isPresent()) {
            return other.get();
          }
          long loggedBytes = budget.bytesOf(request, compiled);
          long bytes = loggedBytes + compiled.heapBytes();
          return () -> {
            checkRoom(caller.analyst(), bytes);
            if (!workingState.tryReserveLog(loggedBytes)) {
              return Optional.empty();
            }
            LeaderReply reply = accept.apply(compiled);
            budget.countPrograms(queryScheduler.all());
            return Optional.of(reply);
          };
        });
  }

  /** {@code linked} gives the request with its final text, off the control thread. */
  DeferredReply explain(
      Caller caller,
      QueryRequest request,
      Supplier<QueryRequest> linked,
      Function<CompiledQuery, PlanningContext> planning) {
    return whileCompiling(
        caller,
        request,
        linked,
        compiled -> {
          PlanningContext now = planning.apply(compiled);
          CompletableFuture<String> text =
              context
                  .planningPool()
                  .submit(
                      caller.analyst(),
                      () ->
                          FusedPlanner.explain(
                                  compiled.program(), now, context.fusedQueries().budgetRows())
                              + Planner.explain(compiled.program(), now));
          return DeferredReply.after(text, LeaderReply.Text::new)
              .within(
                  workingState,
                  EXPLAIN_MILLIS,
                  () -> {
                    text.cancel(false);
                    throw PlanningPool.tooComplex("more than " + EXPLAIN_MILLIS / 1000 + " s");
                  });
        });
  }

  private void checkRoom(String analyst, long bytes) {
    Ledger unfinished = Ledger.of(queryScheduler.all(), ActiveQuery::analyst, _ -> 1);
    if (!unfinished.allows(analyst, MOST_UNFINISHED)) {
      throw Refusal.unavailable(
          "%d queries are unfinished, %d of them yours; try again later"
              .formatted(unfinished.total(), unfinished.heldBy(analyst)));
    }
    budget.checkRoom(analyst, bytes);
  }

  /** Compiles, and then goes on with {@code next}. The request counts until it has its reply. */
  private DeferredReply whileCompiling(
      Caller caller,
      QueryRequest request,
      Supplier<QueryRequest> linked,
      Function<CompiledQuery, DeferredReply> next) {
    budget.checkSize(request);
    String analyst = caller.analyst();
    long bytes = Math.max(request.bytes(), LEAST_REQUEST_BYTES);
    long capacityBytes = workingState.state().view().catalogueBytes() / 4;
    if (!compiling.allows(analyst, capacityBytes - bytes)) {
      throw Refusal.unavailable("the leader is still compiling earlier requests; try again");
    }

    compiling.add(analyst, bytes);
    CompletableFuture<DeferredReply> rest =
        context
            .planningPool()
            .submit(analyst, () -> queryScheduler.compile(linked.get()))
            .thenApply(next);
    return () -> {
      boolean replied = true;
      try {
        if (rest.isCompletedExceptionally()) {
          throw Refusal.of(rest.exceptionNow());
        }
        Optional<LeaderReply> reply = rest.isDone() ? rest.resultNow().poll() : Optional.empty();
        replied = reply.isPresent();
        return reply;
      } finally {
        if (replied) {
          compiling.add(analyst, -bytes);
        }
      }
    };
  }
}
