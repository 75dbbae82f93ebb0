package org.accrete.control;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.PlannerThresholds;
import org.accrete.compiler.planner.PlanningContext;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Mailbox;
import org.accrete.core.env.Scheduler;

/** A coordinator's thread for compiling and planning. Every query waits for it between stages. */
final class PlannerThread implements Agent, Executor {
  private static final String EXERCISE =
      """
      .decl link(from: number, to: number, weight: number)
      .decl distance(vertex: number, min length: number)
      .decl degree(vertex: number, links: number)
      .output distance, degree
      link(1, 2, 3).
      distance(1, 0).
      distance(y, d + w) :- distance(x, d), link(x, y, w), !link(y, x, _), w > 0.
      degree(x, n) :- distance(x, _), n = count : { link(x, _, _) }.
      """;

  private final Mailbox mailbox = new Mailbox();

  PlannerThread(Scheduler scheduler) {
    mailbox.open(scheduler, "planner", this);
  }

  /**
   * A process's first plan costs ten times a later one. A follower pays that while it has time,
   * which it will not have when it takes over.
   */
  void warmUp() {
    PlanningContext nothing =
        new PlanningContext(
            1, 1, Map.of(), Map.of(), Map.of(), Set.of(), List.of(), PlannerThresholds.DEFAULT);
    execute(() -> Planner.explain(Compiler.compile("exercise", EXERCISE), nothing));
  }

  @Override
  public void execute(Runnable task) {
    mailbox.execute(task);
  }

  @Override
  public int step() {
    return mailbox.run(1);
  }

  @Override
  public boolean isUrgent() {
    return true;
  }

  @Override
  public long maxSleepNanos() {
    return Duration.ofMinutes(1).toNanos();
  }
}
