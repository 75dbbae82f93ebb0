package org.accrete.verification.library;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.accrete.verification.reference.Value;

/**
 * One of LDBC's validation graphs, with a published answer.
 *
 * @param input a list of weighted edges if it ends in {@code .e}, and otherwise of neighbours
 */
record Graphalytics(String program, String input, String answer, boolean directed, long source) {
  private static final String PAGERANK = "pagerank";

  /**
   * LDBC allows ten times as much. Its answers took more steps, or a damping in single precision.
   */
  private static final double RANK_TOLERANCE = 1e-5;

  static List<Graphalytics> all() {
    List<Graphalytics> all = new ArrayList<>();
    Map<String, String> programs =
        new TreeMap<>(
            Map.of("bfs", "breadth-first", "wcc", "components", "sssp", "shortest-paths"));
    programs.forEach((algorithm, program) -> {
      for (boolean directed : List.of(true, false)) {
        String own = algorithm + (directed ? "/dir" : "/undir");
        String input = own + (algorithm.equals("sssp") ? "-input.e" : "-input");
        all.add(new Graphalytics(program, input, own + "-output", directed, 1));
        String example = "example/example-" + (directed ? "directed" : "undirected");
        String answer = example + "-" + algorithm.toUpperCase(Locale.ROOT);
        all.add(new Graphalytics(program, example + ".e", answer, directed, directed ? 1 : 2));
      }
    });
    all.add(new Graphalytics(PAGERANK, "pr/dir-input", "pr/dir-output", true, 1));
    all.add(new Graphalytics(PAGERANK, "pr/undir-input", "pr/undir-output", false, 1));
    return all;
  }

  /** The library's program, for weights that are decimals, and with LDBC's number of steps. */
  String text() throws IOException {
    return Library.text(program)
        .replaceAll("(weight|length): number", "$1: float")
        .replace("iterations: number = 20", "iterations: number = " + (directed ? 14 : 26));
  }

  RelationRows given() throws IOException {
    RelationRows rows = new RelationRows();
    rows.add("source", source);
    boolean weighted = input.endsWith(".e");
    for (String[] fields : RealData.lines("graphalytics/" + input, " ")) {
      long from = Long.parseLong(fields[0]);
      double weight = weighted ? Double.parseDouble(fields[2]) : 1;
      if (!program.equals(PAGERANK)) {
        // A vertex with no neighbours is still a component.
        rows.add("edge", from, from, weight);
      }
      for (String neighbour : Arrays.copyOfRange(fields, 1, weighted ? 2 : fields.length)) {
        rows.add("edge", from, Long.parseLong(neighbour), weight);
        if (!directed) {
          rows.add("edge", Long.parseLong(neighbour), from, weight);
        }
      }
    }
    return rows;
  }

  /** The published sums of decimals are rounded, and vertices out of reach have no row here. */
  void assertAnswer(Set<List<Value>> rows) throws IOException {
    Map<String, Double> actual = new HashMap<>();
    rows.forEach(row -> actual.put(row.get(0).toString(), Double.valueOf(row.get(1).toString())));
    for (String[] fields : RealData.lines("graphalytics/" + answer, " ")) {
      double expected = Math.min(Double.parseDouble(fields[1]), 0x1p63);
      assertEquals(
          expected,
          Objects.requireNonNullElse(actual.remove(fields[0]), 0x1p63),
          expected * (program.equals(PAGERANK) ? RANK_TOLERANCE : 1e-9),
          "vertex " + fields[0]);
    }
    assertEquals(Map.of(), actual);
  }
}
