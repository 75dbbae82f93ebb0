package org.accrete.compiler.planner;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.program.Program;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one query's {@link LogicalPlan} from stage to stage, since the passes take longer than a
 * small stage does. They are shown only what the plan is kept under, so no stage depends on whether
 * it was kept. Safe for any thread.
 */
public final class LogicalPlanCache {
  /** About a megabyte. */
  private static final int MOST_GOALS = 4096;

  private record Kept(PlanningContext context, LogicalPlan plan) {}

  private final AtomicReference<@Nullable Kept> kept = new AtomicReference<>();
  private final AtomicInteger misses = new AtomicInteger();

  /**
   * The program must be the same at every call. Planning changes a plan, so only one caller has it.
   */
  <T> T with(Program program, PlanningContext context, Function<LogicalPlan, T> planning) {
    PlanningContext lasting = context.beforeAnyStage();
    Kept own = kept.getAndSet(null);
    if (own == null || !own.context.equals(lasting)) {
      misses.incrementAndGet();
      own = new Kept(lasting, new LogicalPlan(program, lasting).withoutInputs());
    }
    T result = planning.apply(own.plan.at(program, context));
    kept.set(own.plan.size() <= MOST_GOALS ? own : null);
    return result;
  }

  /** How often the passes have run. */
  public int misses() {
    return misses.get();
  }

  public void clear() {
    kept.set(null);
  }
}
