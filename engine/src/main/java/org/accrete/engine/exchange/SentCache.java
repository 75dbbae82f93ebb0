package org.accrete.engine.exchange;

import org.accrete.base.columns.Hashing;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.Memory;
import org.accrete.base.memory.Words;
import org.accrete.base.table.Key;
import org.accrete.engine.store.Ranking;
import org.accrete.language.plan.Store;
import org.jspecify.annotations.Nullable;

/**
 * Merges at the sender: drops a row if this worker has sent the same or a better one in this epoch.
 * It is direct-mapped, so busy keys stay in it, and it stands aside while it rarely helps.
 */
final class SentCache implements AutoCloseable {
  private static final int WORDS_PER_ROW_AWAITED = 64;
  private static final int TRIAL_ROWS = 1 << 17;
  private static final int WORTHWHILE_ONE_IN = 8;

  private final Key key;
  private final int keyWidth;
  private final int width;
  private final @Nullable Ranking ranking;
  private final Words slots;
  private final int slotBits;
  private final long[] places;
  private final long[] differences;

  /** A slot of zeros means nothing, except in the one slot where a key of zeros belongs. */
  private final long placeOfZeros;

  private boolean placeOfZerosUsed;
  private long restingRows;
  private int tried;
  private int dropped;

  SentCache(Channel channel, int vectorRows, int afterRows, Memory memory) {
    width = channel.types().size();
    boolean ranked =
        (channel.merge() == Store.Merge.MIN || channel.merge() == Store.Merge.MAX)
            && channel.types().getLast() != Type.SYMBOL;
    ranking = ranked ? Ranking.of(channel.types().getLast(), channel.merge()) : null;
    keyWidth = ranked ? width - 1 : width;
    key = Key.leading(channel.types(), keyWidth);
    slots = new Words(memory);
    slotBits = Key.bitsFor(afterRows * WORDS_PER_ROW_AWAITED / (2 * Math.max(1, width)) + 1);
    places = new long[vectorRows];
    differences = new long[vectorRows];
    restingRows = afterRows;
    long hashOfZeros = Hashing.SEED;
    for (int column = 0; column < keyWidth; column++) {
      hashOfZeros = Hashing.extend(hashOfZeros, 0);
    }
    placeOfZeros = place(hashOfZeros);
  }

  /** Names the rows that are worth sending, takes them for sent, and says how many they are. */
  int sift(long[][] columns, int count, int[] chosen) {
    if (restingRows > 0) {
      restingRows -= count;
      return chooseAll(count, chosen);
    }
    slots.reserve((long) width << slotBits);
    key.hashAll(columns, count, places);
    for (int i = 0; i < count; i++) {
      places[i] = place(places[i]);
      differences[i] = 0;
    }
    compare(columns, count);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      chosen[kept] = i;
      kept += differences[i] != 0 ? 1 : 0;
    }
    for (int column = 0; column < width; column++) {
      long[] values = columns[column];
      for (int i = 0; i < kept; i++) {
        slots.set(places[chosen[i]] + column, values[chosen[i]]);
      }
    }
    judge(count, count - kept);
    return kept;
  }

  static int chooseAll(int count, int[] chosen) {
    for (int i = 0; i < count; i++) {
      chosen[i] = i;
    }
    return count;
  }

  private void compare(long[][] columns, int count) {
    for (int column = 0; column < keyWidth; column++) {
      long[] values = columns[column];
      for (int i = 0; i < count; i++) {
        differences[i] |= slots.get(places[i] + column) ^ values[i];
      }
    }
    Ranking order = ranking;
    if (order != null) {
      long[] values = columns[keyWidth];
      for (int i = 0; i < count; i++) {
        long sent = order.rank(slots.get(places[i] + keyWidth));
        differences[i] |= order.rank(values[i]) < sent ? 1 : 0;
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
  }

  private long place(long hash) {
    return (long) Key.bucket(hash, slotBits) * width;
  }

  private void judge(int rows, int hits) {
    tried += rows;
    dropped += hits;
    if (tried >= TRIAL_ROWS) {
      restingRows = dropped < tried / WORTHWHILE_ONE_IN ? 8L * TRIAL_ROWS : 0;
      tried = 0;
      dropped = 0;
    }
  }

  @Override
  public void close() {
    slots.close();
  }
}
