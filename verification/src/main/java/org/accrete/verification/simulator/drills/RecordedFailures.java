package org.accrete.verification.simulator.drills;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.program.Program;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.port.NodeTuning;
import org.accrete.core.columns.Type;
import org.accrete.core.env.NodeId;
import org.accrete.core.routing.RoutingPolicy;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.storage.StorageTuning;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.ClusterShape;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.Scenario;
import org.accrete.verification.simulator.world.LatencyModel;

/**
 * Random seeds that once missed the deadline, written out in full: the cluster, the program, its
 * input and the faults. A seed means another run after any change to the engine, and these do not.
 */
final class RecordedFailures {
  /** The slow workers and narrow windows of seed 344. */
  private static final DrillSettings SLOW_WORKERS =
      new DrillSettings(
          new ClusterShape(5, 2, 3, 1, 8),
          new LatencyModel(138_437, 361_089, 852_634, 687_632, 229_224, 207_556, 470_364, 0.02),
          tuning(
              new PlannerThresholds(0, 5, 20, 0, 100_000, 100_000),
              17_629,
              RoutingPolicy.DEFAULT,
              new RuntimeLimits(387, 5, 306, 21, 1 << 20, 96_057, 2_459_735, 0, 1 << 30)),
          Long.MAX_VALUE);

  /** The slow waves and commits of ambush seed 845, which make every stage cost about a second. */
  private static final DrillSettings SLOW_STAGES =
      new DrillSettings(
          new ClusterShape(4, 1, 3, 2, 5),
          new LatencyModel(
              87_478, 337_270, 5_889_812, 948_312, 7_097_336, 1_080_608, 5_649_788, 0.02),
          tuning(
              new PlannerThresholds(30, 2, 0, 0, 0, 0),
              218,
              new RoutingPolicy(0),
              new RuntimeLimits(210, 4_258, 54_998, 14, 1 << 20, 4_158, 16_189_894, 0, 1 << 30)),
          Long.MAX_VALUE);

  /** The slow frames and narrow windows of ambush seed 8,685. */
  private static final DrillSettings SLOW_EXCHANGES =
      new DrillSettings(
          new ClusterShape(5, 2, 3, 1, 11),
          new LatencyModel(
              33_873, 9_240, 3_108_695, 61_289, 1_191_462, 9_785_291, 13_432_442, 0.02),
          tuning(
              new PlannerThresholds(30, 5, 0, 0, 100_000, 100_000),
              15_645,
              RoutingPolicy.DEFAULT,
              new RuntimeLimits(2, 939, 278, 25, 1 << 20, 21_145, 33_588_311, SECOND, 1 << 30)),
          Long.MAX_VALUE);

  static final List<Drill> ALL =
      List.of(
          new Drill("ROUNDS_WITH_A_HUB", SLOW_WORKERS, RecordedFailures::roundsWithAHub),
          new Drill("AGGREGATES_IN_ROUNDS", SLOW_STAGES, RecordedFailures::aggregatesInRounds),
          new Drill(
              "EMPTY_RANGE_BESIDE_A_JOIN",
              SLOW_EXCHANGES,
              RecordedFailures::emptyRangeBesideAJoin));

  private RecordedFailures() {}

  /** Seed 344: a recursion through a sum, in which every round meets a hub. */
  static void roundsWithAHub(DrillCluster cluster) {
    long query = cluster.submit(example("rounds-with-a-hub"));
    long start = cluster.timeline().now();
    injectAt(cluster, 232, FaultType.KILL_WITH_STALE_CHECKPOINTS, "host1:2", 190);
    injectAt(cluster, 514, FaultType.KILL, "host0:1", 200);
    injectAt(cluster, 626, FaultType.KILL_WITH_STALE_CHECKPOINTS, "host2:1", 300);
    injectAt(cluster, 1_645, FaultType.KILL_WITH_STALE_CHECKPOINTS, "host0:2", 90);
    cluster.finish(query);
    assertInTime(cluster, start + 2_735 * MILLISECOND);
  }

  /** Ambush seed 845: a recursion through five aggregates that takes 30 rounds, asked twice. */
  static void aggregatesInRounds(DrillCluster cluster) {
    Example example = example("aggregates-in-rounds");
    long query = cluster.submit(example);
    long start = cluster.timeline().now();
    injectAt(cluster, 446, FaultType.KILL, "host0:1", 540);
    injectAt(cluster, 456, FaultType.BLACKOUT, "host1:1", 220);
    injectAt(cluster, 796, FaultType.BAD_LINK, "host3:1", 310);
    injectAt(cluster, 907, FaultType.PARTIAL_PARTITION, "host0:1", 370);
    injectAt(cluster, 3_123, FaultType.FLAKY_LINKS, "host1:1", 80);
    injectAt(cluster, 7_023, FaultType.PARTIAL_PARTITION, "host0:1", 130);
    cluster.finish(query);
    cluster.finish(cluster.submitAgain(query));
    assertInTime(cluster, start + 8_153 * MILLISECOND);
  }

  /** Ambush seed 8,685: a quadratic join beside an empty range, 12 seconds after the last fault. */
  static void emptyRangeBesideAJoin(DrillCluster cluster) {
    long query = cluster.submit(example("empty-range-beside-a-join"));
    long start = cluster.timeline().now();
    cluster.finish(query);
    assertInTime(cluster, start - 12 * SECOND);
  }

  private static void assertInTime(DrillCluster cluster, long quietFrom) {
    cluster.assertAtMost(
        "seconds from the last fault until the work was done",
        (cluster.timeline().now() - quietFrom) / 1e9,
        Scenario.DEADLINE / 1e9);
  }

  private static void injectAt(
      DrillCluster cluster, long atMillis, FaultType type, String node, long forMillis) {
    cluster
        .timeline()
        .after(
            atMillis * MILLISECOND,
            () -> cluster.inject(type, new NodeId(node), forMillis * MILLISECOND));
  }

  private static NodeTuning tuning(
      PlannerThresholds thresholds, int chunkBytes, RoutingPolicy routing, RuntimeLimits limits) {
    HeartbeatSettings usual = HeartbeatSettings.DEFAULT;
    HeartbeatSettings chain =
        new HeartbeatSettings(
            usual.heartbeatNanos(), usual.silenceNanos(), 1, usual.joinRequestNanos());
    return new NodeTuning(
        chain, thresholds, StorageTuning.withChunksOf(chunkBytes), routing, limits);
  }

  /** Each line of {@code NAME.rows} is a relation's name and some of its rows. */
  private static Example example(String name) {
    String text = resource(name + ".dl");
    Program program = Compiler.compile(Example.FILE, text);
    Map<String, List<List<Value>>> inputs = new TreeMap<>();
    for (String line : resource(name + ".rows").lines().toList()) {
      String[] words = line.split(" ", -1);
      List<Type> types = program.relation(words[0]).types();
      Arrays.stream(words)
          .skip(1)
          .map(row -> row(types, row.split(",", -1)))
          .forEach(inputs.computeIfAbsent(words[0], _ -> new ArrayList<>())::add);
    }
    return Example.of(text, inputs, ExampleSize.COMPONENTS);
  }

  private static List<Value> row(List<Type> types, String[] fields) {
    return IntStream.range(0, fields.length)
        .mapToObj(column ->
            types.get(column) == Type.SYMBOL
                ? Value.of(fields[column])
                : Value.of(Long.parseLong(fields[column])))
        .toList();
  }

  private static String resource(String file) {
    try (InputStream in = RecordedFailures.class.getResourceAsStream("/scenarios/" + file)) {
      return new String(Objects.requireNonNull(in, file).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
