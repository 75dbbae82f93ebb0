package org.accrete.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryStatus;
import org.accrete.server.library.RuleLibrary;
import org.accrete.workloads.GeneratorKind;
import org.accrete.workloads.GeneratorOption;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.DirectSolver;
import org.accrete.workloads.direct.OutputDigest;

/** A program, and the kind of data that it is timed on. */
public enum Workload {
  LINEAGE(DirectSolver.LINEAGE, GeneratorKind.UNIVERSE, 1),
  DEEP_COMPONENTS(DirectSolver.COMPONENTS, GeneratorKind.DEEP_FOREST, 1),
  DEEP_PATHS(DirectSolver.SHORTEST_PATHS, GeneratorKind.DEEP_FOREST, 1),
  REALISTIC_LINEAGE(DirectSolver.LINEAGE, GeneratorKind.REALISTIC_UNIVERSE, 1),
  REALISTIC_COMPONENTS(DirectSolver.COMPONENTS, GeneratorKind.REALISTIC_GRAPH, 1),
  REALISTIC_PATHS(DirectSolver.SHORTEST_PATHS, GeneratorKind.REALISTIC_GRAPH, 1),
  DEEP_HEIGHT(DirectSolver.HEIGHT, GeneratorKind.DEEP_FOREST, 1),
  COMPONENTS(DirectSolver.COMPONENTS, GeneratorKind.GRAPH, 1),
  SHORTEST_PATHS(DirectSolver.SHORTEST_PATHS, GeneratorKind.GRAPH, 1),
  HALO_COMPONENTS(DirectSolver.COMPONENTS, GeneratorKind.HALO_GRAPH, 1),
  HALO_PATHS(DirectSolver.SHORTEST_PATHS, GeneratorKind.HALO_GRAPH, 1),
  PATH_COMPONENTS(DirectSolver.COMPONENTS, GeneratorKind.PATH, 1),
  SAME_GENERATION(DirectSolver.SAME_GENERATION, GeneratorKind.FAMILIES, 50),
  TRANSITIVE_CLOSURE(DirectSolver.TRANSITIVE_CLOSURE, GeneratorKind.CITATIONS, 50),
  POINTS_TO(DirectSolver.POINTS_TO, GeneratorKind.POINTERS, 10);

  final DirectSolver solver;
  public final GeneratorKind kind;

  /** Programs whose answers dwarf their input get this many times fewer rows. */
  private final int shrinkage;

  Workload(DirectSolver solver, GeneratorKind kind, int shrinkage) {
    this.solver = solver;
    this.kind = kind;
    this.shrinkage = shrinkage;
  }

  /** Takes those of the options that its generator has. */
  public GeneratorSpec spec(long seed, long rows, Map<String, String> options) {
    Map<String, String> own = new TreeMap<>(options);
    own.keySet().retainAll(kind.options().stream().map(GeneratorOption::name).toList());
    return new GeneratorSpec(kind.label(), seed, Math.ceilDiv(rows, shrinkage), own);
  }

  String programName() {
    return label(solver);
  }

  /** The examples are the very programs that users run by name. */
  public ProgramText program() throws IOException {
    Optional<ProgramText> example = RuleLibrary.find(programName());
    String file = programName() + ".dl";
    return example.isPresent()
        ? example.get()
        : new ProgramText(file, resource("programs/" + file));
  }

  /** The rows and digest of each output of a complete query. */
  public static Map<String, OutputDigest> answer(QueryStatus status) {
    Map<String, OutputDigest> answers = new TreeMap<>();
    status
        .outputs()
        .forEach((relation, output) ->
            answers.put(
                relation,
                new OutputDigest(output.rows(), HexFormat.fromHexDigitsToLong(output.digest()))));
    return answers;
  }

  @Override
  public String toString() {
    return label(this);
  }

  private static String label(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static String resource(String name) throws IOException {
    try (InputStream in = Objects.requireNonNull(Workload.class.getResourceAsStream(name), name)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
