package org.accrete.workloads;

import java.util.Map;
import java.util.Optional;
import org.accrete.workloads.direct.DirectSolver;
import org.accrete.workloads.direct.OutputDigest;

/**
 * Answers that follow from how the data was made. Unlike a {@link DirectSolver}, they never hold
 * the input, so one small machine can check 30 billion rows.
 */
public final class ConstructedAnswers {
  private ConstructedAnswers() {}

  /** By output relation; nothing if the generator does not know this program's answer. */
  public static Optional<Map<String, OutputDigest>> of(DirectSolver program, GeneratorSpec spec) {
    GeneratorKind kind = GeneratorKind.labelled(spec.kind());
    if (kind == GeneratorKind.UNIVERSE && program == DirectSolver.LINEAGE) {
      return Optional.of(new ParticleMembership(spec).lineage());
    } else if (kind == GeneratorKind.REALISTIC_UNIVERSE && program == DirectSolver.LINEAGE) {
      return Optional.of(new ClumpLineage(new RealisticUniverse(spec)).outputs());
    } else if (kind == GeneratorKind.REALISTIC_GRAPH && program == DirectSolver.COMPONENTS) {
      return Optional.of(Map.of("component", new RealisticGraph(spec).components()));
    } else if (kind == GeneratorKind.REALISTIC_GRAPH && program == DirectSolver.SHORTEST_PATHS) {
      return Optional.of(Map.of("distance", new RealisticGraph(spec).distances()));
    } else if (kind != GeneratorKind.DEEP_FOREST) {
      return Optional.empty();
    }
    DeepForest forest = new DeepForest(spec);
    return switch (program) {
      case COMPONENTS -> Optional.of(Map.of("component", forest.components()));
      case SHORTEST_PATHS -> Optional.of(Map.of("distance", forest.distances()));
      case HEIGHT -> Optional.of(Map.of("height", forest.heights()));
      default -> Optional.empty();
    };
  }
}
