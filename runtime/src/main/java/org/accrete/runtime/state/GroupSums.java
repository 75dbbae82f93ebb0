package org.accrete.runtime.state;

import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Reduction;
import org.accrete.runtime.expression.ExactSum;

/**
 * Adds up values exactly, in the rows of a {@link GroupTotals} that has one for each group and
 * {@linkplain ExactSum#band band}. Values of one band are of like size, so their sum fits 128 bits
 * beside the row's key, and adding one misses the cache only where finding its group does.
 *
 * <p>A row's sums are its <i>terms</i>: the values, and for a standard deviation the two words of
 * their squares. Which terms a group has depends only on which values it has. So a slice reports
 * every term that a slice within it has, even one that has come to 0.
 */
final class GroupSums {
  private final ExactSum layout;
  private final int terms;
  private final boolean reportsCounts;
  private final long[] bands;
  private final long[] magnitudes;
  private final int[] shifts;
  private final long[] lows;
  private final long[] highs;

  GroupSums(Reduction reduction, int vectorRows) {
    layout = new ExactSum(reduction.type(), reduction.function());
    terms = reduction.function() == Reduction.Function.STDDEV ? 3 : 1;
    reportsCounts = reduction.function() != Reduction.Function.SUM;
    bands = new long[vectorRows];
    magnitudes = new long[vectorRows];
    shifts = new int[vectorRows];
    lows = new long[vectorRows];
    highs = new long[vectorRows];
  }

  /** How many words follow a row's count. */
  int words() {
    return 2 * terms;
  }

  /** How many partial aggregates each row gives. */
  int reports() {
    return terms + (reportsCounts ? 1 : 0);
  }

  /** Valid until the next call. */
  long[] bandsOf(long[] values, int count) {
    for (int i = 0; i < count; i++) {
      bands[i] = layout.band(values[i]);
    }
    return bands;
  }

  /** Adds at most a vector of values, each to the row of its group and band. */
  void add(Rows totals, int[] rows, long[] values, int count) {
    int column = totals.width() - words();
    for (int i = 0; i < count; i++) {
      magnitudes[i] = layout.magnitude(values[i]);
      shifts[i] = layout.shiftInBand(values[i]);
      long flip = layout.sign(values[i]) >> 1;
      long low = magnitudes[i] << shifts[i];
      lows[i] = (low ^ flip) - flip;
      highs[i] = (shiftedOut(magnitudes[i], shifts[i]) ^ flip) + (flip & ~(low | -low) >>> 63);
    }
    totals.addWide(column, rows, lows, highs, count);
    for (int term = 1; term < terms; term++) {
      for (int i = 0; i < count; i++) {
        long root = magnitudes[i];
        long word = term == 1 ? root * root : Math.unsignedMultiplyHigh(root, root);
        lows[i] = word << (2 * shifts[i]);
        highs[i] = shiftedOut(word, 2 * shifts[i]);
      }
      totals.addWide(column + 2 * term, rows, lows, highs, count);
    }
  }

  private static long shiftedOut(long word, int shift) {
    return word >>> 1 >>> (Long.SIZE - 1 - shift);
  }

  /** Reads one of the {@link #reports} of some rows, as {@link ExactSum#addPart} takes it. */
  void read(Rows totals, int report, int first, int count, long[] names, long[] high, long[] low) {
    int column = totals.width() - words();
    totals.read(column - 2, first, count, names);
    if (report == terms) {
      totals.read(column - 1, first, count, low);
      for (int i = 0; i < count; i++) {
        names[i] = ExactSum.nameOfCount((int) names[i]);
        high[i] = 0;
        low[i] /= GroupTotals.STAMPED_ONE;
      }
      return;
    }
    totals.read(column + 2 * report, first, count, low);
    totals.read(column + 2 * report + 1, first, count, high);
    for (int i = 0; i < count; i++) {
      names[i] = layout.nameOfTerm((int) names[i], report);
    }
  }
}
