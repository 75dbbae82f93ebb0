package org.accrete.runtime.components;

import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;
import org.accrete.runtime.state.ValueRanking;

/**
 * A good seed that one node has met in each component, so that it need not send the worse ones.
 *
 * <p>Invariant: each entry is some seed of its component, or worse than all. The best seed is
 * therefore never dropped, however often it is read again. So the workers share the entries without
 * a lock, and no rewind clears them: an update that is lost only lets more rows pass.
 */
public final class BestSeeds implements AutoCloseable {
  /** Ranks, turned so that 0 is the worst. The first is a spare, for cells that have no contact. */
  private final NativeArray entries;

  BestSeeds(Memory memory, int components) {
    entries = new NativeArray(memory);
    entries.reserve(components + 1);
  }

  /**
   * Lists the rows than which no better one has been met, and says how many they are. Overwrites
   * {@code places} and {@code held}.
   */
  public int choose(
      long[] components,
      long[] seeds,
      int count,
      ValueRanking ranking,
      int[] chosen,
      int[] places,
      long[] held) {
    for (int i = 0; i < count; i++) {
      places[i] = (int) ((components[i] + 1) & ~(components[i] >> 63));
    }
    entries.gather(places, count, held);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      chosen[kept] = i;
      kept += 1 - (int) SelectionVectors.isLess(held[i] ^ Long.MAX_VALUE, ranking.rank(seeds[i]));
    }
    // Threads cannot share spilled memory that is written, so its entries stay the worst.
    for (int i = 0; i < kept && !entries.isSpilled(); i++) {
      int place = places[chosen[i]];
      long rank = ranking.rank(seeds[chosen[i]]);
      if (place > 0 && rank < (entries.get(place) ^ Long.MAX_VALUE)) {
        entries.set(place, rank ^ Long.MAX_VALUE);
      }
    }
    return kept;
  }

  @Override
  public void close() {
    entries.close();
  }
}
