package org.accrete.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.cluster.api.ProgramText;
import org.accrete.cluster.library.RuleLibrary;
import org.accrete.workloads.Kind;
import org.accrete.workloads.Option;
import org.accrete.workloads.Recipe;
import org.accrete.workloads.direct.Direct;

/** A program, and the kind of data that it is timed on. */
enum Workload {
  LINEAGE(Direct.LINEAGE, Kind.UNIVERSE, 1),
  COMPONENTS(Direct.COMPONENTS, Kind.GRAPH, 1),
  SHORTEST_PATHS(Direct.SHORTEST_PATHS, Kind.GRAPH, 1),
  HALO_COMPONENTS(Direct.COMPONENTS, Kind.HALO_GRAPH, 1),
  HALO_PATHS(Direct.SHORTEST_PATHS, Kind.HALO_GRAPH, 1),
  PATH_COMPONENTS(Direct.COMPONENTS, Kind.PATH, 1),
  SAME_GENERATION(Direct.SAME_GENERATION, Kind.FAMILIES, 50),
  TRANSITIVE_CLOSURE(Direct.TRANSITIVE_CLOSURE, Kind.CITATIONS, 50),
  POINTS_TO(Direct.POINTS_TO, Kind.POINTERS, 10);

  final Direct direct;
  final Kind kind;

  /** Programs whose answers dwarf their input get this many times fewer rows. */
  private final int shrinkage;

  Workload(Direct direct, Kind kind, int shrinkage) {
    this.direct = direct;
    this.kind = kind;
    this.shrinkage = shrinkage;
  }

  /** Takes those of the options that its generator has. */
  Recipe recipe(long seed, long rows, Map<String, String> options) {
    Map<String, String> own = new TreeMap<>(options);
    own.keySet().retainAll(kind.options().stream().map(Option::name).toList());
    return new Recipe(kind.label(), seed, Math.ceilDiv(rows, shrinkage), own);
  }

  String programName() {
    return label(direct);
  }

  /** The examples are the very programs that users run by name. */
  ProgramText program() throws IOException {
    Optional<ProgramText> example = RuleLibrary.find(programName());
    String file = programName() + ".dl";
    return example.isPresent()
        ? example.get()
        : new ProgramText(file, resource("programs/" + file));
  }

  String sql() throws IOException {
    return resource("duckdb/" + programName() + ".sql");
  }

  @Override
  public String toString() {
    return label(this);
  }

  private static String label(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static String resource(String name) throws IOException {
    try (InputStream in = Objects.requireNonNull(Workload.class.getResourceAsStream(name), name)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
