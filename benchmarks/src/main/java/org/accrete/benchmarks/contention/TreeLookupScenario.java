package org.accrete.benchmarks.contention;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.accrete.benchmarks.NodeLoss;
import org.accrete.benchmarks.contention.SavedTrees.LookupMethod;
import org.accrete.client.Client;
import org.accrete.client.api.ClusterStatus.Member;

/** Lookups in saved trees: on little data and much, and then beside other people's work. */
record TreeLookupScenario(ScenarioContext context) {
  private static final int IDLE_LOOKUPS = 50;
  private static final int ANALYSTS = 6;
  private static final int HEAVY_QUERIES = 2;
  private static final Duration PEAK = Duration.ofSeconds(5);

  /** The cluster's own times for lookups of each way. */
  private static final class Times {
    private final Map<LookupMethod, Queue<Double>> seconds = new EnumMap<>(LookupMethod.class);

    private final Queue<Double> heavySeconds = new ConcurrentLinkedQueue<>();

    Times() {
      List.of(LookupMethod.values())
          .forEach(method -> seconds.put(method, new ConcurrentLinkedQueue<>()));
    }

    void lookUp(SavedTrees savedTrees, Client client) {
      seconds.forEach(
          (method, times) -> times.add(savedTrees.lookup(method).run(client).seconds()));
    }

    void report(ScenarioContext context, String setting) {
      seconds.forEach((method, times) -> {
        List<Double> millis = times.stream().map(each -> each * 1000).sorted().toList();
        context.note(
            method.name().toLowerCase(Locale.ROOT) + ", " + setting,
            "median %.0f ms, 99th percentile %.0f ms, worst %.0f ms, of %d",
            millis.get(millis.size() / 2),
            millis.get(millis.size() * 99 / 100),
            millis.getLast(),
            millis.size());
      });
      heavySeconds.stream()
          .mapToDouble(each -> each)
          .average()
          .ifPresent(mean -> context.note("heavy, " + setting, "mean %.1f s", mean));
    }
  }

  void run() throws IOException, InterruptedException {
    SavedTrees small = SavedTrees.build(context, context.rows() / 10);
    SavedTrees large = SavedTrees.build(context, context.rows());
    CheckedQuery heavy =
        ShortestPathQueries.load(context, ShortestPathQueries.edges(context.rows()));
    heavy.run(context.client());
    idle(small, large, "warming up");
    idle(small, large, "idle");
    peak(large, heavy, 0, NodeLoss.NONE).report(context, "six analysts alone");
    peak(large, heavy, HEAVY_QUERIES, NodeLoss.NONE).report(context, "at the peak");
    if (context.losing()) {
      peak(large, heavy, HEAVY_QUERIES, NodeLoss.SILENT)
          .report(context, "at the peak, a machine lost");
    }
    List.of(small.dataset(), large.dataset(), heavy.dataset()).forEach(context.client()::drop);
  }

  private void idle(SavedTrees small, SavedTrees large, String setting) {
    Times onSmall = new Times();
    Times onLarge = new Times();
    for (int i = 0; i < IDLE_LOOKUPS * context.repeats(); i++) {
      onSmall.lookUp(small, context.client());
      onLarge.lookUp(large, context.client());
    }
    onSmall.report(context, setting + ", a tenth of the data");
    onLarge.report(context, setting);
  }

  /** Everybody submits their next query as soon as the last has ended. */
  private Times peak(SavedTrees savedTrees, CheckedQuery heavy, int heavyQueries, NodeLoss loss)
      throws IOException, InterruptedException {
    Member victim = context.testbed().awaitHealth().getLast();
    Duration length = PEAK.multipliedBy(context.repeats());
    Instant end = Instant.now().plus(length);
    Times times = new Times();
    List<Callable<Boolean>> people = new ArrayList<>();
    for (int number = 0; number < ANALYSTS + heavyQueries; number++) {
      Client analyst = context.analyst(number);
      people.add(
          until(
              end,
              number < ANALYSTS
                  ? () -> times.lookUp(savedTrees, analyst)
                  : () -> times.heavySeconds.add(heavy.run(analyst).seconds())));
    }
    if (loss != NodeLoss.NONE) {
      people.add(() -> {
        Thread.sleep(length.dividedBy(3));
        context.testbed().lose(victim);
        return true;
      });
    }
    try {
      ScenarioContext.together(people);
    } finally {
      if (loss != NodeLoss.NONE) {
        context.testbed().restore(victim);
      }
    }
    return times;
  }

  private static Callable<Boolean> until(Instant end, Runnable work) {
    return () -> {
      do {
        work.run();
      } while (Instant.now().isBefore(end));
      return true;
    };
  }
}
