package org.accrete.verification.simulator.drills;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.world.Timeline;

/** Faults while rows are sorted, limited, ranked and summarised. */
final class OrderDrills {
  private static final List<String> QUESTIONS =
      List.of(
          "?- halo(h, _, m, _) order by h desc limit 2.",
          "?- halo(h, s, m, name) order by m desc. ?- halo(h, s, m, name) order by name desc, s.",
          "?- halo(h, s, m, _) order by m desc limit 40 per s. ?- halo(h, _, _, name) order by name"
              + " limit 7.",
          "?- halo(_, s, _, _), a = quantile(0.16) m : { halo(_, s, m, _) }, b = median h : {"
              + " halo(h, _, _, _) }, c = stddev m : { halo(_, s, m, _) }.",
          "?- halo(h, s, m, _), h < 40, rank = count : { halo(_, s, other, _), other >= m } order"
              + " by rank.");

  /** Each sender keeps only the best rows for these. */
  private static final List<String> SMALL_LIMITS =
      List.of(
          "?- halo(h, _, m, _) order by m desc limit 10. ?- halo(_, _, m, _) order by m limit 5.",
          "?- halo(h, _, m, _) order by m desc limit 2. ?- halo(h, s, _, _) order by s limit 1.",
          "?- halo(h, s, m, _) order by m limit 3 per s. ?- halo(h, _, _, name) order by name desc"
              + " limit 7.",
          "?- halo(h, s, _, name), halo(s, _, m, _) order by m desc limit 2 per name.");

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "ORDERED_PROGRAMS",
              DrillSettings.of(4).withVectorsOf(4),
              OrderDrills::randomPrograms),
          new Drill(
              "CRASHES_WHILE_ORDERING",
              DrillSettings.slow(5).withLargeRows(100).withVectorsOf(4),
              cluster -> crashes(cluster, QUESTIONS)),
          new Drill(
              "CRASHES_DURING_TOP_K",
              DrillSettings.slow(5).withVectorsOf(4),
              cluster -> crashes(cluster, SMALL_LIMITS)));

  private OrderDrills() {}

  static void randomPrograms(DrillCluster cluster) {
    for (int program = 0; program < 10; program++) {
      cluster.finish(
          cluster.submit(Example.draw(cluster.random(), Dialect.ORDERED, ExampleSize.SMALL)));
    }
  }

  static void crashes(DrillCluster cluster, List<String> questions) {
    SeededRandom random = cluster.random();
    Map<String, List<List<Value>>> input = Map.of("halo", haloes(random));
    for (String question : questions) {
      String text =
          ".decl halo(id: number, snapshot: number, mass: float, name: symbol) .input halo "
              + question;
      long query = cluster.submit(Example.of(text, input, ExampleSize.COMPONENTS));
      for (int faults = 0; faults < 2; faults++) {
        cluster.advance(random.between(2, 30) * Timeline.SECOND / 10);
        cluster.takeSnapshot(query);
        cluster.inject(
            random.oneOf(FaultType.KILL, FaultType.POWER_CUT),
            random.pick(cluster.workers()),
            2 * Timeline.SECOND);
        cluster.advance(3 * Timeline.SECOND);
      }
      cluster.finish(query);
    }
  }

  /** Half are in one snapshot, masses tie, and many names share their first eight bytes. */
  private static List<List<Value>> haloes(SeededRandom random) {
    return IntStream.range(0, 900)
        .mapToObj(id ->
            List.of(
                Value.of(id),
                Value.of(random.chance(0.5) ? 0 : random.below(200)),
                new Value.Real(random.between(-300, 300) / 7.0),
                Value.of(random.oneOf("", "é", "subhalo number ") + random.below(500))))
        .toList();
  }
}
