package org.accrete.runtime.operator;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.accrete.core.columns.Type;
import org.accrete.core.table.KeyColumns;
import org.accrete.core.table.RunList;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.TableFile;

/**
 * Finds the keys of a table by subtraction, if they are numbers that lie close together, as those
 * of snapshots do. It has a slot for every number between the least and the greatest.
 */
final class DirectKeys {
  static final int MOST_SLOTS = 1 << 12;

  private final long least;

  /** Each number's ordinal, and then one that is absent. */
  private final int[] ordinals;

  private DirectKeys(RunList index, long least, int span) {
    this.least = least;
    long[][] keys = {LongStream.range(0, span).map(offset -> least + offset).toArray()};
    long[] hashes = new long[span];
    KeyColumns.leading(List.of(Type.NUMBER), 1).hashAll(keys, span, hashes);
    ordinals = new int[span + 1];
    index.find(keys, hashes, span, ordinals);
    ordinals[span] = TableFile.ABSENT;
  }

  /** The table must have rows, and one key column. */
  static Optional<DirectKeys> of(RunList index) {
    RunSchema schema = index.runs().getFirst().schema();
    int column = schema.key().getFirst();
    if (schema.types().get(column) != Type.NUMBER
        || index.runs().getFirst().groups() > MOST_SLOTS) {
      return Optional.empty();
    }
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (TableFile run : index.runs()) {
      Statistics.ColumnBounds bounds = run.bounds(column, 0, run.rows());
      least = Math.min(least, bounds.least());
      greatest = Math.max(greatest, bounds.greatest());
    }
    return Long.compareUnsigned(greatest - least, MOST_SLOTS) < 0
        ? Optional.of(new DirectKeys(index, least, (int) (greatest - least) + 1))
        : Optional.empty();
  }

  void find(long[] values, int count, int[] groups) {
    int span = ordinals.length - 1;
    for (int row = 0; row < count; row++) {
      long offset = values[row] - least;
      groups[row] = ordinals[Long.compareUnsigned(offset, span) < 0 ? (int) offset : span];
    }
  }
}
