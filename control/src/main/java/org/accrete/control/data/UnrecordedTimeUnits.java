package org.accrete.control.data;

import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.LongStream;
import org.accrete.control.api.Refusal;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.table.Statistics;

/**
 * Compares appended times with a column whose unit is not recorded, as in a relation from an
 * earlier release. Units differ by a factor of a thousand or more, and two dates in one unit hardly
 * at all, so the sizes of the values show whether the units can be the same.
 */
final class UnrecordedTimeUnits {
  /** Halfway to the next unit. Every date from 1975 to 2100 is within this of every other. */
  private static final double MOST_RATIO = Math.sqrt(1000);

  private UnrecordedTimeUnits() {}

  static void check(Catalogue state, DatasetEntry dataset, DatasetManager.Addition addition) {
    RelationSchema added = addition.schema();
    for (DatasetEntry.StoredRelation stored : dataset.find(added.relation()).stream().toList()) {
      for (int column : added.timeUnits().keySet()) {
        if (addition.replaces() || stored.schema().timeUnits().containsKey(column)) {
          continue;
        }
        Type type = added.types().get(column);
        List<Statistics> tables =
            stored.tables().stream().map(each -> state.table(each).statistics()).toList();
        OptionalDouble had = typicalSize(tables, column, type);
        OptionalDouble brings = typicalSize(List.of(addition.table().statistics()), column, type);
        if (had.isPresent() && brings.isPresent() && differ(had, brings)) {
          throw Refusal.badRequest(
              "column %s of %s has no recorded unit of time, and its values, around %.1e, seem not to be in %s as the new ones are, around %.1e; write the new times in the stored unit, or as plain integers if it is the same"
                  .formatted(
                      stored.schema().columns().get(column),
                      added.relation(),
                      had.getAsDouble(),
                      added.timeUnits().get(column),
                      brings.getAsDouble()));
        }
      }
    }
  }

  private static boolean differ(OptionalDouble one, OptionalDouble other) {
    return Math.abs(Math.log(one.getAsDouble() / other.getAsDouble())) > Math.log(MOST_RATIO);
  }

  /**
   * The median of the sampled sizes, which a mark such as the year 9999 does not move. A small
   * table's sample may hold only missing times, and then its bounds are taken.
   */
  private static OptionalDouble typicalSize(List<Statistics> tables, int column, Type type) {
    OptionalDouble sampled =
        medianSize(
            tables.stream()
                .flatMap(table -> table.sample().stream())
                .mapToLong(row -> row.values()[column]),
            type);
    return sampled.isPresent()
        ? sampled
        : medianSize(
            tables.stream()
                .flatMap(table -> table.bounds().stream().skip(column).limit(1))
                .filter(bounds ->
                    bounds.least() <= bounds.greatest()
                        && !bounds.equals(Statistics.ColumnBounds.UNKNOWN))
                .flatMapToLong(bounds -> LongStream.of(bounds.least(), bounds.greatest()))
                .map(type::sortable),
            type);
  }

  private static OptionalDouble medianSize(LongStream values, Type type) {
    double[] sizes =
        values
            .mapToDouble(
                bits -> Math.abs(type == Type.FLOAT ? Double.longBitsToDouble(bits) : bits))
            // Missing times are often 0 or -1.
            .filter(size -> size > 1)
            .sorted()
            .toArray();
    return sizes.length == 0 ? OptionalDouble.empty() : OptionalDouble.of(sizes[sizes.length / 2]);
  }
}
