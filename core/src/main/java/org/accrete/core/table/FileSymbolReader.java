package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;

/**
 * Turns places in a table file's list of symbols into a dictionary's ids. Symbols join the
 * dictionary only when read, so a selective query pays for few of them, and they join in batches,
 * so that their cache misses overlap.
 */
final class FileSymbolReader {
  private static final int BATCH = 256;

  /** A batch is copied, repeats and all, so longer symbols are read one by one. */
  private static final int BATCH_BYTES = 256 << 10;

  private final MemorySegment file;
  private final BlockVerifier verifier;
  private final VerifiedField starts;
  private final int size;
  private final SymbolDictionary symbols;

  /** By place, or 0 for a symbol that has not been read. */
  private long[] ids = new long[0];

  FileSymbolReader(
      MemorySegment file, BlockVerifier verifier, PackedField starts, SymbolDictionary symbols) {
    this.file = file;
    this.verifier = verifier;
    this.starts = new VerifiedField(starts, file, verifier);
    this.symbols = symbols;
    size = starts.count();
  }

  long id(int place) {
    prepare();
    if (ids[place] == 0) {
      long start = starts.get(place);
      byte[] text =
          file.asSlice(start, starts.get(place + 1) - start).toArray(ValueLayout.JAVA_BYTE);
      verifier.verify(start, text.length);
      ids[place] = symbols.intern(text);
    }
    return ids[place];
  }

  /** Replaces each of {@code values[from..from + count)} by its id. */
  void translate(long[] values, int from, int count) {
    prepare();
    int[] unread = new int[Math.min(BATCH, count)];
    for (int first = from; first < from + count; first += BATCH) {
      int end = Math.min(first + BATCH, from + count);
      intern(unread, listUnread(values, first, end, unread));
      for (int i = first; i < end; i++) {
        values[i] = ids[(int) values[i]];
      }
    }
  }

  private int listUnread(long[] places, int from, int to, int[] unread) {
    int count = 0;
    for (int i = from; i < to; i++) {
      long id = ids[(int) places[i]];
      unread[count] = (int) places[i];
      count += 1 - (int) ((id | -id) >>> 63);
    }
    return count;
  }

  private void intern(int[] places, int count) {
    if (count == 0) {
      return;
    }
    long[] found = new long[count];
    for (int i = 0; i < count; i++) {
      found[i] = starts.get(places[i]);
    }
    if (bytesOf(places, found, count) > BATCH_BYTES) {
      Arrays.stream(places, 0, count).forEach(this::id);
      return;
    }
    ByteSink texts = new ByteSink();
    for (int i = 0; i < count; i++) {
      int length = (int) (starts.get(places[i] + 1) - found[i]);
      texts.putInt(length).put(file, found[i], length);
      verifier.verify(found[i], length);
    }
    ColumnCodec.read(ColumnCodec.reader(texts.take()), Type.SYMBOL, found, count, symbols);
    for (int i = 0; i < count; i++) {
      ids[places[i]] = found[i];
    }
  }

  private void prepare() {
    if (ids.length == 0) {
      ids = new long[size];
    }
  }

  private long bytesOf(int[] places, long[] offsets, int count) {
    long bytes = 0;
    for (int i = 0; i < count; i++) {
      bytes += starts.get(places[i] + 1) - offsets[i];
    }
    return bytes;
  }
}
