package org.accrete.core.table;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.RowBlock;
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
 * @param bounds for each column; none if they are not known. They are exact, and answers depend on
 *     that: the planner proves with them that a rule cannot fail
 * @param groups the distinct keys of each run, added up; 0 if they are not known
 */
public record Statistics(
    @Tag(1) long rows,
    @Tag(2) long digest,
    @Tag(3) List<byte[]> sketches,
    @Tag(4) List<Sampled> sample,
    @Tag(5) List<ColumnBounds> bounds,
    @Tag(6) long groups) {
  public static final Statistics EMPTY = counted(0);
  public static final int SAMPLE_ROWS = 4096;

  /** Samples enter the coordinators' log, so a wide table's has fewer rows. */
  public static final int SAMPLE_BYTES = 768 << 10;

  /**
   * What the samples of all the tables of one stage may take. They travel and are logged together.
   */
  public static final int STAGE_SAMPLE_BYTES = 6 << 20;

  /** On the heap, apart from its values. */
  private static final int BYTES_PER_SAMPLED_ROW = 48;

  static final int SKETCH_BITS = 8;

  /** A sampled row, with each value cut to its {@linkplain Type#portableBits portable bits}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Sampled(@Tag(1) long ticket, @Tag(2) long[] values) {}

  /** The least and greatest of a column's values, each made {@linkplain Type#sortable sortable}. */
  public record ColumnBounds(@Tag(1) long least, @Tag(2) long greatest) {
    public static final ColumnBounds OF_NO_ROWS = new ColumnBounds(Long.MAX_VALUE, Long.MIN_VALUE);

    public static final ColumnBounds UNKNOWN = new ColumnBounds(Long.MIN_VALUE, Long.MAX_VALUE);

    /** Those of a symbol column admit every value. */
    public static ColumnBounds of(RowBlock block, int column) {
      Type type = block.types().get(column);
      return type == Type.SYMBOL ? UNKNOWN : of(type, block.columns()[column], block.rows());
    }

    static ColumnBounds of(Type type, long[] values, int rows) {
      long least = Long.MAX_VALUE;
      long greatest = Long.MIN_VALUE;
      for (int row = 0; row < rows; row++) {
        long value = type == Type.NUMBER ? values[row] : type.sortable(values[row]);
        least = Math.min(least, value);
        greatest = Math.max(greatest, value);
      }
      return new ColumnBounds(least, greatest);
    }

    public boolean admit(long sortable) {
      return least <= sortable && sortable <= greatest;
    }

    public boolean overlap(ColumnBounds other) {
      return Math.max(least, other.least) <= Math.min(greatest, other.greatest);
    }

    public ColumnBounds union(ColumnBounds other) {
      return new ColumnBounds(Math.min(least, other.least), Math.max(greatest, other.greatest));
    }
  }

  public Statistics(
      long rows,
      long digest,
      List<byte[]> sketches,
      List<Sampled> sample,
      List<ColumnBounds> bounds) {
    this(rows, digest, sketches, sample, bounds, 0);
  }

  /** Statistics with no bounds. */
  public Statistics(long rows, long digest, List<byte[]> sketches, List<Sampled> sample) {
    this(rows, digest, sketches, sample, List.of());
  }

  /** Statistics that know only how many rows there are. */
  public static Statistics counted(long rows) {
    return new Statistics(rows, 0, List.of(), List.of());
  }

  /** Roughly what they take on the heap. */
  public long heapBytes() {
    return (long) sketches.size() * (BYTES_PER_SAMPLED_ROW + (1 << SKETCH_BITS))
        + (long) bounds.size() * BYTES_PER_SAMPLED_ROW
        + (sample.isEmpty() ? 0 : sample.size() * bytesPerSampledRow());
  }

  private long bytesPerSampledRow() {
    return BYTES_PER_SAMPLED_ROW + (long) Long.BYTES * sample.getFirst().values().length;
  }

  public Statistics withSample(List<Sampled> other) {
    return new Statistics(rows, digest, sketches, other, bounds, groups);
  }

  /** With only as many sampled rows as take so many bytes, but at least one. */
  public Statistics withSampleOf(long bytes) {
    long most = sample.isEmpty() ? 0 : Math.max(1, bytes / bytesPerSampledRow());
    if (sample.size() <= most) {
      return this;
    }
    List<Sampled> lowest =
        sample.stream().sorted(Comparator.comparingLong(Sampled::ticket)).limit(most).toList();
    return new Statistics(rows, digest, sketches, lowest, bounds, groups);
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
            List.copyOf(both.subList(0, Math.min(both.size(), SAMPLE_ROWS))),
            boundsWith(other),
            groups + other.groups)
        .withSampleOf(SAMPLE_BYTES);
  }

  private List<ColumnBounds> boundsWith(Statistics other) {
    if (rows == 0 || other.rows == 0) {
      return rows == 0 ? other.bounds : bounds;
    }
    return IntStream.range(0, Math.min(bounds.size(), other.bounds.size()))
        .mapToObj(column -> bounds.get(column).union(other.bounds.get(column)))
        .toList();
  }

  /** The same, without the sampled rows that drew higher tickets. */
  public Statistics upTo(long ticket) {
    return new Statistics(
        rows,
        digest,
        sketches,
        sample.stream().filter(row -> row.ticket() <= ticket).toList(),
        bounds,
        groups);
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
