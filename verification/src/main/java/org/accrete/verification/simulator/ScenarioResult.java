package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How one simulation went.
 *
 * @param failure the promise that was broken, or what a node threw
 * @param excuses what would have broken a promise, had some fault not explained it
 * @param fingerprint of every frame and its time
 * @param trace the cluster, the programs, and what happened when
 * @param counters how often things happened
 */
public record ScenarioResult(
    Scenario scenario,
    Optional<Throwable> failure,
    List<String> excuses,
    long fingerprint,
    List<String> trace,
    Map<String, Long> counters) {

  /** Plays the scenario to its end or its first failure, and closes the cluster. */
  static ScenarioResult of(
      Scenario scenario, SimulatedCluster cluster, PromiseMonitor monitor, Runnable play) {
    Optional<Throwable> failure = Optional.empty();
    try (cluster) {
      play.run();
    } catch (RuntimeException | AssertionError | VirtualMachineError thrown) {
      failure = Optional.of(thrown);
    }
    monitor.count("simulated seconds", cluster.timeline.now() / SECOND);
    cluster.counters.forEach(monitor::count);
    if (cluster.tuning.planner().taskRows() == 0) {
      TaskHistory tasks = TaskHistory.of(cluster.log.entries());
      monitor.count("stages run as tasks", tasks.begun());
      monitor.count("stages that gave up their tasks", tasks.givenUp());
    }
    monitor.count("events", cluster.timeline.events());
    return new ScenarioResult(
        scenario,
        failure,
        monitor.excuses(),
        cluster.network.fingerprint(),
        cluster.timeline.trace(),
        monitor.counters());
  }

  /** One line: how to replay a failure, and what it was. */
  public String verdict() {
    return scenario.replayCommand()
        + "  # "
        + failure
            .map(ScenarioResult::describe)
            .orElse("passed, with " + excuses.size() + " excuses");
  }

  private static String describe(Throwable failure) {
    String what =
        failure instanceof AssertionError
            ? String.valueOf(failure.getMessage())
            : failure + " at " + Arrays.stream(failure.getStackTrace()).limit(1).toList();
    return what.replace('\n', ' ');
  }
}
