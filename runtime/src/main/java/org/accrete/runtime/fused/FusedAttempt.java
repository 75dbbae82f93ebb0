package org.accrete.runtime.fused;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.memory.CorruptSpill;
import org.accrete.core.memory.LimitExceeded;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.plan.FusedPlan;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.runtime.port.FusedOrder;
import org.accrete.runtime.port.FusedOutcome;

/** One attempt at a small query, on the node that makes it: evaluating and fetching in turns. */
final class FusedAttempt implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(FusedAttempt.class.getName());

  /** Reading even one row here counts as this much of a step. */
  private static final int WORK_PER_FETCH = 256;

  private final FusedContext context;
  private final FusedPlan plan;
  private final FusedOrder order;
  private final FusedBudget budget;
  private final FusedEvaluation evaluation;
  private final RowFetcher fetcher;
  private final long startedAtNanos;
  private boolean hasInputs;
  private long busyNanos;

  FusedAttempt(FusedContext context, RowClient client, PreparedPlan prepared, FusedOrder order) {
    this.context = context;
    this.order = order;
    startedAtNanos = context.scheduler().nanos();
    plan = prepared.fragments.plan();
    budget = new FusedBudget(order.budgetRows(), context.heap());
    evaluation = new FusedEvaluation(prepared.fragments, budget, context);
    fetcher = new RowFetcher(context, client, prepared, order, evaluation, budget);
  }

  boolean isRunnable() {
    return !fetcher.isAwaitingReplies();
  }

  /** Does a bounded amount of work, and gives the outcome if that is the end. */
  Optional<FusedOutcome> step() {
    long fromNanos = context.scheduler().nanos();
    try {
      boolean isFinished = work();
      busyNanos += context.scheduler().nanos() - fromNanos;
      if (isFinished) {
        return Optional.of(
            evaluation.answer(new ResourceUsage(fetcher.networkBytes(), 0, busyNanos)));
      }
      return fromNanos - startedAtNanos > FusedOrder.LONGEST_NANOS
          ? Optional.of(new FusedOutcome.NotSmall("it takes too long"))
          : Optional.empty();
    } catch (GivenUp givenUp) {
      return Optional.of(givenUp.outcome);
    } catch (LimitExceeded | MemoryExhausted | CorruptSpill e) {
      return Optional.of(new FusedOutcome.NotSmall(String.valueOf(e.getMessage())));
    } catch (RuntimeException | StackOverflowError | InternalError e) {
      LOG.log(
          System.Logger.Level.ERROR, "a small query met a defect, and will be run in stages", e);
      return Optional.of(new FusedOutcome.NotSmall(FusedOutcome.NotSmall.DEFECT + e));
    }
  }

  /** Returns whether the last level is at its fixpoint. */
  private boolean work() {
    for (long left = context.limits().stepRows();
        left > 0 && isRunnable();
        left -= WORK_PER_FETCH) {
      fetcher.endRoundTrip();
      if (!hasInputs && fetcher.isSettled()) {
        addGivenRows();
        hasInputs = true;
      }
      if (hasInputs) {
        long before = budget.work();
        if (evaluation.advance((int) left)) {
          return false;
        } else if (!evaluation.isWaiting()) {
          return true;
        }
        left -= budget.work() - before;
      }
      fetcher.fetch();
    }
    return false;
  }

  private void addGivenRows() {
    plan.given()
        .forEach((relation, store) -> {
          for (byte[] block : requireNonNull(order.given().get(relation))) {
            evaluation.add(store, RowBlock.decode(block, evaluation.symbols()));
          }
        });
  }

  @Override
  public void close() {
    fetcher.close();
    evaluation.close();
    budget.close();
  }
}
