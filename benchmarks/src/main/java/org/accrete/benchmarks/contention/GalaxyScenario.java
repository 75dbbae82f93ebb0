package org.accrete.benchmarks.contention;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.accrete.client.Client;
import org.accrete.client.api.ClusterStatus.Member;

/**
 * The library's questions about one galaxy: each by itself, then from forty analysts at once, and
 * then beside heavy queries. Times are the client's, from submitting to having every row.
 */
final class GalaxyScenario {

  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** On few cores the questions alone would be an overload, whatever the nodes did. */
  private static final int STEADY_PER_SECOND = CORES >= 8 ? 20 : CORES;

  private static final int HEAVY_QUERIES = 2;
  private static final long MOST_HEAVY_EDGES = 20_000_000;
  private static final Duration PHASE = Duration.ofSeconds(5);

  private static final double SILENT_SECONDS = 9;

  /**
   * What happens beside the heavy queries. Noise spares the leader, whose silence is an election.
   */
  private enum Trouble {
    NONE(""),
    NOISE(", on noisy nodes"),
    SILENCE(", each node but the leader silent in turn"),
    LEADER(", the leader lost");

    final String title;

    Trouble(String title) {
      this.title = title;
    }
  }

  private final ScenarioContext context;
  private final Duration phase;

  GalaxyScenario(ScenarioContext context) {
    this.context = context;
    phase = PHASE.multipliedBy(context.repeats());
  }

  void run() throws IOException, InterruptedException {
    context.testbed().awaitHealth();
    GalaxyAnalysts analysts =
        new GalaxyAnalysts(
            context.client(), context::connect, context.rows(), context.testbed().terminal());
    CheckedQuery heavy =
        ShortestPathQueries.load(
            context, ShortestPathQueries.edges(Math.min(context.rows(), MOST_HEAVY_EDGES)));
    heavy.run(context.client());
    context.note("a heavy query alone", "%.1f s", heavy.run(context.client()).seconds());
    for (String program : GalaxyAnalysts.PROGRAMS) {
      if (!analysts.programs().contains(program)) {
        context.note(program, "runs in stages every time, and is LEFT OUT of what follows");
      }
    }
    oneAtATime(analysts, "new nodes");
    if (context.includes("crowd")) {
      crowd(analysts, "warming up");
      crowd(analysts, "warm");
    }
    oneAtATime(analysts, "warm");
    for (Trouble trouble : Trouble.values()) {
      if (context.includes(trouble.name().toLowerCase(Locale.ROOT))
          && (trouble == Trouble.NONE || context.losing())) {
        besideHeavyQueries(analysts, heavy, trouble);
      }
    }
    context.testbed().awaitHealth();
    context.note("answers that agree with stages", "%,d", analysts.checkAndDrop());
    context.client().drop(heavy.dataset());
  }

  private void oneAtATime(GalaxyAnalysts analysts, String setting) {
    Map<String, List<Long>> nanos = new LinkedHashMap<>();
    long end = System.nanoTime() + phase.toNanos() / 2;
    do {
      for (String program : analysts.programs()) {
        long start = System.nanoTime();
        analysts.askAboutNew(0, program);
        nanos.computeIfAbsent(program, _ -> new ArrayList<>()).add(System.nanoTime() - start);
      }
    } while (System.nanoTime() < end);
    nanos.forEach((program, times) ->
        context.note(program + ", " + setting, "%s", GalaxyAnalysts.describe(times)));
  }

  /** Each analyst asks about a new galaxy as soon as the last answer has come. */
  private void crowd(GalaxyAnalysts analysts, String setting) throws InterruptedException {
    Queue<Long> nanos = new ConcurrentLinkedQueue<>();
    long begin = System.nanoTime();
    List<Callable<Boolean>> people = new ArrayList<>();
    for (int number = 0; number < GalaxyAnalysts.ANALYSTS; number++) {
      int analyst = number;
      people.add(() -> {
        for (long start = begin; start - begin < phase.toNanos(); start = System.nanoTime()) {
          analysts.askAboutNew(analyst, analysts.anyProgram());
          nanos.add(System.nanoTime() - start);
        }
        return true;
      });
    }
    ScenarioContext.together(people);
    double perSecond = nanos.size() * 1e9 / (System.nanoTime() - begin);
    context.note(
        "forty analysts, " + setting,
        "%.1f a second; %s",
        perSecond,
        GalaxyAnalysts.describe(nanos));
  }

  /** Questions are due at a steady rate, and each is timed from when it was due. */
  private void besideHeavyQueries(GalaxyAnalysts analysts, CheckedQuery heavy, Trouble trouble)
      throws IOException, InterruptedException {
    List<Member> members = context.testbed().awaitHealth();
    Member leader = members.stream().filter(Member::leader).findAny().orElseThrow();
    List<ProcessHandle> others =
        members.stream()
            .filter(each -> !each.leader())
            .flatMap(each -> ProcessHandle.of(each.pid()).stream())
            .toList();
    boolean losesLeader = trouble == Trouble.LEADER;
    List<NoiseSchedule.Stop> stops = stops(trouble, others.size());
    double lastStop = stops.stream().mapToDouble(NoiseSchedule.Stop::to).max().orElse(0);
    Queue<Long> nanos = new ConcurrentLinkedQueue<>();
    Queue<Double> heavySeconds = new ConcurrentLinkedQueue<>();
    long begin = System.nanoTime();
    long end = begin + Math.max(phase.toNanos(), (long) (lastStop * 1e9));
    List<Callable<Boolean>> people = new ArrayList<>();
    people.add(() -> nanos.addAll(analysts.askSteadily(STEADY_PER_SECOND, due -> due < end)));
    for (int number = 0; number < HEAVY_QUERIES; number++) {
      Client analyst = context.analyst(GalaxyAnalysts.ANALYSTS + number);
      people.add(() -> {
        do {
          heavySeconds.add(heavy.run(analyst).seconds());
        } while (System.nanoTime() < end);
        return true;
      });
    }
    if (losesLeader) {
      people.add(() -> {
        Thread.sleep(phase.dividedBy(3));
        context.testbed().lose(leader);
        return true;
      });
    }
    try (NoisePlayer _ = new NoisePlayer(others, stops)) {
      ScenarioContext.together(people);
    } finally {
      if (losesLeader) {
        context.testbed().restore(leader);
      }
    }
    context.note(
        "beside heavy queries" + trouble.title,
        "%s; heavy ones %.1f s",
        GalaxyAnalysts.describe(nanos),
        heavySeconds.stream().mapToDouble(each -> each).average().orElseThrow());
  }

  private List<NoiseSchedule.Stop> stops(Trouble trouble, int nodes) {
    return switch (trouble) {
      case NONE, LEADER -> List.of();
      case NOISE -> NoiseSchedule.draw(context.seed(), nodes, 3.0 * phase.toSeconds());
      case SILENCE ->
          IntStream.range(0, nodes)
              .mapToObj(node ->
                  new NoiseSchedule.Stop(
                      node, (2 * node + 1) * SILENT_SECONDS, (2 * node + 2) * SILENT_SECONDS))
              .toList();
    };
  }
}
