package org.accrete.formats.parquet;

import dev.hardwood.metadata.LogicalType;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.accrete.core.rows.InputError;

/** A time is read as the number that is stored, so an input's files must agree on its unit. */
public final class TimeUnits {
  private final Map<String, ParquetField> firstByColumn = new HashMap<>();

  void requireSame(String column, ParquetField field) {
    if (unitOf(field).isEmpty()) {
      return;
    }
    ParquetField first = firstByColumn.computeIfAbsent(column, _ -> field);
    if (!unitOf(first).equals(unitOf(field))) {
      throw new InputError(
          field.conversion().file().toString(),
          "%s is in %s here, but in %s in %s"
              .formatted(
                  field.conversion().place(),
                  unitOf(field).orElseThrow(),
                  unitOf(first).orElseThrow(),
                  first.conversion().file()),
          "Write all of the files with one unit of time.");
    }
  }

  private static Optional<String> unitOf(ParquetField field) {
    return switch (field.schema().logicalType()) {
      case LogicalType.TimestampType time ->
          Optional.of(time.unit().name().toLowerCase(Locale.ROOT));
      case LogicalType.TimeType time -> Optional.of(time.unit().name().toLowerCase(Locale.ROOT));
      case LogicalType.DateType _ -> Optional.of("days");
      case null, default -> Optional.empty();
    };
  }
}
