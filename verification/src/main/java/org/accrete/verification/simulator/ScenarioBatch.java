package org.accrete.verification.simulator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Many simulations, side by side. */
public final class ScenarioBatch {
  private static final Logger NODES = Logger.getLogger("org.accrete");

  private final List<ScenarioResult> failures = new ArrayList<>();
  private final Map<String, Long> counters = new TreeMap<>();
  private int finished;
  private int excuses;

  private ScenarioBatch() {}

  /**
   * Runs every scenario.
   *
   * @param onFailure is told of each as it happens, by one thread at a time
   */
  public static ScenarioBatch run(
      List<? extends Scenario> scenarios, int threads, Consumer<ScenarioResult> onFailure) {
    silenceNodes();
    ScenarioBatch batch = new ScenarioBatch();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (Scenario scenario : scenarios) {
        pool.execute(() -> {
          // A thread dump then says which seed hangs.
          Thread.currentThread().setName(scenario.replayCommand());
          batch.add(scenario.run(), onFailure);
        });
      }
    }
    if (batch.finished != scenarios.size()) {
      throw new IllegalStateException(scenarios.size() - batch.finished + " simulations died");
    }
    return batch;
  }

  /** Thousands of nodes would complain of the faults. A replay shows what one seed's said. */
  public static void silenceNodes() {
    NODES.setLevel(Level.OFF);
  }

  /** The verdicts of those that failed, lowest seed first. */
  public synchronized List<String> failures() {
    return failures.stream()
        .sorted(Comparator.comparingLong(result -> result.scenario().seed()))
        .map(ScenarioResult::verdict)
        .toList();
  }

  /** How many delays and failures were put down to a fault that explains them. */
  public synchronized int excuses() {
    return excuses;
  }

  /** How often things happened, in all of them together. */
  public synchronized Map<String, Long> counters() {
    return new TreeMap<>(counters);
  }

  private synchronized void add(ScenarioResult result, Consumer<ScenarioResult> onFailure) {
    finished++;
    excuses += result.excuses().size();
    result.counters().forEach((what, count) -> counters.merge(what, count, Long::sum));
    if (result.failure().isPresent()) {
      failures.add(result);
      onFailure.accept(result);
    }
  }
}
