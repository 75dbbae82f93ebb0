package org.accrete.workloads;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.direct.OutputDigest;

/**
 * A deep, weighted graph of haloes with many routes to each, whose rows come in shuffled order.
 *
 * <p>Vertices lie in <i>layers</i>, one for each snapshot, and in <i>columns</i>, one for each
 * branch. Edges lead down a branch, across from another branch, past a layer, and both ways between
 * a host and its satellites. No edge leads to an earlier layer, so distances follow from a sweep
 * that holds three layers.
 *
 * <p>The first layer is linked by a tree, and every later vertex has an edge from the layer before.
 * That makes one giant component. The last few columns stay out of it, as short paths.
 */
final class RealisticGraph {
  static final GeneratorOption IDS =
      new GeneratorOption("ids", "random", "how haloes are numbered: random, or by-snapshot");

  private static final long IDS_PER_SNAPSHOT = 1_000_000_000_000L;
  private static final int EDGES_PER_VERTEX = 3;
  private static final double ROWS_PER_VERTEX = 2.32;
  private static final long MOST_ROWS_PER_LAYER = 1_000_000_000;
  private static final int COLUMNS_PER_ISOLATED = 32;
  private static final int LAYERS_PER_ISOLATED_PATH = 50;
  private static final int NEW_BRANCH_ONE_IN = 50;
  private static final int COLUMNS_PER_STRIP = 1024;
  private static final int UNREACHED = Integer.MAX_VALUE / 2;

  private interface EdgeConsumer {
    void accept(int fromLayer, int fromColumn, int toLayer, int toColumn, int weight);
  }

  private final int layers;
  private final int linkedColumns;
  private final int columns;
  private final long sourcePercent;
  private final StatelessRandom ids;
  private final StatelessRandom kinds;
  private final StatelessRandom neighbours;
  private final StatelessRandom hosts;
  private final StatelessRandom weights;
  private final Permutation order;
  private final boolean idsFollowLayers;

  /** The layers into which the edges that are made lead. */
  private final GeneratorSpec.Range only;

  RealisticGraph(GeneratorSpec spec) {
    layers =
        (int)
            spec.number(
                MergerHistory.SNAPSHOTS, Math.max(2, spec.rows() / MOST_ROWS_PER_LAYER), 100_000);
    sourcePercent = spec.number(MergerHistory.GALAXIES, 1, 100);
    columns = (int) Math.max(2, spec.rows() / ROWS_PER_VERTEX / layers);
    linkedColumns = columns - columns / COLUMNS_PER_ISOLATED;
    ids = spec.random("haloes");
    kinds = spec.random("kinds");
    neighbours = spec.random("neighbours");
    hosts = spec.random("hosts");
    weights = spec.random("weights");
    idsFollowLayers = spec.choice(IDS, "random", "by-snapshot").equals("by-snapshot");
    only = spec.range(RealisticUniverse.ONLY, layers - 1);
    order =
        new Permutation(
            (only.last() + 1L - only.first()) * columns * EDGES_PER_VERTEX, spec.random("order"));
  }

  List<RowSource> sources() {
    return List.of(
        new GeneratedRelation(GraphRelations.EDGE, order.size(), 1, this::edges),
        GeneratedRelation.rowByRow(
            GraphRelations.SOURCE,
            only.first() == 0 ? sourceCount() : 0,
            (index, rows) -> rows.add(id(0, source(index)))));
  }

  /** Each vertex, and the least id in its component. */
  OutputDigest components() {
    long least =
        IntStream.range(0, layers)
            .parallel()
            .mapToLong(layer ->
                IntStream.range(0, linkedColumns)
                    .mapToLong(column -> id(layer, column))
                    .min()
                    .orElseThrow())
            .min()
            .orElseThrow();
    return IntStream.range(0, columns)
        .parallel()
        .mapToObj(column -> {
          OutputDigest.Accumulator answer = new OutputDigest.Accumulator();
          if (column < linkedColumns) {
            IntStream.range(0, layers).forEach(layer -> answer.add(id(layer, column), least));
          } else {
            addIsolatedPaths(column, answer);
          }
          return answer.answer();
        })
        .reduce(new OutputDigest(0, 0), OutputDigest::plus);
  }

  private void addIsolatedPaths(int column, OutputDigest.Accumulator answer) {
    for (int first = 0; first + 1 < layers; first += LAYERS_PER_ISOLATED_PATH) {
      long[] path =
          IntStream.range(first, Math.min(layers, first + LAYERS_PER_ISOLATED_PATH))
              .mapToLong(layer -> id(layer, column))
              .sorted()
              .toArray();
      Arrays.stream(path).forEach(vertex -> answer.add(vertex, path[0]));
    }
  }

  /** Each vertex that a source reaches, and its distance: Bellman-Ford, a layer at a time. */
  OutputDigest distances() {
    OutputDigest answer = new OutputDigest(0, 0);
    int[][] lengths = new int[3][linkedColumns];
    for (int layer = 0; layer < layers; layer++) {
      answer = answer.plus(solveLayer(layer, lengths));
    }
    return answer;
  }

  private OutputDigest solveLayer(int layer, int[][] lengths) {
    int[] here = lengths[layer % 3];
    Arrays.fill(here, UNREACHED);
    for (int index = 0; layer == 0 && index < sourceCount(); index++) {
      here[source(index)] = 0;
    }
    relax(here, strips().mapToObj(first -> enterStrip(layer, first, lengths)).toList());
    return strips()
        .mapToObj(first -> {
          OutputDigest.Accumulator answer = new OutputDigest.Accumulator();
          for (int column = first; column < endOfStrip(first); column++) {
            if (here[column] < UNREACHED) {
              answer.add(id(layer, column), here[column]);
            }
          }
          return answer.answer();
        })
        .reduce(new OutputDigest(0, 0), OutputDigest::plus);
  }

  /** The first column of each range that one thread takes. */
  private IntStream strips() {
    return IntStream.range(0, Math.ceilDiv(linkedColumns, COLUMNS_PER_STRIP))
        .parallel()
        .map(strip -> strip * COLUMNS_PER_STRIP);
  }

  private int endOfStrip(int first) {
    return Math.min(linkedColumns, first + COLUMNS_PER_STRIP);
  }

  /** Relaxes the edges from earlier layers, and returns those within this one, as triples. */
  private int[] enterStrip(int layer, int first, int[][] lengths) {
    int[] here = lengths[layer % 3];
    IntStream.Builder links = IntStream.builder();
    EdgeConsumer enter =
        (fromLayer, from, _, to, weight) -> {
          if (fromLayer < layer) {
            here[to] = Math.min(here[to], lengths[fromLayer % 3][from] + weight);
          } else {
            links.add(from).add(to).add(weight);
          }
        };
    for (int column = first; column < endOfStrip(first); column++) {
      for (int number = 0; number < EDGES_PER_VERTEX; number++) {
        edge(layer, column, number, enter);
      }
    }
    return links.build().toArray();
  }

  private static void relax(int[] lengths, List<int[]> strips) {
    for (boolean improved = true; improved; ) {
      improved = false;
      for (int[] links : strips) {
        for (int at = 0; at < links.length; at += 3) {
          int length = lengths[links[at]] + links[at + 2];
          if (length < lengths[links[at + 1]]) {
            lengths[links[at + 1]] = length;
            improved = true;
          }
        }
      }
    }
  }

  private void edges(long from, long to, GeneratedRelation.RowAppender rows) {
    EdgeConsumer add =
        (fromLayer, fromColumn, toLayer, toColumn, weight) ->
            rows.add(id(fromLayer, fromColumn), id(toLayer, toColumn), weight);
    for (long position = from; position < to; position++) {
      long edge = vertex(only.first(), 0) * EDGES_PER_VERTEX + order.at(position);
      long vertex = edge / EDGES_PER_VERTEX;
      edge(
          (int) (vertex / columns), (int) (vertex % columns), (int) (edge % EDGES_PER_VERTEX), add);
    }
  }

  /** One of a vertex's three possible edges, if it has that one. */
  private void edge(int layer, int column, int number, EdgeConsumer edges) {
    long vertex = vertex(layer, column);
    int weight = (int) GraphRelations.weight(weights, vertex * EDGES_PER_VERTEX + number);
    long eighth = kinds.below(vertex * EDGES_PER_VERTEX + number, 8);
    if (column >= linkedColumns) {
      if (number == 0 && layer % LAYERS_PER_ISOLATED_PATH != 0) {
        edges.accept(layer - 1, column, layer, column, weight);
      }
    } else if (layer == 0) {
      if (number == 0 && column > 0) {
        edges.accept(0, column & (column - 1), 0, column, weight);
      }
    } else if (number == 0) {
      boolean isNew = kinds.below(~vertex, NEW_BRANCH_ONE_IN) == 0;
      edges.accept(layer - 1, isNew ? neighbour(~vertex, column) : column, layer, column, weight);
    } else if (number == 1 && eighth < 4) {
      edges.accept(layer - 1, neighbour(vertex, column), layer, column, weight);
    } else if (number == 1 && eighth == 4 && column > 0) {
      edges.accept(layer, column, layer, host(vertex, column), weight);
    } else if (number == 2 && eighth < 4 && column > 0) {
      edges.accept(layer, host(vertex, column), layer, column, weight);
    } else if (number == 2 && eighth >= 6 && layer > 1) {
      edges.accept(layer - 2, column, layer, column, 2 * weight);
    }
  }

  /** Another column, with each order of magnitude of the distance equally likely. */
  private int neighbour(long draw, int column) {
    long bits = neighbours.bits(draw);
    int magnitudes = Integer.SIZE - Integer.numberOfLeadingZeros(linkedColumns);
    long reach = Math.min(linkedColumns - 1, 1L << ((bits & 0xFFFF) % magnitudes));
    long distance = 1 + Math.unsignedMultiplyHigh(bits, reach);
    return Math.floorMod(column + ((bits >> 16 & 1) == 0 ? distance : -distance), linkedColumns);
  }

  /** An earlier column. A multiple of 4 to the k has about 2 to the k satellites. */
  private int host(long vertex, int column) {
    int span = 2 + 2 * Math.min(14, Long.numberOfTrailingZeros(hosts.bits(vertex)));
    return (column - 1) >> span << span;
  }

  private long sourceCount() {
    return Math.ceilDiv(linkedColumns * sourcePercent, 100);
  }

  private int source(long index) {
    return (int) (index * 100 / sourcePercent);
  }

  private long vertex(int layer, int column) {
    return (long) layer * columns + column;
  }

  private long id(int layer, int column) {
    return idsFollowLayers ? layer * IDS_PER_SNAPSHOT + column : ids.bits(vertex(layer, column));
  }
}
