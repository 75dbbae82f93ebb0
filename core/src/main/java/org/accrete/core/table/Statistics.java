package org.accrete.core.table;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.Type;
import org.accrete.core.wire.Tag;

/**
 * What is known about some rows without reading them. Parts combine with {@link #plus}, in any
 * order.
 *
 * @param rows exact; a loaded table counts its repeated rows
 * @param digest the rows' {@link Digest}
 * @param sketches for each column, HyperLogLog registers; none if the rows were only counted
 * @param sample the rows that drew the lowest tickets, so a uniform sample however it was merged
 */
public record Statistics(
    @Tag(1) long rows,
    @Tag(2) long digest,
    @Tag(3) List<byte[]> sketches,
    @Tag(4) List<Sampled> sample) {
  public static final Statistics EMPTY = counted(0);
  static final int SAMPLE_ROWS = 4096;
  static final int SKETCH_BITS = 8;

  /** A sampled row, with each value cut to its {@linkplain Type#portableBits portable bits}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Sampled(@Tag(1) long ticket, @Tag(2) long[] values) {}

  /** Statistics that know only how many rows there are. */
  public static Statistics counted(long rows) {
    return new Statistics(rows, 0, List.of(), List.of());
  }

  public Statistics plus(Statistics other) {
    List<byte[]> merged = sketches.isEmpty() ? other.sketches : sketches;
    if (!sketches.isEmpty() && !other.sketches.isEmpty()) {
      merged =
          IntStream.range(0, sketches.size())
              .mapToObj(column -> union(sketches.get(column), other.sketches.get(column)))
              .toList();
    }
    List<Sampled> both = new ArrayList<>(sample);
    both.addAll(other.sample);
    both.sort(Comparator.comparingLong(Sampled::ticket));
    return new Statistics(
        rows + other.rows,
        digest + other.digest,
        merged,
        List.copyOf(both.subList(0, Math.min(both.size(), SAMPLE_ROWS))));
  }

  /** The same, without the sampled rows that drew higher tickets. */
  public Statistics upTo(long ticket) {
    return new Statistics(
        rows, digest, sketches, sample.stream().filter(row -> row.ticket() <= ticket).toList());
  }

  /** The number of distinct values in a column, to about 7%. */
  public long distinct(int column) {
    if (sketches.isEmpty()) {
      return rows;
    }
    byte[] registers = sketches.get(column);
    double sum = 0;
    int untouched = 0;
    for (byte register : registers) {
      sum += Math.scalb(1.0, -register);
      untouched += register == 0 ? 1 : 0;
    }
    double size = registers.length;
    double estimate = 0.718 * size * size / sum;
    if (estimate < 2.5 * size && untouched > 0) {
      estimate = size * StrictMath.log(size / untouched);
    }
    return Math.min(rows, Math.max(1, Math.round(estimate)));
  }

  private static byte[] union(byte[] left, byte[] right) {
    byte[] union = left.clone();
    for (int i = 0; i < union.length; i++) {
      union[i] = (byte) Math.max(left[i], right[i]);
    }
    return union;
  }
}
