package org.accrete.benchmarks.optimiser;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.accrete.benchmarks.contention.FormulaRelation;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.GeneratorSpec;

/** The data sets on which the optimiser is measured, and the programs that run on each. */
public enum BenchmarkData {
  GRAPH(
      "breadth-first components shortest-paths shortest-routes keyed-components untidy-components"
          + " existence-test"),
  UNIVERSE("lineage merger-counts nearby-snapshots"),
  CATALOGUE(
      "progenitors main-branch merger-tree formation-time mergers infall forests ex-situ"
          + " particle-lineage from-galacticus mass-function satellite-counts tully-fisher"
          + " mass-loss newborn-haloes heaviest-haloes major-pairs progenitor-mass star-formation"
          + " lone-centrals merger-rate overweight-haloes stripped-particles velocity-grid"
          + " early-giants"),
  PARTICLES("descendants sublink-trees gadget4-trees overlap-trees"),
  CITATIONS("transitive-closure cited-by-few"),
  FAMILIES("same-generation"),
  POINTERS("points-to"),
  CLASSES("call-graph call-graph-split"),
  NETWORK("intrusion"),
  COMMUNITIES("cliques"),
  POWER_LAW("triangles squares"),
  POINTS("band-join range-join"),
  GROUPS("none-is-greater"),
  CHAINS("least-of-closure closure-with-counter closure-in-its-readers-recursion"),
  TREES("closure-with-a-second-rule");

  private static final long SNAPSHOTS = 64;
  private static final long PARTICLES_PER_HALO = 16;

  private final String programs;

  BenchmarkData(String programs) {
    this.programs = programs;
  }

  public List<String> programs() {
    return List.of(programs.split(" "));
  }

  /** Programs whose work dwarfs their input get a fraction of the rows. */
  public List<RowSource> sources(long rows) {
    return switch (this) {
      case GRAPH -> withSample(generated("graph", rows), "target vertex");
      case UNIVERSE -> new GeneratorSpec("universe", 1, rows, Map.of("snapshots", "100")).sources();
      case CATALOGUE -> catalogue(rows / SNAPSHOTS, rows / SNAPSHOTS / PARTICLES_PER_HALO);
      case PARTICLES -> particles(rows / SNAPSHOTS / PARTICLES_PER_HALO);
      case CITATIONS -> withSample(generated("citations", rows / 10), "pick paper");
      case FAMILIES -> generated("families", rows / 50);
      case POINTERS -> generated("pointers", rows / 10);
      case CLASSES -> SyntheticProgram.relations(rows / 20);
      case NETWORK -> network(rows / 15);
      case POWER_LAW -> List.of(powerLaw(rows / 6));
      case COMMUNITIES -> List.of(communities(rows / 3));
      case POINTS ->
          List.of(FormulaRelation.of("point id x", rows / 200, id -> id, BenchmarkData::spread));
      case GROUPS -> List.of(groups(rows / 10));
      case CHAINS -> chains(rows / 50);
      case TREES -> trees(rows / 5_000);
    };
  }

  private static List<RowSource> generated(String kind, long rows) {
    return new GeneratorSpec(kind, 1, rows, Map.of()).sources();
  }

  /** Adds a relation of twenty values from the first column of the first. */
  private static List<RowSource> withSample(List<RowSource> sources, String declaration) {
    List<long[]> columns = new ArrayList<>();
    sources
        .getFirst()
        .read(0, block -> columns.add(Arrays.copyOf(block.columns()[0], block.rows())));
    long[] values = columns.getFirst();
    return Lists.plus(
        sources,
        FormulaRelation.of(declaration, 20, row -> values[(int) (row * values.length / 20)]));
  }

  /**
   * Halo i of each snapshot descends to halo i of the next, but one in 16 merges into a lower one.
   */
  private static List<RowSource> catalogue(long width, long populated) {
    long haloes = width * SNAPSHOTS;
    LongUnaryOperator snapshot = id -> id / width;
    LongUnaryOperator descendant =
        id ->
            id / width == SNAPSHOTS - 1
                ? -1
                : id + width - (random(id, 16) == 0 ? Math.min(id % width, 1 + random(~id, 8)) : 0);
    LongUnaryOperator mass =
        id -> bits((1 + id / width) * (100.0 + random(id % width, 400)) + random(id, 50));
    LongUnaryOperator host =
        id -> random(id % width, 5) == 0 && id / width > 40 && id % width > 0 ? id - 1 : id;
    long particles = populated * PARTICLES_PER_HALO;
    return List.of(
        withFloats(
            "halo id descendant snapshot mass host",
            "mass",
            haloes,
            id -> id,
            descendant,
            snapshot,
            mass,
            host),
        withFloats(
            "node id descendant redshift mass host",
            "redshift mass",
            haloes,
            id -> id,
            descendant,
            id -> bits((double) (SNAPSHOTS - id / width)),
            mass,
            host),
        withFloats("stellar halo mass", "mass", haloes, id -> id, mass),
        withFloats(
            "velocity halo vmax", "vmax", haloes, id -> id, id -> bits((double) random(id, 300))),
        scale(),
        FormulaRelation.of("galaxy halo", populated / 4, row -> (SNAPSHOTS - 1) * width + row * 4),
        FormulaRelation.of(
            "member particle snapshot halo",
            particles * SNAPSHOTS,
            row -> row / SNAPSHOTS,
            row -> row % SNAPSHOTS,
            row -> home(row, width)),
        withFloats(
            "star particle snapshot mass",
            "mass",
            particles / 2,
            row -> row * 2,
            row -> random(row, SNAPSHOTS),
            _ -> bits(1)));
  }

  private static List<RowSource> particles(long width) {
    long rows = width * PARTICLES_PER_HALO * SNAPSHOTS;
    LongUnaryOperator particle = row -> row / SNAPSHOTS;
    LongUnaryOperator snapshot = row -> row % SNAPSHOTS;
    LongUnaryOperator halo = row -> home(row, width);
    return List.of(
        FormulaRelation.of("member particle snapshot halo", rows, particle, snapshot, halo),
        FormulaRelation.of(
            "ranked particle snapshot halo rank",
            rows,
            particle,
            snapshot,
            halo,
            row -> 1 + row / SNAPSHOTS % PARTICLES_PER_HALO),
        withFloats(
            "catalogue halo snapshot particles mass host",
            "mass",
            width * SNAPSHOTS,
            id -> id,
            id -> id / width,
            _ -> PARTICLES_PER_HALO,
            id -> bits(1.0 + random(id, 99)),
            id -> id),
        scale());
  }

  /** A particle is in its own halo, or one time in ten in the one before, unless its rank is 1. */
  private static long home(long row, long width) {
    long own = row / SNAPSHOTS / PARTICLES_PER_HALO;
    boolean strays = row / SNAPSHOTS % PARTICLES_PER_HALO != 0 && random(row, 10) == 0;
    return row % SNAPSHOTS * width + Math.max(0, own - (strays ? 1 : 0));
  }

  private static RowSource scale() {
    return withFloats(
        "scale snapshot factor",
        "factor",
        SNAPSHOTS,
        row -> row,
        row -> bits((row + 1.0) / SNAPSHOTS));
  }

  /** Departments of 500 hosts and 50 users. Routes lead anywhere but to the last quarter. */
  private static List<RowSource> network(long hosts) {
    return List.of(
        FormulaRelation.of("foothold host", 3, row -> random(~row, hosts)),
        FormulaRelation.of(
            "route from to", 4 * hosts, row -> row / 4, row -> random(row, hosts * 3 / 4)),
        FormulaRelation.of(
            "session host user",
            10 * hosts,
            row -> row / 10,
            row -> row / 10 / 500 * 50 + random(row, 50)),
        FormulaRelation.of(
            "administers user host",
            4 * hosts,
            row -> row / 40,
            row -> row / 40 / 50 * 500 + random(~row, 500)));
  }

  /** Edges to higher ids: most within a group of 64 vertices, and the rest from a few hubs. */
  private static RowSource communities(long edges) {
    long vertices = edges / 24;
    LongUnaryOperator from =
        row -> row % 8 == 0 ? random(row, 1 + random(~row, 400)) : random(row, vertices);
    LongUnaryOperator to =
        row -> from.applyAsLong(row) + 1 + random(row + edges, row % 8 == 0 ? vertices : 64);
    return FormulaRelation.of("link from to", edges, from, to);
  }

  /** Edges to higher ids, whose ends are drawn as in the Chung-Lu model, so that hubs have both. */
  private static RowSource powerLaw(long edges) {
    long vertices = edges / 4;
    LongUnaryOperator end =
        seed ->
            random((long) (vertices * Math.pow(random(seed, edges) / (double) edges, 2.5)), edges);
    return FormulaRelation.of(
        "link from to",
        edges,
        row -> Math.min(end.applyAsLong(row), end.applyAsLong(~row)),
        row -> Math.max(end.applyAsLong(row), end.applyAsLong(~row)));
  }

  /** Groups of ten, and one that has a fiftieth of all items. */
  private static RowSource groups(long items) {
    return FormulaRelation.of(
        "item group id mass",
        items,
        id -> id % 50 == 0 ? 0 : 1 + id / 10,
        id -> id,
        BenchmarkData::spread);
  }

  /** Chains of 200 vertices. */
  private static List<RowSource> chains(long links) {
    LongUnaryOperator from = row -> row + row / 199;
    return List.of(
        FormulaRelation.of("link from to", links, from, row -> from.applyAsLong(row) + 1),
        FormulaRelation.of("seed vertex", 20, row -> row * 2_000));
  }

  /** Ternary trees of 1,000 vertices, in each of which one vertex has a second name. */
  private static List<RowSource> trees(long trees) {
    return List.of(
        FormulaRelation.of(
            "up child parent",
            trees * 999,
            row -> scattered(row / 999 * 1_000 + row % 999 + 1),
            row -> scattered(row / 999 * 1_000 + row % 999 / 3)),
        FormulaRelation.of(
            "alias name vertex", trees, tree -> -tree - 1, tree -> scattered(tree * 1_000 + 500)));
  }

  private static long scattered(long id) {
    return (id * 134_217_689) & 0xf_ffff_ffffL;
  }

  private static long spread(long id) {
    return id * 2_654_435_761L % 100_000_007;
  }

  static long random(long seed, long bound) {
    return Math.floorMod(FormulaRelation.scatter(seed), bound);
  }

  private static long bits(double value) {
    return Double.doubleToLongBits(value);
  }

  private static RowSource withFloats(
      String declaration, String floats, long rows, LongUnaryOperator... columns) {
    RelationSchema numbers = FormulaRelation.of(declaration, rows, columns).schema();
    List<Type> types =
        numbers.columns().stream()
            .map(name -> List.of(floats.split(" ")).contains(name) ? Type.FLOAT : Type.NUMBER)
            .toList();
    return new FormulaRelation(
        new RelationSchema(numbers.relation(), numbers.columns(), types), rows, List.of(columns));
  }
}
