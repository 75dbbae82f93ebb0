package org.accrete.formats.hdf5;

import io.jhdf.exceptions.HdfException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Consecutive rows of a dataset, and consecutive components of each. One dimension has one
 * component.
 */
record Hyperslab(long firstRow, long rows, long firstComponent, long components) {
  private static final int NONE = 0;
  private static final int HYPERSLAB = 2;
  private static final int ALL = 3;
  private static final int IS_REGULAR = 1;

  static Hyperslab whole(long[] shape) {
    require(shape.length == 1 || shape.length == 2);
    return new Hyperslab(0, shape[0], 0, shape.length == 1 ? 1 : shape[1]);
  }

  /** Reads a selection, which is empty if it is the whole dataset. It must be one rectangle. */
  static Optional<Hyperslab> read(ByteBuffer bytes) {
    int kind = bytes.getInt();
    int version = bytes.getInt();
    require(kind == ALL || kind == NONE || (kind == HYPERSLAB && version >= 1 && version <= 3));
    boolean isRegular = version > 1 && (bytes.get() & IS_REGULAR) != 0;
    int size = version == 3 ? bytes.get() : 4 * version;
    bytes.position(bytes.position() + 4 * (3 - version));
    if (kind != HYPERSLAB) {
      return kind == ALL ? Optional.empty() : Optional.of(new Hyperslab(0, 0, 0, 0));
    }
    int rank = bytes.getInt();
    require(rank == 1 || rank == 2);
    LongSupplier numbers =
        () -> {
          long number = 0;
          for (int place = 0; place < size; place++) {
            number |= Byte.toUnsignedLong(bytes.get()) << (Byte.SIZE * place);
          }
          require(number >= 0);
          return number;
        };
    return Optional.of(isRegular ? regular(numbers, rank) : blocks(numbers, rank));
  }

  long endRow() {
    return Math.addExact(firstRow, rows);
  }

  boolean hasComponent(long component) {
    return firstComponent <= component && component - firstComponent < components;
  }

  boolean contains(Hyperslab other) {
    return other.endRow() <= rows && other.components <= components - other.firstComponent;
  }

  private static Hyperslab regular(LongSupplier numbers, int rank) {
    long[] firsts = {0, 0};
    long[] lengths = {1, 1};
    for (int axis = 0; axis < rank; axis++) {
      firsts[axis] = numbers.getAsLong();
      long stride = numbers.getAsLong();
      long count = numbers.getAsLong();
      long block = numbers.getAsLong();
      require(count == 1 || stride == block);
      lengths[axis] = Math.multiplyExact(count, block);
    }
    return new Hyperslab(firsts[0], lengths[0], firsts[1], lengths[1]);
  }

  /** Blocks never overlap, so they are a rectangle if they fill the one round them. */
  private static Hyperslab blocks(LongSupplier numbers, int rank) {
    long[] least = {Long.MAX_VALUE, Long.MAX_VALUE};
    long[] greatest = {0, 0};
    long elements = 0;
    for (long block = numbers.getAsLong(); block > 0; block--) {
      long[] first = {numbers.getAsLong(), rank == 2 ? numbers.getAsLong() : 0};
      long[] last = {numbers.getAsLong(), rank == 2 ? numbers.getAsLong() : 0};
      elements += Math.multiplyExact(last[0] - first[0] + 1, last[1] - first[1] + 1);
      Arrays.setAll(least, axis -> Math.min(least[axis], first[axis]));
      Arrays.setAll(greatest, axis -> Math.max(greatest[axis], last[axis]));
    }
    Hyperslab round =
        new Hyperslab(least[0], greatest[0] - least[0] + 1, least[1], greatest[1] - least[1] + 1);
    require(
        round.rows > 0
            && round.components > 0
            && elements == Math.multiplyExact(round.rows, round.components));
    return round;
  }

  private static void require(boolean condition) {
    if (!condition) {
      throw new HdfException(
          "it selects scattered elements of another dataset, or has no fixed size or over two"
              + " dimensions");
    }
  }
}
