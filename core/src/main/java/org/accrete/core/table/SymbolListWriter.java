package org.accrete.core.table;

import java.util.Arrays;
import org.accrete.core.columns.SecretHash;
import org.accrete.core.columns.SymbolDictionary;

/**
 * Writes a run's list of symbols, in order of their first appearance. It remembers only so many, so
 * a symbol may be listed more than once.
 */
final class SymbolListWriter {
  private final SymbolDictionary symbols;
  private final SeriesWriter starts;
  private final SeriesWriter text;
  private final int mostRemembered;

  /** The symbols from place {@link #forgotten} on. */
  private long[] ids = new long[2];

  /** Open addressing, at most half full. A slot holds an index into the ids, plus one. */
  private int[] slots = new int[2 * ids.length];

  private int remembered;
  private int forgotten;
  private long textBytes;
  private long lastWord;

  /** It remembers up to a power of two of symbols. */
  SymbolListWriter(
      SymbolDictionary symbols, SeriesWriter starts, SeriesWriter text, int mostRemembered) {
    this.symbols = symbols;
    this.starts = starts;
    this.text = text;
    this.mostRemembered = mostRemembered;
  }

  int size() {
    return Math.addExact(forgotten, remembered);
  }

  /** Gives each symbol's place, and lists those that are new. */
  void translate(long[] values, int count, long[] places) {
    for (int i = 0; i < count; i++) {
      if (remembered == ids.length) {
        makeRoom();
      }
      int slot = slotOf(values[i]);
      if (slots[slot] == 0) {
        ids[remembered] = values[i];
        slots[slot] = ++remembered;
        append(symbols.bytes(values[i]));
      }
      places[i] = forgotten + slots[slot] - 1L;
    }
  }

  void finish() {
    if (size() > 0) {
      starts.add(textBytes);
      text.add(lastWord);
    }
  }

  private void append(byte[] bytes) {
    starts.add(textBytes);
    for (byte each : bytes) {
      lastWord |= (each & 0xFFL) << (textBytes++ % Long.BYTES * Byte.SIZE);
      if (textBytes % Long.BYTES == 0) {
        text.add(lastWord);
        lastWord = 0;
      }
    }
  }

  private int slotOf(long id) {
    int slot = SecretHash.of(id) & (slots.length - 1);
    while (slots[slot] != 0 && ids[slots[slot] - 1] != id) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void makeRoom() {
    if (remembered >= mostRemembered) {
      forgotten = size();
      remembered = 0;
      Arrays.fill(slots, 0);
      return;
    }
    ids = Arrays.copyOf(ids, 2 * remembered);
    slots = new int[2 * ids.length];
    for (int i = 0; i < remembered; i++) {
      slots[slotOf(ids[i])] = i + 1;
    }
  }
}
