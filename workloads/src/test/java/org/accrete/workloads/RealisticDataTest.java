package org.accrete.workloads;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.core.rows.InputError;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RealisticDataTest {
  private static GeneratedSample universe(String only) {
    return GeneratedSample.of(
        "realistic-universe", 7, 100_000, Map.of("snapshots", "12", "only", only));
  }

  /** The expected figures are those of the GADGET-4 run that the library's tests read. */
  @ParameterizedTest
  @CsvSource({"177000, 24", "2000000, 100"})
  void aUniverseHasTheStatisticsOfARealRun(long size, String snapshots) {
    List<List<Long>> rows =
        GeneratedSample.of("realistic-universe", 1, size, Map.of("snapshots", snapshots))
            .rows("member");
    double inFiveLargest = 0;
    double sameSuccessor = 0;
    double unbound = 0;
    Map<Long, Long> before = Map.of();
    for (List<List<Long>> snapshot :
        rows.stream()
            .collect(groupingBy(row -> row.get(1), TreeMap::new, Collectors.toList()))
            .values()) {
      inFiveLargest +=
          snapshot.stream().collect(groupingBy(row -> row.get(2), counting())).values().stream()
              .sorted(Comparator.reverseOrder())
              .limit(5)
              .reduce(0L, Long::sum);
      Map<Long, Long> successors = new HashMap<>();
      for (int i = 0; i < snapshot.size(); i++) {
        successors.put(
            snapshot.get(i).getFirst(), snapshot.get((i + 1) % snapshot.size()).getFirst());
      }
      assertEquals(snapshot.size(), successors.size(), "a particle is in one halo at a time");
      sameSuccessor += successors.entrySet().stream().filter(before.entrySet()::contains).count();
      unbound += before.keySet().stream().filter(each -> !successors.containsKey(each)).count();
      before = successors;
    }

    assertEquals(0.02, sameSuccessor / rows.size(), 0.01);
    assertEquals(0.58, inFiveLargest / rows.size(), 0.04);
    assertEquals(0.09, unbound / (rows.size() - before.size()), 0.015);
    assertEquals(
        130, (double) rows.size() / rows.stream().map(row -> row.get(2)).distinct().count(), 40);
    assertTrue(
        IntStream.range(1, rows.size()).allMatch(i -> rows.get(i - 1).get(2) <= rows.get(i).get(2)),
        "rows come by snapshot and then by halo");
  }

  @Test
  void aUniverseThatArrivesInPartsIsTheWhole() {
    List<List<Long>> members = new ArrayList<>();
    List<List<Long>> galaxies = new ArrayList<>();
    for (String part : List.of("0-8", "9", "10", "11")) {
      members.addAll(universe(part).rows("member"));
      galaxies.addAll(universe(part).rows("galaxy"));
    }
    assertEquals(universe("all").rows("member"), members);
    assertEquals(universe("all").rows("galaxy"), galaxies);
  }

  @ParameterizedTest
  @ValueSource(strings = {"12", "5-4", "-1", "3-", "1,2", "99999999999", ""})
  void snapshotsThatAUniverseLacksAreRefused(String only) {
    assertThrows(InputError.class, () -> universe(only));
  }

  @Test
  void aGraphHasManyRoutesCyclesAndHubs() {
    List<List<Long>> edges =
        GeneratedSample.of("realistic-graph", 1, 500_000, Map.of("snapshots", "20")).rows("edge");
    Map<Long, Long> routesIn = edges.stream().collect(groupingBy(edge -> edge.get(1), counting()));
    Map<Long, Long> routesOut = edges.stream().collect(groupingBy(List::getFirst, counting()));
    Set<List<Long>> links = edges.stream().map(edge -> edge.subList(0, 2)).collect(toSet());

    assertTrue(
        routesIn.values().stream().filter(count -> count > 1).count() > 0.7 * routesIn.size());
    assertTrue(links.stream().filter(link -> links.contains(link.reversed())).count() > 10_000);
    assertTrue(Collections.max(routesOut.values()) > 50);
  }
}
