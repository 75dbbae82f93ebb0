package org.accrete.workloads;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.core.columns.Digest;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.direct.DirectSolver;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class GeneratorTest {
  private static Map<Long, Long> counts(List<List<Long>> rows, int column) {
    return rows.stream().collect(groupingBy(row -> row.get(column), counting()));
  }

  @ParameterizedTest
  @EnumSource(GeneratorKind.class)
  void anyMachineMakesTheSameSplitOfThirtyBillionRows(GeneratorKind kind) {
    RowSource here =
        GeneratedSample.of(kind.label(), 1, 30_000_000_000L, Map.of()).sources().getFirst();
    RowSource there =
        GeneratedSample.of(kind.label(), 1, 30_000_000_000L, Map.of()).sources().getFirst();
    int split = here.splits() / 2;
    assertTrue(here.splits() > 900 && here.splits() <= 1 << 16);
    here.read(0, _ -> {});
    assertFalse(digests(here, split).isEmpty());
    assertEquals(digests(here, split), digests(there, split));
  }

  @ParameterizedTest
  @EnumSource(GeneratorKind.class)
  void makesAboutTheRowsAskedForWithSparseIdsThatFollowTheSeed(GeneratorKind kind) {
    GeneratedSample sample = GeneratedSample.of(kind.label(), 1, 400_000, Map.of());
    long rows =
        sample.sources().stream().mapToLong(s -> sample.rows(s.schema().relation()).size()).sum();
    assertEquals(400_000, (double) rows, 40_000);
    List<List<Long>> first = GeneratedSample.split(sample.sources().getFirst(), 0);
    // A simulation numbers its particles from 1.
    assertEquals(
        kind != GeneratorKind.REALISTIC_UNIVERSE,
        first.stream().allMatch(row -> Math.abs((double) row.getFirst()) > 1e9));
    assertNotEquals(
        first,
        GeneratedSample.split(
            GeneratedSample.of(kind.label(), 2, 400_000, Map.of()).sources().getFirst(), 0));
    assertTrue(GeneratedSample.of(kind.label(), 1, 1, Map.of()).sources().getFirst().splits() > 0);
  }

  @Test
  void aUniverseHasMergersGapsAndHaloesOfAllSizes() {
    List<List<Long>> members =
        GeneratedSample.of("universe", 3, 600_000, Map.of("snapshots", "30")).rows("member");
    assertEquals(30, counts(members, 1).size());
    Map<Long, Long> first = counts(members.stream().filter(row -> row.get(1) == 0).toList(), 2);
    Map<Long, Long> last = counts(members.stream().filter(row -> row.get(1) == 29).toList(), 2);
    assertTrue(first.size() > 3 * last.size());
    List<Long> sizes = last.values().stream().sorted().toList();
    assertTrue(sizes.getLast() > 10 * sizes.get(sizes.size() / 2));
    Map<Long, Long> lastSeen = new HashMap<>();
    long gaps = 0;
    for (List<Long> row : members) {
      Long before = lastSeen.put(row.get(0), row.get(1));
      assertNotEquals(row.get(1), before, "a particle is in one halo at a time");
      gaps += before != null && row.get(1) - before == 2 ? 1 : 0;
    }
    assertTrue(gaps > 1000);
  }

  @Test
  void aHubHasDistinctNeighboursOnTheChosenSide() {
    for (int side = 0; side < 2; side++) {
      Map<String, String> options =
          Map.of("hub", "30000", "hub-direction", side == 0 ? "out" : "in");
      List<List<Long>> edges = GeneratedSample.of("graph", 1, 100_000, options).rows("edge");
      assertTrue(Collections.max(counts(edges, side).values()) >= 30_000);
      assertTrue(counts(edges, 1 - side).size() >= 30_000);
    }
    List<List<Long>> spread =
        GeneratedSample.of("graph", 1, 100_000, Map.of("hub", "30000", "hub-direction", "spread"))
            .rows("edge");
    assertEquals(
        2800, (double) Collections.max(counts(spread, 0).values()), 500, "0.76^13 of them");
  }

  @Test
  void pathsRiseAndFall() {
    assertTrue(
        GeneratedSample.of("path", 1, 9000, Map.of("order", "rising")).rows("edge").stream()
            .allMatch(edge -> edge.get(0) < edge.get(1)));
    assertTrue(
        GeneratedSample.of("path", 1, 9000, Map.of("order", "falling")).rows("edge").stream()
            .allMatch(edge -> edge.get(0) > edge.get(1)));
  }

  @Test
  void nonsenseIsRefused() {
    assertThrows(InputError.class, () -> GeneratedSample.of("galaxy", 1, 10, Map.of()));
    assertThrows(InputError.class, () -> GeneratedSample.of("graph", 1, 0, Map.of()));
    assertThrows(InputError.class, () -> GeneratedSample.of("graph", 1, 10, Map.of("hub", "11")));
    assertThrows(InputError.class, () -> GeneratedSample.of("graph", 1, 10, Map.of("hub", "many")));
    assertThrows(
        InputError.class, () -> GeneratedSample.of("graph", 1, 10, Map.of("order", "rising")));
    assertThrows(
        InputError.class, () -> GeneratedSample.of("path", 1, 10, Map.of("order", "sideways")));
  }

  @Test
  void aDeepForestHasNoUsefulOrder() {
    List<List<Long>> edges = GeneratedSample.of("deep-forest", 1, 100_000, Map.of()).rows("edge");
    assertEquals(edges.size(), counts(edges, 1).size(), "each halo has one descendant");
    long touching =
        IntStream.range(1, edges.size())
            .filter(row ->
                !Collections.disjoint(
                    edges.get(row).subList(0, 2), edges.get(row - 1).subList(0, 2)))
            .count();
    assertTrue(touching < 20, touching + " edges touch the one before");
  }

  @ParameterizedTest
  @CsvSource({
    "LINEAGE, universe, 2000000, 30, 25",
    "LINEAGE, universe, 300000, 2, 100",
    "COMPONENTS, deep-forest, 1200000, 900, 25",
    "SHORTEST_PATHS, deep-forest, 1200000, 900, 30",
    "HEIGHT, deep-forest, 1200000, 900, 25",
    "SHORTEST_PATHS, deep-forest, 50, 2, 100",
    "LINEAGE, realistic-universe, 3000000, 100, 25",
    "LINEAGE, realistic-universe, 2000000, 24, 100",
    "LINEAGE, realistic-universe, 1, 2, 100",
    "COMPONENTS, realistic-graph, 1200000, 900, 25",
    "COMPONENTS, realistic-graph, 300000, 51, 25",
    "COMPONENTS, realistic-graph, 1, 2, 25",
    "SHORTEST_PATHS, realistic-graph, 1200000, 900, 30",
    "SHORTEST_PATHS, realistic-graph, 1200000, 5, 1",
    "SHORTEST_PATHS, realistic-graph, 1, 2, 100"
  })
  void constructedAnswersAgreeWithTheDirectAlgorithms(
      DirectSolver program, String kind, long rows, String snapshots, String galaxies) {
    GeneratorSpec spec =
        new GeneratorSpec(kind, 3, rows, Map.of("snapshots", snapshots, "galaxies", galaxies));
    assertEquals(
        Optional.of(program.solve(spec.sources()).outputs()), ConstructedAnswers.of(program, spec));
  }

  private static List<Long> digests(RowSource source, int split) {
    List<Long> digests = new ArrayList<>();
    source.read(split, block -> digests.add(Digest.of(block)));
    return digests;
  }
}
