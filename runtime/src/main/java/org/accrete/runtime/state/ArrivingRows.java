package org.accrete.runtime.state;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.accrete.core.columns.SecretHash;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.table.KeyColumns;
import org.accrete.core.table.TableFile;
import org.jspecify.annotations.Nullable;

/** A vector of rows on its way to a memtable, less those that add nothing to the evicted facts. */
final class ArrivingRows {
  private final FactSchema schema;
  private final KeyColumns key;
  private final LongUnaryOperator ranks;
  private final ScratchBuffers scratch;
  private long[][] columns = {};
  private int count;

  /** Whether {@code scratch.hashes} has the rows' secret hashes. */
  private boolean hashed;

  ArrivingRows(FactSchema schema, ScratchBuffers scratch) {
    this.schema = schema;
    this.scratch = scratch;
    ranks = schema.ranks();
    key = KeyColumns.leading(schema.types(), schema.keyWidth());
  }

  /** The rows that are left will be at the start of these arrays. */
  void begin(long[][] rows, int rowCount) {
    columns = rows;
    count = rowCount;
    hashed = false;
  }

  int count() {
    return count;
  }

  void dropKnownTo(HashedRows table) {
    int[] found = scratch.rows;
    table.index().find(columns, count, found);
    hashed = false;
    Arrays.setAll(scratch.chosen, row -> row);
    int known = keepFound(count);
    if (schema.hasValue()) {
      table.rows().gather(schema.keyWidth(), found, known, scratch.values);
    }
    dropUnlessBetter(known);
  }

  /** Without a filter, every row is looked up. */
  void dropKnownTo(TableFile run, @Nullable KeyFilter filter) {
    if (!hashed) {
      SecretHash.ofRows(columns, schema.keyWidth(), count, scratch.hashes);
      hashed = true;
    }
    int sought = count;
    if (filter == null) {
      Arrays.setAll(scratch.chosen, row -> row);
    } else {
      sought = filter.pass(columns, count, scratch);
    }
    if (sought == 0) {
      return;
    }
    long[][] keys = new long[schema.keyWidth()][sought];
    SelectionVectors.gather(columns, scratch.chosen, sought, keys);
    key.hashAll(keys, sought, scratch.values);
    run.find(keys, scratch.values, sought, scratch.rows);
    int known = keepFound(sought);
    if (schema.hasValue() && known > 0) {
      run.gather(schema.keyWidth(), scratch.rows, known, scratch.values);
    }
    dropUnlessBetter(known);
  }

  /** Narrows the chosen rows, and their places in a table, to those that have a place. */
  private int keepFound(int sought) {
    int known = 0;
    for (int i = 0; i < sought; i++) {
      int place = scratch.rows[i];
      scratch.rows[known] = place;
      scratch.chosen[known] = scratch.chosen[i];
      known += ~place >>> 31;
    }
    return known;
  }

  /** {@code scratch.values} has the values that the chosen rows' keys have already. */
  private void dropUnlessBetter(int known) {
    if (known == 0) {
      return;
    }
    int[] chosen = scratch.chosen;
    long[] kept = scratch.mismatches;
    Arrays.fill(kept, 0, count, 1);
    long[] values = columns[schema.width() - 1];
    for (int i = 0; i < known; i++) {
      kept[chosen[i]] =
          SelectionVectors.isLess(
              ranks.applyAsLong(values[chosen[i]]), ranks.applyAsLong(scratch.values[i]));
    }
    count = SelectionVectors.nonZero(kept, count, chosen);
    SelectionVectors.compact(scratch.hashes, 0, chosen, count);
    for (int column = 0; column < schema.width(); column++) {
      SelectionVectors.compact(columns[column], 0, chosen, count);
    }
  }
}
