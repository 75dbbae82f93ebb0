package org.accrete.formats.parquet;

import dev.hardwood.metadata.LogicalType;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;

/** A time is read as the number that is stored, so an input's files must agree on its unit. */
public final class TimeUnits {
  private record FirstSeen(Path file, String unit) {}

  private final Map<String, FirstSeen> byColumn = new HashMap<>();

  void requireSame(String column, ParquetField field, Map<String, String> durations) {
    Path file = field.conversion().file();
    String name = field.conversion().place();
    Optional<String> unit = unitOf(field).or(() -> Optional.ofNullable(durations.get(name)));
    if (unit.isEmpty()) {
      return;
    }
    FirstSeen first = byColumn.computeIfAbsent(column, _ -> new FirstSeen(file, unit.get()));
    if (!first.unit().equals(unit.get())) {
      throw new InputError(
          file.toString(),
          "%s is in %s here, but in %s in %s"
              .formatted(name, unit.get(), first.unit(), first.file()),
          "Write all of the files with one unit of time.");
    }
  }

  /** The relation, with the units that have been seen. */
  public RelationSchema of(RelationSchema schema) {
    Map<Integer, String> units = new TreeMap<>();
    byColumn.forEach((column, first) -> units.put(schema.columns().indexOf(column), first.unit()));
    return schema.in(units);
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
