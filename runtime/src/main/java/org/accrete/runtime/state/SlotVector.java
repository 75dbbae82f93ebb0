package org.accrete.runtime.state;

/**
 * Where a vector of facts lie in some {@link SlotArrays}, so that short loops can handle them all.
 * A <em>stray</em> is a fact that lies elsewhere. It is given the arrays' spare slot, and must be
 * handled by itself afterwards.
 */
final class SlotVector {
  final int[] slots;

  /** The strays' places in the vector. */
  final int[] strays;

  int strayCount;

  /** Working space for the slots' contents. */
  final long[] words;

  SlotVector(int vectorRows) {
    slots = new int[vectorRows];
    strays = new int[vectorRows];
    words = new long[vectorRows];
  }

  void makeAllStrays(int count) {
    for (int i = 0; i < count; i++) {
      strays[i] = i;
    }
    strayCount = count;
  }

  void listStrays(int count, int spareSlot) {
    int listed = 0;
    for (int i = 0; i < count; i++) {
      if (slots[i] == spareSlot) {
        strays[listed++] = i;
      }
    }
    strayCount = listed;
  }
}
