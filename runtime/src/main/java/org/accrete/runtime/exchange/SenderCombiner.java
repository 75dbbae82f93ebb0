package org.accrete.runtime.exchange;

import java.util.Arrays;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.plan.Store;
import org.accrete.core.table.KeyColumns;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.state.ValueRanking;
import org.jspecify.annotations.Nullable;

/**
 * Merges at the sender: drops a row if this worker has sent the same or a better one in this epoch.
 * It is direct-mapped, so busy keys stay in it, and it is bypassed while it rarely helps.
 *
 * <p>For values that improve it starts again, larger, each time that it has let as many rows pass
 * as it has slots. There a miss in memory costs less than sending and merging a row.
 */
final class SenderCombiner implements AutoCloseable {
  private static final int WORDS_PER_ROW_AWAITED = 128;
  private static final int GROWTH_BITS = 2;

  /** Keys that differ only in so many low bits lie side by side, and so share cache lines. */
  private static final int NEIGHBOUR_BITS = 6;

  private static final int MEMORY_DIVISOR = 32;
  private static final int TRIAL_ROWS = 1 << 17;
  private static final int WORTHWHILE_ONE_IN = 8;
  private static final int WORTHWHILE_ONE_IN_IF_RELAYED = 128;

  /** While bypassed it still filters a few vectors, since rows may begin to pour into a hub. */
  private static final int VECTORS_PER_SAMPLE = 16;

  /** Rows that never repeat, as in a forest, are tried so much more seldom. */
  private static final int LONGER_BYPASS = 8;

  private final SymbolDictionary symbols;
  private final Store.Merge merge;
  private final KeyColumns key;
  private final int keyWidth;
  private final int width;
  private final @Nullable ValueRanking ranking;
  private final NativeArray slots;
  private final int mostSlotBits;
  private final long[] hashes;
  private final int[] places;
  private final int[] words;
  private final long[] held;
  private final long[] differences;
  private final int[] chosen;
  private final long[][] survivors;

  /** A slot of zeros means nothing, except in the one slot where a key of zeros belongs. */
  private int placeOfZeros;

  private boolean placeOfZerosUsed;
  private int slotBits;
  private long passed;
  private long rowsToBypass;
  private int worthwhileOneIn = WORTHWHILE_ONE_IN;
  private boolean bypassed;
  private long vectorsBypassed;
  private int bypassFactor = 1;
  private int tried;
  private int dropped;

  SenderCombiner(Channel channel, SymbolDictionary symbols, RuntimeLimits limits, Memory memory) {
    this.symbols = symbols;
    merge = channel.merge();
    int vectorRows = limits.vectorRows();
    width = channel.types().size();
    ranking = channel.ranking().orElse(null);
    keyWidth = channel.improves() ? width - 1 : width;
    key = KeyColumns.leading(channel.types(), keyWidth);
    slots = new NativeArray(memory);
    long mostBytes =
        Math.min(limits.combinerBytes(), memory.pager().capacityBytes() / MEMORY_DIVISOR);
    mostSlotBits = ranking == null ? 0 : bitsFor((int) mostBytes / Long.BYTES);
    hashes = new long[vectorRows];
    places = new int[vectorRows];
    words = new int[vectorRows];
    held = new long[vectorRows];
    differences = new long[vectorRows];
    chosen = new int[vectorRows];
    survivors = new long[width][vectorRows];
    rowsToBypass = limits.combineAfterRows();
    empty(bitsFor(limits.combineAfterRows() * WORDS_PER_ROW_AWAITED));
  }

  private int bitsFor(int words) {
    return KeyColumns.bitsFor(words / (2 * Math.max(1, width)) + 1);
  }

  private void empty(int bits) {
    slots.close();
    slotBits = bits;
    passed = 0;
    placeOfZerosUsed = false;
    findPlaces(new long[keyWidth][1], 1);
    placeOfZeros = places[0];
  }

  /** For rows that cost far more to send than to filter. */
  void seldomBypass() {
    worthwhileOneIn = WORTHWHILE_ONE_IN_IF_RELAYED;
  }

  /** Whether the next {@code count} rows should be filtered. */
  boolean wants(int count) {
    rowsToBypass -= count;
    return rowsToBypass < 0
        || (bypassed && ++vectorsBypassed % ((long) bypassFactor * VECTORS_PER_SAMPLE) == 0);
  }

  /** Puts the rows that are worth sending in {@link #survivors}, as sent, and says how many. */
  int filter(long[][] columns, int count) {
    if (passed > 1L << slotBits && slotBits < mostSlotBits && !bypassed) {
      empty(Math.min(slotBits + GROWTH_BITS, mostSlotBits));
    }
    slots.reserve(width << slotBits);
    findPlaces(columns, count);
    compare(columns, count);
    int kept = SelectionVectors.nonZero(differences, count, chosen);
    for (int column = 0; column < width; column++) {
      remember(columns[column], column, kept);
    }
    passed += kept;
    recordHitRate(count, count - kept);
    return kept;
  }

  long[][] survivors() {
    return survivors;
  }

  private void compare(long[][] columns, int count) {
    Arrays.fill(differences, 0, count, 0);
    for (int column = 0; column < keyWidth; column++) {
      SelectionVectors.addDifferences(recall(column, count), columns[column], count, differences);
    }
    ValueRanking order = ranking;
    if (order != null) {
      long[] values = columns[keyWidth];
      long[] sent = recall(keyWidth, count);
      for (int i = 0; i < count; i++) {
        differences[i] |= SelectionVectors.isLess(order.rank(values[i]), order.rank(sent[i]));
      }
    }
    if (!placeOfZerosUsed) {
      for (int i = 0; i < count; i++) {
        if (places[i] == placeOfZeros) {
          differences[i] = 1;
          placeOfZerosUsed = true;
        }
      }
    }
    if (order == null && keyWidth < width) {
      compareSymbols(columns[keyWidth], recall(keyWidth, count), count);
    }
  }

  /** Only a slot that holds the same key is known to hold a symbol. */
  private void compareSymbols(long[] values, long[] sent, int count) {
    for (int i = 0; i < count; i++) {
      if (differences[i] == 0) {
        int order = symbols.compare(values[i], sent[i]);
        differences[i] = (merge == Store.Merge.MIN ? order < 0 : order > 0) ? 1 : 0;
      }
    }
  }

  private long[] recall(int column, int count) {
    for (int i = 0; i < count; i++) {
      words[i] = places[i] + column;
    }
    slots.gather(words, count, held);
    return held;
  }

  private void remember(long[] values, int column, int kept) {
    long[] into = survivors[column];
    for (int i = 0; i < kept; i++) {
      into[i] = values[chosen[i]];
      words[i] = places[chosen[i]] + column;
    }
    slots.scatter(words, kept, into);
  }

  /**
   * Fibonacci hashing gives consecutive numbers, such as those of components, slots of their own.
   */
  private void findPlaces(long[][] columns, int count) {
    if (keyWidth == 1 && slotBits > 0) {
      for (int i = 0; i < count; i++) {
        long value = columns[0][i];
        int slot =
            Hashing.slot(value >> NEIGHBOUR_BITS, slotBits)
                + ((int) value & ((1 << NEIGHBOUR_BITS) - 1));
        places[i] = (slot & ((1 << slotBits) - 1)) * width;
      }
      return;
    }
    key.hashAll(columns, count, hashes);
    for (int i = 0; i < count; i++) {
      places[i] = KeyColumns.bucket(hashes[i], slotBits) * width;
    }
  }

  private void recordHitRate(int rows, int hits) {
    if (rowsToBypass >= 0) {
      rowsToBypass = hits > hashes.length / 4 ? 0 : rowsToBypass;
      return;
    }
    tried += rows;
    dropped += hits;
    if (tried >= TRIAL_ROWS) {
      bypassed = dropped < tried / worthwhileOneIn;
      bypassFactor = dropped == 0 ? LONGER_BYPASS : 1;
      rowsToBypass = bypassed ? 8L * bypassFactor * TRIAL_ROWS : 0;
      tried = 0;
      dropped = 0;
    }
  }

  @Override
  public void close() {
    slots.close();
  }
}
