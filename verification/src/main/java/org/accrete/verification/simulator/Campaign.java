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
public final class Campaign {
  private static final Logger NODES = Logger.getLogger("org.accrete");

  private final List<Report> failures = new ArrayList<>();
  private final Map<String, Long> tally = new TreeMap<>();
  private int finished;

  private Campaign() {}

  /**
   * Runs every scenario.
   *
   * @param onFailure is told of each as it happens, by one thread at a time
   */
  public static Campaign run(
      List<? extends Scenario> scenarios, int threads, Consumer<Report> onFailure) {
    silenceNodes();
    Campaign campaign = new Campaign();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (Scenario scenario : scenarios) {
        pool.execute(() -> {
          // A thread dump then says which seed hangs.
          Thread.currentThread().setName(scenario.replayCommand());
          campaign.add(scenario.run(), onFailure);
        });
      }
    }
    if (campaign.finished != scenarios.size()) {
      throw new IllegalStateException(scenarios.size() - campaign.finished + " simulations died");
    }
    return campaign;
  }

  /** Thousands of nodes would complain of the faults. A replay shows what one seed's said. */
  public static void silenceNodes() {
    NODES.setLevel(Level.OFF);
  }

  /** The verdicts of those that failed, lowest seed first. */
  public synchronized List<String> failures() {
    return failures.stream()
        .sorted(Comparator.comparingLong(report -> report.scenario().seed()))
        .map(Report::verdict)
        .toList();
  }

  /** How often things happened, in all of them together. */
  public synchronized Map<String, Long> tally() {
    return new TreeMap<>(tally);
  }

  private synchronized void add(Report report, Consumer<Report> onFailure) {
    finished++;
    report.tally().forEach((what, count) -> tally.merge(what, count, Long::sum));
    if (report.failure().isPresent()) {
      failures.add(report);
      onFailure.accept(report);
    }
  }
}
