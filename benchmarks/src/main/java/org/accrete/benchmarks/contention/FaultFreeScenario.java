package org.accrete.benchmarks.contention;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.api.ClusterStatus.Member;

/**
 * Heavy queries and loads run side by side, with no fault, for {@code --repeats} minutes. It fails
 * if a node is called sick or down, or a query lists a recovery.
 */
final class FaultFreeScenario {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  private interface Task {
    void run() throws InterruptedException;
  }

  private final ScenarioContext context;
  private final Set<String> complaints = ConcurrentHashMap.newKeySet();

  FaultFreeScenario(ScenarioContext context) {
    this.context = context;
  }

  void run() throws InterruptedException {
    CheckedQuery even =
        ShortestPathQueries.loadSearches(context, ShortestPathQueries.edges(context.rows()));
    CheckedQuery skewed = ShortestPathQueries.loadSearches(context, edgesWithAHub());
    long endNanos = System.nanoTime() + Duration.ofMinutes(context.repeats()).toNanos();
    List<Integer> rounds =
        ScenarioContext.together(
            List.of(
                repeated(endNanos, () -> ask(even)),
                repeated(endNanos, () -> ask(skewed)),
                repeated(endNanos, this::loadAndAsk),
                repeated(endNanos, this::lookAtNodes)));
    context.note(
        "no fault for " + context.repeats() + " minutes",
        "%d even queries, %d with a hub and %d after a load, all exact; %d looks at the nodes",
        rounds.toArray());
    context.client().drop(even.dataset());
    context.client().drop(skewed.dataset());
    if (!complaints.isEmpty()) {
      throw new CommandFailure(CommandFailure.FAILED, "nodes were blamed: " + complaints);
    }
  }

  /** A quarter of the edges leave the source, and another quarter lead to one vertex. */
  private FormulaRelation edgesWithAHub() {
    long vertices = Math.ceilDiv(context.rows(), 16);
    return FormulaRelation.of(
        "edge from to weight",
        context.rows(),
        edge -> edge % 4 == 0 ? 0 : edge / 16,
        edge -> edge % 4 == 1 ? 1 : Math.floorMod(FormulaRelation.scatter(edge), vertices),
        ShortestPathQueries::weight);
  }

  private void ask(CheckedQuery query) {
    query.run(context.client()).recoveries().forEach(recovery -> complain(recovery.cause()));
  }

  private void loadAndAsk() throws InterruptedException {
    CheckedQuery query =
        ShortestPathQueries.load(context, ShortestPathQueries.edges(context.rows()));
    ask(query);
    context.client().drop(query.dataset());
  }

  private void lookAtNodes() throws InterruptedException {
    for (Member node : context.client().cluster().nodes()) {
      if (!node.takesWork()) {
        complain("node " + node.name() + " is " + (node.sick() == null ? node.state() : "sick"));
      }
    }
    Thread.sleep(BETWEEN_LOOKS);
  }

  private void complain(String complaint) {
    if (complaints.add(complaint)) {
      context.note("BLAMED", "%s", complaint);
    }
  }

  /** The result is how often the task ran. */
  private static Callable<Integer> repeated(long endNanos, Task task) {
    return () -> {
      int rounds = 0;
      for (; System.nanoTime() - endNanos < 0; rounds++) {
        task.run();
      }
      return rounds;
    };
  }
}
