package org.accrete.workloads;

import java.util.stream.IntStream;

/**
 * A tile's edges, as runs in which each halo descends from the one before it. Edges are drawn at
 * random, and this fits in the processor's cache, where an array of all haloes does not.
 */
final class Chains {
  /** A bit for each edge that begins a chain. */
  private final long[] begins;

  /** For each word of those, the chains that begin before it. */
  private final int[] chainsBefore;

  private final int[] firstDescendants;

  /** For each chain, by how much its haloes' numbers exceed their edges'. */
  private final int[] shifts;

  /** Takes each edge's progenitor, in rising order, and each halo's descendant. */
  Chains(int[] progenitors, int[] descendants) {
    int[] firstEdges =
        IntStream.range(0, progenitors.length)
            .filter(edge ->
                edge == 0
                    || progenitors[edge - 1] != progenitors[edge] - 1
                    || descendants[progenitors[edge]] != progenitors[edge] - 1)
            .toArray();
    firstDescendants =
        IntStream.of(firstEdges).map(edge -> descendants[progenitors[edge]]).toArray();
    shifts = IntStream.of(firstEdges).map(edge -> progenitors[edge] - edge).toArray();
    begins = new long[Math.ceilDiv(progenitors.length, Long.SIZE)];
    for (int edge : firstEdges) {
      begins[edge / Long.SIZE] |= 1L << edge;
    }
    chainsBefore = new int[begins.length];
    for (int word = 1; word < begins.length; word++) {
      chainsBefore[word] = chainsBefore[word - 1] + Long.bitCount(begins[word - 1]);
    }
  }

  int progenitor(int edge) {
    return edge + shifts[chainOf(edge)];
  }

  int descendant(int edge) {
    return bitsUpTo(edge) < 0 ? firstDescendants[chainOf(edge)] : progenitor(edge) - 1;
  }

  private int chainOf(int edge) {
    return chainsBefore[edge / Long.SIZE] + Long.bitCount(bitsUpTo(edge)) - 1;
  }

  /** The edge's own bit is the highest. */
  private long bitsUpTo(int edge) {
    return begins[edge / Long.SIZE] << (Long.SIZE - 1 - edge % Long.SIZE);
  }
}
