package org.accrete.core.table;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.Type;

/**
 * What a run holds, and where. A run is written as a stream, so this comes at the end of its body:
 *
 * <pre>
 * blocks, in any order | each series' descriptors | types | key | the eight words below
 * </pre>
 *
 * <p>Rows with one key form a group. A key column's {@link PackedSeries} has one value for each
 * group, and any other column's has one for each row. After the columns come the {@link Extra}
 * series.
 *
 * @param ordered whether the rows are in the {@link RowOrder}. If not, the key is empty
 */
record RunHeader(
    RunSchema schema,
    boolean ordered,
    int blockBits,
    int rows,
    int groups,
    int symbols,
    long textWords) {
  private static final int FIXED_WORDS = 8;

  /** The series that are not columns. The first three are empty if the key is. */
  enum Extra {
    /** Each group's first row, and the end of the last. */
    STARTS,
    /** Each bucket's first group, and the end of the last: see {@link KeyDirectory}. */
    BUCKETS,
    /** For each block of groups, which hashes it has and how they fall into buckets. */
    FENCES,
    /** Where each symbol starts in the text, in bytes, and where the last ends. */
    SYMBOL_STARTS,
    /** The symbols' bytes, eight to a word. A column holds a symbol as its place among them. */
    TEXT
  }

  static RunHeader read(LineReader body) {
    long start = body.bytes() - FIXED_WORDS * Long.BYTES;
    long[] fixed = body.words(start, FIXED_WORDS);
    int width = Math.toIntExact(fixed[0]);
    int listed = Math.toIntExact(width + fixed[1]);
    long[] lists = body.words(start - (long) listed * Long.BYTES, listed);
    RunSchema schema =
        new RunSchema(
            Arrays.stream(lists, 0, width).mapToObj(type -> Type.values()[(int) type]).toList(),
            Arrays.stream(lists, width, listed).mapToObj(Math::toIntExact).toList());
    return new RunHeader(
        schema,
        fixed[2] != 0,
        (int) fixed[3],
        (int) fixed[4],
        (int) fixed[5],
        (int) fixed[6],
        fixed[7]);
  }

  void write(ByteSink out) {
    schema.types().forEach(type -> out.putLong(type.ordinal()));
    schema.key().forEach(out::putLong);
    out.putLong(schema.width()).putLong(schema.key().size()).putLong(ordered ? 1 : 0);
    out.putLong(blockBits).putLong(rows).putLong(groups).putLong(symbols).putLong(textWords);
  }

  /** The columns' series, and then the others. */
  PackedSeries[] series(LineReader body) {
    long[] sizes =
        LongStream.concat(
                IntStream.range(0, schema.width())
                    .mapToLong(column -> schema.key().contains(column) ? groups : rows),
                Arrays.stream(Extra.values()).mapToLong(this::size))
            .toArray();
    PackedSeries[] series = new PackedSeries[sizes.length];
    long offset =
        body.bytes() - (long) (FIXED_WORDS + schema.width() + schema.key().size()) * Long.BYTES;
    for (int i = sizes.length - 1; i >= 0; i--) {
      offset -= (long) PackedSeries.descriptorWords(sizes[i], blockBits) * Long.BYTES;
      series[i] =
          new PackedSeries(
              body, offset, sizes[i], blockBits, schema.width() > RunLimits.NARROW_COLUMNS);
    }
    return series;
  }

  private long size(Extra extra) {
    boolean keyed = !schema.key().isEmpty();
    return switch (extra) {
      case STARTS -> keyed ? groups + 1L : 0;
      case BUCKETS -> keyed ? KeyDirectory.bucketsFor(groups) + 1L : 0;
      case FENCES -> keyed ? Math.ceilDiv(groups, 1L << blockBits) * KeyDirectory.FENCE_WORDS : 0;
      case SYMBOL_STARTS -> symbols == 0 ? 0 : symbols + 1L;
      case TEXT -> textWords;
    };
  }
}
