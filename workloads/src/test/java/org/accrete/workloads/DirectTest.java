package org.accrete.workloads;

import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.accrete.workloads.direct.DirectSolution;
import org.accrete.workloads.direct.DirectSolver;
import org.accrete.workloads.direct.OutputDigest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each direct algorithm against its rules, applied with plain collections until nothing changes.
 */
class DirectTest {
  private static OutputDigest answer(Collection<List<Long>> rows) {
    assertTrue(rows.size() > 100, "the sample should not be trivial");
    OutputDigest.Accumulator accumulator = new OutputDigest.Accumulator();
    rows.forEach(row -> accumulator.add(row.stream().mapToLong(Long::longValue).toArray()));
    return accumulator.answer();
  }

  private static OutputDigest answer(Map<Long, Long> values) {
    return answer(values.entrySet().stream().map(e -> List.of(e.getKey(), e.getValue())).toList());
  }

  private static void untilStable(Supplier<Object> copyOfState, Runnable round) {
    for (Object before = List.of(); !before.equals(copyOfState.get()); round.run()) {
      before = copyOfState.get();
    }
  }

  /** Pairs (x, z) with (x, y) on the left and (y, z) on the right. */
  private static List<List<Long>> compose(
      Collection<List<Long>> left, Collection<List<Long>> right) {
    Map<Long, List<List<Long>>> byFirst = right.stream().collect(groupingBy(List::getFirst));
    return left.stream()
        .flatMap(l ->
            byFirst.getOrDefault(l.get(1), List.of()).stream()
                .map(r -> List.of(l.get(0), r.get(1))))
        .toList();
  }

  private static List<List<Long>> flip(Collection<List<Long>> pairs) {
    return pairs.stream().map(List::reversed).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"graph", "halo-graph", "path"})
  void componentsAndShortestPaths(String kind) {
    GeneratedSample sample =
        GeneratedSample.of(
            kind,
            5,
            kind.equals("path") ? 500 : 20_000,
            kind.equals("halo-graph") ? Map.of("snapshots", "60") : Map.of());
    List<List<Long>> edges = sample.rows("edge");
    Map<Long, Long> labels = new HashMap<>();
    Map<Long, Long> distances = new HashMap<>();
    sample.rows("source").forEach(source -> distances.put(source.getFirst(), 0L));
    untilStable(
        () -> List.of(Map.copyOf(labels), Map.copyOf(distances)),
        () -> {
          for (List<Long> edge : edges) {
            long from = edge.get(0);
            long to = edge.get(1);
            long label = Math.min(labels.getOrDefault(from, from), labels.getOrDefault(to, to));
            labels.put(from, label);
            labels.put(to, label);
            Long distance = distances.get(from);
            if (distance != null) {
              distances.merge(to, distance + edge.get(2), Math::min);
            }
          }
        });
    assertEquals(
        Map.of("component", answer(labels)),
        DirectSolver.COMPONENTS.solve(sample.sources(), 2).outputs());
    DirectSolution paths = DirectSolver.SHORTEST_PATHS.solve(sample.sources(), 2);
    assertEquals(Map.of("distance", answer(distances)), paths.outputs());
    assertEquals(
        edges.stream().filter(e -> distances.containsKey(e.get(0))).count(), paths.joined());
  }

  @Test
  void lineage() {
    GeneratedSample sample =
        GeneratedSample.of("universe", 5, 150_000, Map.of("snapshots", "40", "galaxies", "50"));
    List<List<Long>> members = sample.rows("member");
    Map<List<Long>, Long> haloOf = new HashMap<>();
    members.forEach(row -> haloOf.put(row.subList(0, 2), row.get(2)));
    Map<List<Long>, Integer> shared = new HashMap<>();
    for (List<Long> row : members) {
      Long earlier =
          haloOf.getOrDefault(
              List.of(row.get(0), row.get(1) - 1), haloOf.get(List.of(row.get(0), row.get(1) - 2)));
      if (earlier != null) {
        shared.merge(List.of(row.get(2), earlier), 1, Integer::sum);
      }
    }
    assertTrue(shared.values().removeIf(count -> count < 10), "some particles should leak");
    Set<List<Long>> ancestors = new HashSet<>();
    sample.rows("galaxy").forEach(g -> ancestors.add(List.of(g.getFirst(), g.getFirst())));
    untilStable(ancestors::size, () -> ancestors.addAll(compose(ancestors, shared.keySet())));
    Map<Long, List<Long>> origins = new HashMap<>();
    for (List<Long> row : members) {
      Long galaxy = haloOf.get(List.of(row.get(0), 39L));
      if (galaxy != null && ancestors.contains(List.of(galaxy, row.get(2)))) {
        origins.putIfAbsent(row.get(0), List.of(galaxy, row.get(0), row.get(1), row.get(2)));
      }
    }
    assertEquals(
        Map.of("ancestor", answer(ancestors), "origin", answer(origins.values())),
        DirectSolver.LINEAGE.solve(sample.sources(), 2).outputs());
  }

  @Test
  void sameGeneration() {
    GeneratedSample sample = GeneratedSample.of("families", 5, 1000, Map.of());
    List<List<Long>> parents = sample.rows("parent");
    Set<List<Long>> peers = new HashSet<>(compose(parents, flip(parents)));
    peers.removeIf(pair -> pair.get(0).equals(pair.get(1)));
    untilStable(peers::size, () -> peers.addAll(compose(compose(parents, peers), flip(parents))));
    assertEquals(
        Map.of("peer", answer(peers)),
        DirectSolver.SAME_GENERATION.solve(sample.sources(), 2).outputs());
  }

  @Test
  void transitiveClosure() {
    GeneratedSample sample = GeneratedSample.of("citations", 5, 2000, Map.of());
    Set<List<Long>> reaches = new HashSet<>(sample.rows("cites"));
    untilStable(reaches::size, () -> reaches.addAll(compose(reaches, reaches)));
    assertEquals(
        Map.of("reaches", answer(reaches)),
        DirectSolver.TRANSITIVE_CLOSURE.solve(sample.sources(), 2).outputs());
  }

  @Test
  void pointsTo() {
    GeneratedSample sample = GeneratedSample.of("pointers", 5, 3000, Map.of());
    Set<List<Long>> pointsTo = new HashSet<>(sample.rows("address"));
    untilStable(
        pointsTo::size,
        () -> {
          List<List<Long>> flows = new ArrayList<>(sample.rows("copy"));
          flows.addAll(compose(sample.rows("load"), pointsTo));
          flows.addAll(compose(flip(pointsTo), sample.rows("store")));
          pointsTo.addAll(compose(flows, pointsTo));
        });
    assertEquals(
        Map.of("points_to", answer(pointsTo)),
        DirectSolver.POINTS_TO.solve(sample.sources(), 2).outputs());
  }
}
