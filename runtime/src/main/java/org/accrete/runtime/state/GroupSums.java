package org.accrete.runtime.state;

import java.util.Arrays;
import org.accrete.core.plan.Reduction;
import org.accrete.runtime.expression.ExactSum;
import org.jspecify.annotations.Nullable;

/** An {@link ExactSum} for each of some numbered groups, but for its count. */
final class GroupSums implements AutoCloseable {
  /** These reach at least 32 bits to either side of a group's first value. */
  private static final int SUM_LIMBS = 5;

  private static final int SQUARE_LIMBS = 11;

  private final ExactSum terms;
  private final LimbWindows sums;
  private final @Nullable LimbWindows squares;
  private final TermCache sumTerms;
  private final @Nullable TermCache squareTerms;
  private final long[] magnitudes;
  private final long[] signs;
  private final int[] positions;

  GroupSums(Reduction reduction, ScratchBuffers scratch) {
    terms = new ExactSum(reduction.type(), reduction.function());
    sums = new LimbWindows(SUM_LIMBS, scratch);
    squares =
        reduction.function() == Reduction.Function.STDDEV
            ? new LimbWindows(SQUARE_LIMBS, scratch)
            : null;
    sumTerms = new TermCache(sums, scratch.vectorRows);
    squareTerms = squares == null ? null : new TermCache(squares, 2 * scratch.vectorRows);
    magnitudes = new long[scratch.vectorRows];
    signs = new long[scratch.vectorRows];
    positions = new int[scratch.vectorRows];
  }

  /** Adds at most a vector of values, each to one of the first {@code groupCount} groups. */
  void add(int[] groups, int groupCount, long[] values, int count) {
    for (int i = 0; i < count; i++) {
      magnitudes[i] = terms.magnitude(values[i]);
      signs[i] = terms.sign(values[i]);
      positions[i] = terms.position(values[i]);
    }
    sums.reserve(groupCount);
    sumTerms.add(groups, magnitudes, signs, positions, count);
    if (squares != null && squareTerms != null) {
      squares.reserve(groupCount);
      addSquares(squareTerms, groups, values, count);
    }
  }

  private void addSquares(TermCache into, int[] groups, long[] values, int count) {
    Arrays.fill(signs, 1);
    for (int i = 0; i < count; i++) {
      magnitudes[i] *= magnitudes[i];
      positions[i] = terms.squarePosition(values[i]);
    }
    into.add(groups, magnitudes, signs, positions, count);
    for (int i = 0; i < count; i++) {
      long root = terms.magnitude(values[i]);
      magnitudes[i] = Math.unsignedMultiplyHigh(root, root);
      positions[i] += Long.SIZE;
    }
    into.add(groups, magnitudes, signs, positions, count);
  }

  void beginReading() {
    sumTerms.flush();
    sums.beginReading();
    if (squares != null && squareTerms != null) {
      squareTerms.flush();
      squares.beginReading();
    }
  }

  /** As {@link LimbWindows#read}. No group's limb comes twice. */
  int read(int[] groups, long[] limbs, long[] amounts) {
    int count = sums.read(groups, limbs, amounts);
    return count == 0 && squares != null ? squares.read(groups, limbs, amounts) : count;
  }

  long bytes() {
    return sums.bytes() + (squares == null ? 0 : squares.bytes());
  }

  @Override
  public void close() {
    sums.close();
    if (squares != null) {
      squares.close();
    }
  }
}
