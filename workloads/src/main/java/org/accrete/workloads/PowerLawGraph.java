package org.accrete.workloads;

import java.util.List;
import org.accrete.core.rows.RowSource;

/**
 * An R-MAT graph with Graph500's parameters and about 16 edges a vertex. Each edge picks its place
 * in the adjacency matrix one bit of both ends at a time, favouring the top left quadrant, so low
 * indexes are the busy ones. The source is the busiest vertex, and the hub the next.
 */
final class PowerLawGraph {
  static final GeneratorOption HUB =
      new GeneratorOption("hub", "0", "how many of the edges join one hub to distinct vertices");
  static final GeneratorOption HUB_DIRECTION =
      new GeneratorOption(
          "hub-direction",
          "out",
          "out of the hub, in to it, or spread: the same edges out of ordinary vertices");

  private static final double[] QUADRANTS = {0.57, 0.19, 0.19, 0.05};
  private static final int EDGES_PER_VERTEX = 16;
  private static final int SOURCE_INDEX = 0;
  private static final int HUB_INDEX = 1;

  /** For 16 random bits, four bits of each end: the tail's above the head's. */
  private static final byte[] FOUR_LEVELS = fourLevels();

  private final long edges;
  private final long spokes;
  private final boolean inward;
  private final boolean spread;
  private final int scale;
  private final StatelessRandom places;
  private final StatelessRandom weights;
  private final StatelessRandom ids;

  PowerLawGraph(GeneratorSpec spec) {
    edges = spec.rows();
    spokes = spec.number(HUB, 0, edges);
    String direction = spec.choice(HUB_DIRECTION, "out", "in", "spread");
    inward = direction.equals("in");
    spread = direction.equals("spread");
    double bits = StrictMath.log((double) edges / EDGES_PER_VERTEX) / StrictMath.log(2);
    scale = Math.clamp(Math.round(bits), 2, Integer.SIZE);
    places = spec.random("places");
    weights = spec.random("weights");
    ids = spec.random("vertices");
  }

  List<RowSource> sources() {
    return List.of(
        GeneratedRelation.rowByRow(GraphRelations.EDGE, edges, this::edge),
        GraphRelations.source(ids.bits(SOURCE_INDEX)));
  }

  private void edge(long edge, GeneratedRelation.RowAppender rows) {
    long tail = 0;
    long head = 0;
    for (int draw = 0; draw < 2; draw++) {
      long bits = places.bits(2 * edge + draw);
      for (int shift = 0; shift < Long.SIZE; shift += 16) {
        int levels = FOUR_LEVELS[(int) (bits >>> shift) & 0xFFFF];
        tail = tail << 4 | (levels >> 4 & 15);
        head = head << 4 | (levels & 15);
      }
    }
    tail >>>= Integer.SIZE - scale;
    head >>>= Integer.SIZE - scale;
    if (edge < spokes) {
      long centre = spread ? tail : HUB_INDEX;
      tail = inward ? edge : centre;
      head = inward ? centre : edge;
    }
    rows.add(ids.bits(tail), ids.bits(head), GraphRelations.weight(weights, edge));
  }

  private static byte[] fourLevels() {
    byte[] table = new byte[1 << 16];
    double cumulative = 0;
    int filled = 0;
    for (int levels = 0; levels < 256; levels++) {
      double chance = 1;
      for (int bit = 0; bit < 4; bit++) {
        chance *= QUADRANTS[(levels >> (4 + bit) & 1) * 2 + (levels >> bit & 1)];
      }
      cumulative += chance;
      while (filled < Math.round(cumulative * table.length)) {
        table[filled++] = (byte) levels;
      }
    }
    return table;
  }
}
