package org.accrete.runtime.state;

import org.accrete.core.table.KeyColumns;
import org.accrete.runtime.expression.ExactSum;

/**
 * Adds up the terms that have the same group, first limb and sign, before they go to their {@link
 * LimbWindows}. It is direct-mapped, and small enough for the processor's cache. Signs are kept
 * apart so that no limb comes to 0 here.
 */
final class TermCache {
  private static final int WORDS = 1 + ExactSum.TERM_DIGITS;
  private static final int GROUP_SHIFT = 16;

  /** Neighbouring groups lie so many slots apart. It is odd, so that all slots are used. */
  private static final int SLOTS_PER_GROUP = 7;

  private final LimbWindows windows;

  /** Each slot has its group, limb and sign in one word, and then the three amounts. */
  private final long[] slots;

  TermCache(LimbWindows windows, int leastSlots) {
    this.windows = windows;
    slots = new long[WORDS << KeyColumns.bitsFor(leastSlots)];
  }

  void add(int[] groups, long[] magnitudes, long[] signs, int[] positions, int count) {
    int mask = slots.length - 1;
    for (int i = 0; i < count; i++) {
      int position = positions[i];
      int kind = (position / ExactSum.DIGIT_BITS) << 1 | (int) (signs[i] >>> 63);
      long tag = (long) groups[i] << GROUP_SHIFT | kind;
      int at = ((groups[i] * SLOTS_PER_GROUP + kind) * WORDS) & mask;
      if (slots[at] != tag) {
        evict(at);
        slots[at] = tag;
      }
      long magnitude = magnitudes[i];
      slots[at + 1] = Math.addExact(slots[at + 1], ExactSum.lowDigit(magnitude, position));
      slots[at + 2] = Math.addExact(slots[at + 2], ExactSum.middleDigit(magnitude, position));
      slots[at + 3] = Math.addExact(slots[at + 3], ExactSum.highDigit(magnitude, position));
    }
  }

  void flush() {
    for (int at = 0; at < slots.length; at += WORDS) {
      evict(at);
    }
  }

  private void evict(int at) {
    if ((slots[at + 1] | slots[at + 2] | slots[at + 3]) != 0) {
      long tag = slots[at];
      long sign = 1 - 2 * (tag & 1);
      int limb = ((int) tag & ((1 << GROUP_SHIFT) - 1)) >>> 1;
      windows.add(
          (int) (tag >>> GROUP_SHIFT),
          limb,
          sign * slots[at + 1],
          sign * slots[at + 2],
          sign * slots[at + 3]);
      slots[at + 1] = 0;
      slots[at + 2] = 0;
      slots[at + 3] = 0;
    }
  }
}
