package org.accrete.workloads;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RowSource;

/** The kinds of data that can be generated. */
public enum GeneratorKind {
  UNIVERSE("particles in merging haloes: member, galaxy"),
  REALISTIC_UNIVERSE(
      "the same with the statistics of a real run, in 100 snapshots: member, galaxy"),
  REALISTIC_GRAPH("a deep graph with many routes and one giant component: edge, source"),
  HALO_GRAPH("a universe's haloes, linked to progenitors and satellites: edge, source"),
  DEEP_FOREST("merger trees as a deep graph, in shuffled order: edge, source"),
  GRAPH("a weighted power-law graph, with a giant hub if you like: edge, source"),
  PATH("one long path: edge, source"),
  FAMILIES("family trees, for same generation: parent"),
  CITATIONS("acyclic clusters, for transitive closure: cites"),
  POINTERS("a program's statements, for points-to analysis: address, copy, load, store");

  private final String summary;

  GeneratorKind(String summary) {
    this.summary = summary;
  }

  /** The name that users type. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** What the data is, and the relations that it comes as. */
  public String summary() {
    return summary;
  }

  public List<GeneratorOption> options() {
    return Stream.concat(ownOptions().stream(), Stream.of(WidenedRelation.PROPERTIES)).toList();
  }

  private List<GeneratorOption> ownOptions() {
    return switch (this) {
      case REALISTIC_GRAPH ->
          List.of(
              MergerHistory.SNAPSHOTS,
              MergerHistory.GALAXIES,
              RealisticUniverse.ONLY,
              RealisticGraph.IDS);
      case UNIVERSE, HALO_GRAPH, DEEP_FOREST ->
          List.of(MergerHistory.SNAPSHOTS, MergerHistory.GALAXIES);
      case REALISTIC_UNIVERSE ->
          List.of(RealisticUniverse.SNAPSHOTS, MergerHistory.GALAXIES, RealisticUniverse.ONLY);
      case GRAPH -> List.of(PowerLawGraph.HUB, PowerLawGraph.HUB_DIRECTION);
      case PATH -> List.of(LongPath.ORDER);
      case FAMILIES, CITATIONS, POINTERS -> List.of(ClusteredLinks.CLUSTER);
    };
  }

  List<RowSource> sources(GeneratorSpec spec) {
    return switch (this) {
      case UNIVERSE -> new ParticleMembership(spec).sources();
      case REALISTIC_UNIVERSE -> new RealisticUniverse(spec).sources();
      case REALISTIC_GRAPH -> new RealisticGraph(spec).sources();
      case HALO_GRAPH -> new HaloGraph(spec).sources();
      case DEEP_FOREST -> new DeepForest(spec).sources();
      case GRAPH -> new PowerLawGraph(spec).sources();
      case PATH -> new LongPath(spec).sources();
      case FAMILIES -> new ClusteredLinks(spec).families();
      case CITATIONS -> new ClusteredLinks(spec).citations();
      case POINTERS -> new ClusteredLinks(spec).pointers();
    };
  }

  static GeneratorKind labelled(String label) {
    for (GeneratorKind kind : values()) {
      if (kind.label().equals(label)) {
        return kind;
      }
    }
    throw new InputError(
        label,
        "there is no such kind of data",
        "Choose from " + Arrays.stream(values()).map(GeneratorKind::label).toList() + ".");
  }
}
