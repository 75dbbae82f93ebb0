package org.accrete.core.table;

import static org.accrete.core.table.BlockDescriptor.FRACTIONAL;
import static org.accrete.core.table.BlockDescriptor.FRACTION_BITS;
import static org.accrete.core.table.BlockDescriptor.MARK_BITS;
import static org.accrete.core.table.BlockDescriptor.RUN_LENGTH;
import static org.accrete.core.table.BlockDescriptor.VALUES_PER_MARK;

import java.util.Optional;
import org.accrete.core.columns.BitPacker;
import org.accrete.core.columns.Hashing;
import org.jspecify.annotations.Nullable;

/** Encodes one block at a time as {@link BlockDescriptor} says, in whichever way is smallest. */
final class BlockEncoder {
  /** So many values decide whether an encoding is worth measuring. */
  private static final int SAMPLES = 32;

  /** A way to encode a block. */
  record Fit(long base, long slope, long flags, int width) {}

  /** The last block's encoding, with room to spare. */
  byte[] bytes = new byte[0];

  int length;

  /** Where its residuals start. */
  int residualStart;

  private long[] residuals = new long[0];

  /** The fit that the residuals are from, if they are still there. */
  private @Nullable Fit residualsOf;

  private long[] marks = new long[0];

  /** The narrower of a level line and one through the first and last values. */
  Fit fit(long[] values, int count, ValueRange range) {
    Fit level = new Fit(range.least, 0, 0, BitPacker.width(range.span()));
    long rise = values[count - 1] - values[0];
    if (count < 3 || rise == 0) {
      return level;
    }
    long flags = rise >>> (Long.SIZE - 1 - FRACTION_BITS) == 0 ? FRACTIONAL : 0;
    int shift = BlockDescriptor.fractionBits(flags);
    long slope = Long.divideUnsigned(rise << shift, count - 1L);
    for (int sample = 1; sample < SAMPLES; sample++) {
      int i = sample * count / SAMPLES;
      long residual = values[i] - values[0] - ((i * slope) >> shift);
      if (Long.compareUnsigned(Math.abs(residual), range.span() >>> 2) > 0) {
        return level;
      }
    }
    ValueRange left = ValueRange.of(subtractLine(values, count, slope, shift), count);
    Fit sloping = new Fit(left.least, slope, flags, BitPacker.width(left.span()));
    residualsOf = sloping;
    return sloping.width < level.width ? sloping : level;
  }

  /** Encodes the values as they were fitted, or in runs if that is much smaller, and says how. */
  Fit encode(long[] values, int count, Fit fit, boolean mayUseRuns) {
    if (bytes.length < (count + 2) * Long.BYTES) {
      bytes = new byte[(count + 2) * Long.BYTES];
    }
    for (int step = 0; mayUseRuns && step <= 1 && fit.width > 2; step++) {
      Optional<Fit> inRuns =
          oftenSteps(values, count, step) ? encodeRuns(values, count, step, fit) : Optional.empty();
      if (inRuns.isPresent()) {
        return inRuns.get();
      }
    }
    if (fit.slope != 0 && !fit.equals(residualsOf)) {
      subtractLine(values, count, fit.slope, BlockDescriptor.fractionBits(fit.flags));
    }
    long[] left = fit.slope == 0 ? values : residuals;
    residualStart = 0;
    length = BitPacker.pack(left, count, fit.base, fit.width, bytes, 0);
    return fit;
  }

  /** The values that were last fitted will not be encoded after all. */
  void forgetFit() {
    residualsOf = null;
  }

  private long[] subtractLine(long[] values, int count, long slope, int shift) {
    if (residuals.length < count) {
      residuals = new long[count];
      marks = new long[Math.ceilDiv(count, VALUES_PER_MARK)];
    }
    residualsOf = null;
    long[] out = residuals;
    long line = 0;
    for (int i = 0; i < count; i++, line += slope) {
      out[i] = values[i] - (line >> shift);
    }
    return out;
  }

  /** The samples are unevenly spaced, so that groups of one size cannot hide their runs. */
  private static boolean oftenSteps(long[] values, int count, int step) {
    int hits = 0;
    for (int sample = 1; sample <= SAMPLES && count > 1; sample++) {
      int i = 1 + Hashing.slot(sample, Short.SIZE) % (count - 1);
      hits += values[i] - values[i - 1] == step ? 1 : 0;
    }
    return hits >= SAMPLES / 4;
  }

  /** A run's values rise by {@code step}. Runs are slower to read, so they must save a quarter. */
  private Optional<Fit> encodeRuns(long[] values, int count, int step, Fit plain) {
    int runs = markRuns(subtractLine(values, count, step, 0), count);
    ValueRange range = ValueRange.of(residuals, runs);
    int width = BitPacker.width(range.span());
    int markCount = Math.ceilDiv(count, VALUES_PER_MARK);
    if (4 * (markCount * MARK_BITS + runs * width) > 3 * count * plain.width) {
      return Optional.empty();
    }
    residualStart = BitPacker.pack(marks, markCount, 0, MARK_BITS, bytes, 0);
    length = BitPacker.pack(residuals, runs, range.least, width, bytes, residualStart);
    return Optional.of(new Fit(range.least, step, RUN_LENGTH, width));
  }

  /** Fills the marks, leaves one value for each run, and says how many there are. */
  private int markRuns(long[] values, int count) {
    int runs = 0;
    long previous = ~values[0];
    for (int first = 0; first < count; first += VALUES_PER_MARK) {
      long mark = (long) runs << VALUES_PER_MARK;
      for (int i = first; i < Math.min(count, first + VALUES_PER_MARK); i++) {
        long change = values[i] ^ previous;
        long begins = (change | -change) >>> 63;
        previous = values[i];
        values[runs] = previous;
        runs += (int) begins;
        mark |= begins << (i - first);
      }
      marks[first / VALUES_PER_MARK] = mark;
    }
    return runs;
  }
}
