package org.accrete.core.rows;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.wire.Tag;

/**
 * A relation's name, and the names and types of its columns.
 *
 * @param timeUnits by column, the unit of the times that its files held as numbers
 */
public record RelationSchema(
    @Tag(1) String relation,
    @Tag(2) List<String> columns,
    @Tag(3) List<Type> types,
    @Tag(4) Map<Integer, String> timeUnits) {
  /** One with no times. */
  public RelationSchema(String relation, List<String> columns, List<Type> types) {
    this(relation, columns, types, Map.of());
  }

  public RelationSchema {
    if (columns.size() != types.size()) {
      throw new IllegalArgumentException(relation + " needs one type for each of " + columns);
    }
  }

  /** A relation whose columns all hold numbers. */
  public static RelationSchema ofNumbers(String relation, String... columns) {
    return new RelationSchema(
        relation, List.of(columns), Collections.nCopies(columns.length, Type.NUMBER));
  }

  public int arity() {
    return types.size();
  }

  public RelationSchema named(String name) {
    return new RelationSchema(name, columns, types, timeUnits);
  }

  public RelationSchema in(Map<Integer, String> units) {
    return new RelationSchema(relation, columns, types, units);
  }

  /**
   * The same, once it also has the other's rows.
   *
   * @throws InputError if their times have different units
   */
  public RelationSchema joinedWith(RelationSchema other) {
    Map<Integer, String> all = new TreeMap<>(timeUnits);
    other.timeUnits.forEach((column, unit) -> {
      String known = all.put(column, unit);
      if (known != null && !known.equals(unit)) {
        throw new InputError(
            "column " + columns.get(column) + " of " + relation,
            "some of its times are in %s, and others in %s".formatted(known, unit),
            "Write all of its files with one unit of time.");
      }
    });
    return in(all);
  }

  /** Each relation once, {@linkplain #joinedWith joined with} its repeats. */
  public static List<RelationSchema> distinct(Stream<RelationSchema> schemas) {
    Map<RelationSchema, RelationSchema> all = new LinkedHashMap<>();
    schemas.forEachOrdered(each -> all.merge(each.in(Map.of()), each, RelationSchema::joinedWith));
    return List.copyOf(all.values());
  }
}
