package org.accrete.benchmarks.sharing;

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
import org.accrete.benchmarks.Loss;
import org.accrete.benchmarks.sharing.Forest.Way;
import org.accrete.client.Client;
import org.accrete.cluster.api.ClusterStatus.Member;

/** Lookups in saved trees: on little data and much, and then beside other people's work. */
record Lookups(Laboratory laboratory) {
  private static final int IDLE_LOOKUPS = 50;
  private static final int ANALYSTS = 6;
  private static final int HEAVY_QUERIES = 2;
  private static final Duration PEAK = Duration.ofSeconds(5);

  /** The cluster's own times for lookups of each way. */
  private static final class Times {
    private final Map<Way, Queue<Double>> seconds = new EnumMap<>(Way.class);

    private final Queue<Double> heavySeconds = new ConcurrentLinkedQueue<>();

    Times() {
      List.of(Way.values()).forEach(way -> seconds.put(way, new ConcurrentLinkedQueue<>()));
    }

    void lookUp(Forest forest, Client client) {
      seconds.forEach((way, times) -> times.add(forest.lookup(way).run(client).seconds()));
    }

    void report(Laboratory laboratory, String setting) {
      seconds.forEach((way, times) -> {
        List<Double> millis = times.stream().map(each -> each * 1000).sorted().toList();
        laboratory.note(
            way.name().toLowerCase(Locale.ROOT) + ", " + setting,
            "median %.0f ms, 99th percentile %.0f ms, worst %.0f ms, of %d",
            millis.get(millis.size() / 2),
            millis.get(millis.size() * 99 / 100),
            millis.getLast(),
            millis.size());
      });
      heavySeconds.stream()
          .mapToDouble(each -> each)
          .average()
          .ifPresent(mean -> laboratory.note("heavy, " + setting, "mean %.1f s", mean));
    }
  }

  void run() throws IOException, InterruptedException {
    Forest small = Forest.plant(laboratory, laboratory.rows() / 10);
    Forest large = Forest.plant(laboratory, laboratory.rows());
    Errand heavy = Paths.load(laboratory, Paths.edges(laboratory.rows()));
    heavy.run(laboratory.client());
    idle(small, large, "warming up");
    idle(small, large, "idle");
    peak(large, heavy, 0, Loss.NONE).report(laboratory, "six analysts alone");
    peak(large, heavy, HEAVY_QUERIES, Loss.NONE).report(laboratory, "at the peak");
    if (laboratory.losing()) {
      peak(large, heavy, HEAVY_QUERIES, Loss.SILENT)
          .report(laboratory, "at the peak, a machine lost");
    }
    List.of(small.dataset(), large.dataset(), heavy.dataset()).forEach(laboratory.client()::drop);
  }

  private void idle(Forest small, Forest large, String setting) {
    Times onSmall = new Times();
    Times onLarge = new Times();
    for (int i = 0; i < IDLE_LOOKUPS * laboratory.repeats(); i++) {
      onSmall.lookUp(small, laboratory.client());
      onLarge.lookUp(large, laboratory.client());
    }
    onSmall.report(laboratory, setting + ", a tenth of the data");
    onLarge.report(laboratory, setting);
  }

  /** Everybody submits their next query as soon as the last has ended. */
  private Times peak(Forest forest, Errand heavy, int heavyQueries, Loss loss)
      throws IOException, InterruptedException {
    Member victim = laboratory.testbed().awaitHealth().getLast();
    Duration length = PEAK.multipliedBy(laboratory.repeats());
    Instant end = Instant.now().plus(length);
    Times times = new Times();
    List<Callable<Boolean>> people = new ArrayList<>();
    for (int number = 0; number < ANALYSTS + heavyQueries; number++) {
      Client analyst = laboratory.analyst(number);
      people.add(
          until(
              end,
              number < ANALYSTS
                  ? () -> times.lookUp(forest, analyst)
                  : () -> times.heavySeconds.add(heavy.run(analyst).seconds())));
    }
    if (loss != Loss.NONE) {
      people.add(() -> {
        Thread.sleep(length.dividedBy(3));
        laboratory.testbed().lose(victim, loss);
        return true;
      });
    }
    try {
      Laboratory.together(people);
    } finally {
      laboratory.testbed().bringBack(victim, loss);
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
