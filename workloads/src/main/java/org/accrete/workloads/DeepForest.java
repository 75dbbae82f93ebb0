package org.accrete.workloads;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.direct.OutputDigest;

/**
 * Merger trees as a graph with about as many vertices as edges, whose rows come in shuffled order.
 * Edges lead from a halo to its progenitors.
 *
 * <p>The forest is made of <i>tiles</i> that have the same shape but their own ids and weights. So
 * any edge can be made from its number, and answers can be worked out a tile at a time, in a few
 * megabytes whatever the size of the graph.
 */
final class DeepForest {
  static final int TILE_EDGES = 1 << 19;
  private static final int MOST_BRANCHES = 256;
  private static final double BRANCHES_SLOPE = 0.7;
  private static final int HEAVY_ONE_IN = 25;
  private static final int ROOT = -1;

  private final long tiles;
  private final StatelessRandom ids;
  private final StatelessRandom weights;
  private final Permutation order;
  private final long sourcePercent;

  /** For each halo of a tile, its descendant, which has a lower number, or {@link #ROOT}. */
  private final int[] descendants;

  private final int[] roots;
  private final int edgesPerTile;
  private final Chains chains;

  DeepForest(GeneratorSpec spec) {
    tiles = Math.ceilDiv(spec.rows(), TILE_EDGES);
    ids = spec.random("haloes");
    weights = spec.random("weights");
    sourcePercent = spec.number(MergerHistory.GALAXIES, 1, 100);
    int snapshots = (int) spec.number(MergerHistory.SNAPSHOTS, 2, 100_000);
    descendants = shape((int) (spec.rows() / tiles), snapshots, spec.random("shape"));
    roots = IntStream.range(0, descendants.length).filter(this::isRoot).toArray();
    int[] progenitors =
        IntStream.range(0, descendants.length).filter(halo -> !isRoot(halo)).toArray();
    edgesPerTile = progenitors.length;
    chains = new Chains(progenitors, descendants);
    order = new Permutation(tiles * edgesPerTile, spec.random("order"));
  }

  List<RowSource> sources() {
    return List.of(
        GeneratedRelation.rowByRow(GraphRelations.EDGE, order.size(), this::edge),
        GeneratedRelation.rowByRow(
            GraphRelations.SOURCE,
            Math.ceilDiv(tiles * roots.length * sourcePercent, 100),
            (index, rows) -> {
              long tree = index * 100 / sourcePercent;
              rows.add(id(tree / roots.length, roots[(int) (tree % roots.length)]));
            }));
  }

  /** Each halo, and the least id in its tree. A tree's haloes have consecutive numbers. */
  OutputDigest components() {
    return sumOfTiles((tile, answer) -> {
      for (int tree = 0; tree < roots.length; tree++) {
        long least = Long.MAX_VALUE;
        for (int halo = roots[tree]; halo < endOf(tree); halo++) {
          least = Math.min(least, id(tile, halo));
        }
        for (int halo = roots[tree]; halo < endOf(tree); halo++) {
          answer.add(id(tile, halo), least);
        }
      }
    });
  }

  /** Each halo of a source's tree, and the length of the one path to it. */
  OutputDigest distances() {
    return sumOfTiles((tile, answer) -> {
      int[] lengths = new int[descendants.length];
      for (int tree = 0; tree < roots.length; tree++) {
        for (int halo = roots[tree]; halo < endOf(tree) && isSource(tile, tree); halo++) {
          lengths[halo] = isRoot(halo) ? 0 : lengths[descendants[halo]] + weight(tile, halo);
          answer.add(id(tile, halo), lengths[halo]);
        }
      }
    });
  }

  /** Each halo, and the length of its longest path to a leaf. */
  OutputDigest heights() {
    return sumOfTiles((tile, answer) -> {
      int[] heights = new int[descendants.length];
      for (int halo = descendants.length - 1; halo >= 0; halo--) {
        answer.add(id(tile, halo), heights[halo]);
        if (!isRoot(halo)) {
          int descendant = descendants[halo];
          heights[descendant] = Math.max(heights[descendant], heights[halo] + weight(tile, halo));
        }
      }
    });
  }

  private OutputDigest sumOfTiles(BiConsumer<Long, OutputDigest.Accumulator> rowsOfTile) {
    return LongStream.range(0, tiles)
        .parallel()
        .mapToObj(tile -> {
          OutputDigest.Accumulator answer = new OutputDigest.Accumulator();
          rowsOfTile.accept(tile, answer);
          return answer.answer();
        })
        .reduce(new OutputDigest(0, 0), OutputDigest::plus);
  }

  private void edge(long position, GeneratedRelation.RowAppender rows) {
    long edge = order.at(position);
    long tile = edge / edgesPerTile;
    int inTile = (int) (edge - tile * edgesPerTile);
    int halo = chains.progenitor(inTile);
    rows.add(id(tile, chains.descendant(inTile)), id(tile, halo), weight(tile, halo));
  }

  private boolean isSource(long tile, int tree) {
    long number = tile * roots.length + tree;
    return Math.ceilDiv(number * sourcePercent, 100) * 100 / sourcePercent == number;
  }

  private boolean isRoot(int halo) {
    return descendants[halo] == ROOT;
  }

  private int endOf(int tree) {
    return tree + 1 < roots.length ? roots[tree + 1] : descendants.length;
  }

  private long id(long tile, int halo) {
    return ids.bits(tile * descendants.length + halo);
  }

  private int weight(long tile, int halo) {
    return weights.below(tile * descendants.length + halo, HEAVY_ONE_IN) == 0 ? 2 : 1;
  }

  /**
   * Trees whose numbers of branches follow a power law. Every branch goes back to the first
   * snapshot, from a halo of its tree that is picked at random.
   */
  private static int[] shape(int edges, int snapshots, StatelessRandom random) {
    int[] descendants = new int[2 * edges + snapshots];
    int[] snapshotOf = new int[descendants.length];
    int size = 0;
    for (int trees = 0; size - trees < edges; trees++) {
      int root = size++;
      descendants[root] = ROOT;
      snapshotOf[root] = snapshots - 1;
      double branches =
          Math.min(
              MOST_BRANCHES, StrictMath.pow(random.fraction(-1L - trees), -1 / BRANCHES_SLOPE));
      for (int branch = 0; branch < branches && size - trees <= edges; branch++) {
        int halo = root + (int) random.below((long) root * MOST_BRANCHES + branch, size - root);
        for (; snapshotOf[halo] > 0; halo = size++) {
          descendants[size] = halo;
          snapshotOf[size] = snapshotOf[halo] - 1;
        }
      }
    }
    return Arrays.copyOf(descendants, size);
  }
}
