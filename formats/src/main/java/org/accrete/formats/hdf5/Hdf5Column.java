package org.accrete.formats.hdf5;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.BiFunction;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.DeclaredColumn;

/** One value from each row of a dataset. Rows must be asked for in rising order. */
public sealed interface Hdf5Column permits StoredColumn, MappedColumn, MaskedColumn {
  /** In place of a component, for a dataset with one dimension. */
  int WHOLE = -1;

  static Hdf5Column of(Hdf5Object dataset, int component, DeclaredColumn declared) {
    return of(
        dataset,
        component,
        (stored, element) -> new StoredColumn(stored, Optional.empty(), element, declared));
  }

  /** The same, given how to read a component of a dataset that holds its own values. */
  static Hdf5Column of(
      Hdf5Object dataset, int component, BiFunction<Hdf5Object, Integer, Hdf5Column> stored) {
    return Hdf5View.of(dataset)
        .<Hdf5Column>map(view -> new MappedColumn(view, component, stored))
        .orElseGet(() -> stored.apply(dataset, component));
  }

  /** The length of a dataset's second dimension, or 0 unless it has two. */
  static long components(Hdf5Object dataset) {
    long[] shape = Hdf5View.shapeOf(dataset);
    return shape.length == 2 ? shape[1] : 0;
  }

  /** The heap that reading these together takes: a slice of each, and two more for unpacking. */
  static long heapBytes(List<Hdf5Column> columns) {
    LongSummaryStatistics slices =
        columns.stream().mapToLong(Hdf5Column::sliceBytes).summaryStatistics();
    return columns.isEmpty() ? 0 : slices.getSum() + 2 * slices.getMax();
  }

  String place();

  long rows();

  /** The most that it holds of the file at a time. */
  long sliceBytes();

  /** The value in a row of a numeric column. */
  long value(long row);

  /**
   * Sets a column from the row being built on, for 1 to {@code most} rows, and returns how many.
   */
  int copy(long row, int most, BlockBuilder rows, int column);

  /** Fails now if rows that lie in other files could not be read. */
  default void checkSources() {}
}
