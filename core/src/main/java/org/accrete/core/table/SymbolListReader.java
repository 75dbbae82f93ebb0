package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.accrete.core.columns.BitPacker;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;

/**
 * Turns places in a run's list of symbols into a dictionary's ids. Symbols join the dictionary only
 * when read, so a selective query pays for few of them, and they join in batches, so that their
 * cache misses overlap.
 */
final class SymbolListReader {
  private static final int BATCH = 256;
  private static final int BATCH_BYTES = 256 << 10;
  private static final int PAGE_BITS = 10;

  private final PackedSeries starts;
  private final PackedSeries text;
  private final SymbolDictionary symbols;

  /** By place, in pages that are made at first use. It is 0 for a symbol that has not been read. */
  private long[][] ids = new long[0][];

  SymbolListReader(PackedSeries starts, PackedSeries text, SymbolDictionary symbols) {
    this.starts = starts;
    this.text = text;
    this.symbols = symbols;
  }

  /** Replaces each of {@code values[from..from + count)} by its id. */
  void translate(long[] values, int from, int count) {
    if (ids.length == 0) {
      ids = new long[(int) (starts.size() >>> PAGE_BITS) + 1][];
    }
    int[] unread = new int[Math.min(BATCH, count)];
    for (int first = from; first < from + count; first += BATCH) {
      int end = Math.min(first + BATCH, from + count);
      int listed = listUnread(values, first, end, unread);
      if (listed > 0) {
        intern(unread, sortDistinct(unread, listed));
      }
      for (int i = first; i < end; i++) {
        values[i] = ids[(int) values[i] >>> PAGE_BITS][inPage((int) values[i])];
      }
    }
  }

  private int listUnread(long[] places, int from, int to, int[] unread) {
    int count = 0;
    for (int i = from; i < to; i++) {
      int place = (int) places[i];
      if (ids[place >>> PAGE_BITS] == null) {
        ids[place >>> PAGE_BITS] = new long[(int) Math.min(starts.size(), 1 << PAGE_BITS)];
      }
      long id = ids[place >>> PAGE_BITS][inPage(place)];
      unread[count] = place;
      count += 1 - (int) ((id | -id) >>> 63);
    }
    return count;
  }

  private static int sortDistinct(int[] places, int count) {
    Arrays.sort(places, 0, count);
    int distinct = 1;
    for (int i = 1; i < count; i++) {
      if (places[i] != places[distinct - 1]) {
        places[distinct++] = places[i];
      }
    }
    return distinct;
  }

  /** Symbols that are neighbours in the text are read together. */
  private void intern(int[] places, int count) {
    int[] pairs = new int[2 * count];
    Arrays.setAll(pairs, i -> places[i / 2] + i % 2);
    long[] bounds = new long[pairs.length];
    starts.gather(pairs, pairs.length, bounds);
    ByteSink texts = new ByteSink();
    for (int first = 0, interned = 0, end; first < count; first = end) {
      end = first + 1;
      while (end < count
          && places[end] == places[end - 1] + 1
          && bounds[2 * end] - bounds[2 * first] < BATCH_BYTES) {
        end++;
      }
      copyTexts(bounds, first, end, texts);
      if (end == count || texts.size() >= BATCH_BYTES) {
        long[] found = new long[end - interned];
        ColumnCodec.read(
            ColumnCodec.reader(texts.take()), Type.SYMBOL, found, found.length, symbols);
        for (long id : found) {
          ids[places[interned] >>> PAGE_BITS][inPage(places[interned])] = id;
          interned++;
        }
      }
    }
  }

  private void copyTexts(long[] bounds, int first, int end, ByteSink texts) {
    long firstWord = bounds[2 * first] / Long.BYTES;
    long[] words = new long[(int) (Math.ceilDiv(bounds[2 * end - 1], Long.BYTES) - firstWord)];
    text.read(firstWord, words.length, words, 0);
    byte[] bytes = new byte[words.length * Long.BYTES];
    BitPacker.pack(words, words.length, 0, Long.SIZE, bytes, 0);
    for (int i = first; i < end; i++) {
      int length = (int) (bounds[2 * i + 1] - bounds[2 * i]);
      texts
          .putInt(length)
          .put(MemorySegment.ofArray(bytes), bounds[2 * i] - firstWord * Long.BYTES, length);
    }
  }

  private static int inPage(int place) {
    return place & ((1 << PAGE_BITS) - 1);
  }
}
