package org.accrete.formats.simulation;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RelationSchema;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.SplitRows;

/**
 * Turns a catalogue's optional datasets, such as positions, into relations by halo.
 *
 * @param numbering gives the number of the halo in each row of the table
 */
record HaloMeasurements(
    int snapshot, JoinedTable haloes, Function<OpenColumns, LongUnaryOperator> numbering) {
  /** There are no splits if the dataset is absent, and a halo has no row if a value is NaN. */
  SplitRows source(RelationSchema schema, String dataset, int... components) {
    return sourceIf(() -> true, schema, dataset, components);
  }

  /**
   * The same, but with no rows unless a condition holds, which is asked only when rows are read.
   */
  SplitRows sourceIf(
      BooleanSupplier wanted, RelationSchema schema, String dataset, int... components) {
    if (!haloes.hasAnywhere(dataset)) {
      return new SplitRows(schema, List.of());
    }
    return new SplitRows(
        schema,
        haloes.splits(
            schema,
            0,
            (from, to, columns, rows) -> {
              if (wanted.getAsBoolean()) {
                List<JoinedColumn> values =
                    IntStream.of(components)
                        .mapToObj(each -> columns.measurements(haloes, dataset, each))
                        .toList();
                copy(from, to, numbering.apply(columns), values, rows);
              }
            }));
  }

  private void copy(
      long from, long to, LongUnaryOperator numbers, List<JoinedColumn> values, BlockBuilder rows) {
    for (long row = from; row < to; row++) {
      if (put(values, Type.FLOAT, row, rows, 1)) {
        rows.set(0, SimulationRelations.haloId(snapshot, numbers.applyAsLong(row)));
        rows.endRow();
      }
    }
  }

  /** Sets the row being built from its {@code first} column on. False if a value is NaN. */
  static boolean put(List<JoinedColumn> values, Type type, long row, BlockBuilder rows, int first) {
    boolean measured = true;
    for (int column = 0; column < values.size(); column++) {
      long bits = values.get(column).get(row);
      measured &= type != Type.FLOAT || !Double.isNaN(Double.longBitsToDouble(bits));
      rows.set(first + column, bits);
    }
    return measured;
  }
}
