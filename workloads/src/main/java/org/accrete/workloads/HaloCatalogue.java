package org.accrete.workloads;

/**
 * The haloes of a {@link RealisticUniverse}, worked out on demand for any part of any snapshot, in
 * no memory.
 *
 * <p>Matter is a line of <i>cells</i>, and a halo is a run of them. The line is cut into merger
 * trees: five giants, and then pieces whose sizes follow a power law. A tree begins with its main
 * branch. The rest of it is cut into smaller trees, which merge into the main branch from left to
 * right. Every cut is a function of the range that is cut, so no two trees are alike.
 */
final class HaloCatalogue {
  /** Their shares of all cells, in the proportions of the five largest haloes of a GADGET-4 run. */
  private static final double[] GIANTS = {0.33, 0.145, 0.042, 0.038, 0.037};

  private static final double LARGEST_PIECE = 0.03;
  private static final double MAIN_BRANCH = 0.72;

  /** A piece of n cells is left whole with this probability, over the root of n. */
  private static final double WHOLE = 0.5;

  /** Takes the cells {@code first} up to, but not including, {@code end}. */
  interface RangeConsumer {
    void accept(int first, int end);
  }

  private final int cells;
  private final int snapshots;
  private final int[] giantEnds = new int[GIANTS.length];
  private final StatelessRandom cuts;
  private final StatelessRandom times;

  HaloCatalogue(GeneratorSpec spec, int cells, int snapshots) {
    this.cells = cells;
    this.snapshots = snapshots;
    cuts = spec.random("cuts");
    times = spec.random("times");
    for (int giant = 0, end = 0; giant < GIANTS.length; giant++) {
      end += (int) Math.ceil(GIANTS[giant] * cells);
      giantEnds[giant] = end;
    }
  }

  /** The rank by size of the giant that begins at this cell, or -1. */
  int giantAt(int first) {
    for (int giant = 0; giant < GIANTS.length; giant++) {
      if (first == (giant == 0 ? 0 : giantEnds[giant - 1])) {
        return giant;
      }
    }
    return -1;
  }

  /** Hands over, in order and whole, the haloes that overlap the cells from one up to another. */
  void forEach(int snapshot, int from, int to, RangeConsumer haloes) {
    Search search = new Search(snapshot, from, to, haloes);
    int first = 0;
    for (int end : giantEnds) {
      search.tree(first, end, snapshots);
      first = end;
    }
    pieces(first, cells, from, to, (start, end) -> search.tree(start, end, snapshots));
  }

  private final class Search {
    private final int snapshot;
    private final int from;
    private final int to;
    private final RangeConsumer haloes;

    Search(int snapshot, int from, int to, RangeConsumer haloes) {
      this.snapshot = snapshot;
      this.from = from;
      this.to = to;
      this.haloes = haloes;
    }

    /** A tree is by itself in the snapshots before {@code life}. */
    void tree(int first, int end, int life) {
      int rest = first + (int) Math.ceil(MAIN_BRANCH * (end - first));
      // A piece that begins at cell c merges in snapshot (c - origin) / cellsPerSnapshot.
      double origin = rest - times.fraction(first);
      double cellsPerSnapshot = (end - rest) / (life - 1.0);
      int arrived = (int) Math.clamp(origin + snapshot * cellsPerSnapshot + 1, rest, end);
      int[] haloEnd = {snapshot == life - 1 ? end : arrived};
      pieces(rest, end, haloEnd[0] - 1, haloEnd[0], (_, pieceEnd) -> haloEnd[0] = pieceEnd);
      if (first < to && from < haloEnd[0]) {
        haloes.accept(first, haloEnd[0]);
      }
      pieces(
          rest,
          end,
          Math.max(from, haloEnd[0]),
          to,
          (start, stop) -> tree(start, stop, (int) Math.ceil((start - origin) / cellsPerSnapshot)));
    }
  }

  /** Cuts a range at random, again and again, and hands over the pieces that overlap another. */
  private void pieces(int first, int end, int from, int to, RangeConsumer pieces) {
    if (Math.max(first, from) >= Math.min(end, to)) {
      return;
    }
    int size = end - first;
    long range = (long) first * cells + end;
    if (size == 1
        || (size <= LARGEST_PIECE * cells && cuts.fraction(-range) < WHOLE / Math.sqrt(size))) {
      pieces.accept(first, end);
    } else {
      int cut = first + 1 + (int) cuts.below(range, size - 1);
      pieces(first, cut, from, to, pieces);
      pieces(cut, end, from, to, pieces);
    }
  }
}
