package org.accrete.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RelationHistory;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.SimulationLoad;
import org.jspecify.annotations.Nullable;

/**
 * A relation's name and columns.
 *
 * @param simulation where the rows of a load or a backup come from. The first of its relations says
 *     that for all, so a client that passes the relations on cannot lose it.
 * @param clusterBy the column that a load is to cluster it by, or that a backup was clustered by
 * @param tag in a backup, the tag whose first relation this is
 * @param history in a backup, what is known of its past
 */
public record Schema(
    String name,
    List<Column> columns,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SimulationLoad simulation,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String clusterBy,
    @JsonInclude(JsonInclude.Include.NON_NULL) BackupApi.@Nullable Tag tag,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RelationHistory history) {

  public Schema(String name, List<Column> columns) {
    this(name, columns, null, null, null, null);
  }

  /**
   * One column.
   *
   * @param timeUnit that of the times which its files held as numbers
   */
  public record Column(
      String name,
      Type type,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String timeUnit) {
    public Column(String name, Type type) {
      this(name, type, null);
    }
  }

  public static Schema of(RelationSchema schema) {
    return new Schema(
        schema.relation(),
        IntStream.range(0, schema.arity())
            .mapToObj(i ->
                new Column(
                    schema.columns().get(i), schema.types().get(i), schema.timeUnits().get(i)))
            .toList());
  }

  /** The relations of a load or a backup, with their origin if it has one. */
  public static List<Schema> of(List<RelationSchema> relations, Optional<SimulationLoad> origin) {
    List<Schema> schemas = new ArrayList<>();
    for (RelationSchema relation : relations) {
      SimulationLoad carried = schemas.isEmpty() ? origin.orElse(null) : null;
      schemas.add(new Schema(relation.relation(), of(relation).columns, carried, null, null, null));
    }
    return schemas;
  }

  public static Optional<SimulationLoad> originOf(List<Schema> relations) {
    return relations.stream().flatMap(each -> Stream.ofNullable(each.simulation)).findFirst();
  }

  public Schema clusteredBy(@Nullable String column) {
    return new Schema(name, columns, simulation, column, tag, history);
  }

  public Schema beginning(BackupApi.Tag begun) {
    return new Schema(name, columns, simulation, clusterBy, begun, history);
  }

  public Schema with(@Nullable RelationHistory past) {
    return new Schema(name, columns, simulation, clusterBy, tag, past);
  }

  /** The relation of a backup, as the load that restores it has it. */
  public Schema restored() {
    return history == null ? with(RelationHistory.UNRECORDED) : this;
  }

  public static Map<String, RelationHistory> historiesOf(List<Schema> relations) {
    Map<String, RelationHistory> histories = new TreeMap<>();
    relations.forEach(each ->
        Optional.ofNullable(each.history).ifPresent(past -> histories.put(each.name, past)));
    return histories;
  }

  /** The columns that these relations name as their keys. */
  public static Map<String, String> keysOf(List<Schema> relations) {
    Map<String, String> keys = new TreeMap<>();
    for (Schema relation : relations) {
      if (relation.clusterBy != null) {
        keys.put(relation.name, relation.clusterBy);
      }
    }
    return keys;
  }

  public List<Type> types() {
    return columns.stream().map(Column::type).toList();
  }

  public RelationSchema toRelationSchema() {
    Map<Integer, String> units = new TreeMap<>();
    for (int column = 0; column < columns.size(); column++) {
      String unit = columns.get(column).timeUnit();
      if (unit != null) {
        units.put(column, unit);
      }
    }
    return new RelationSchema(name, columns.stream().map(Column::name).toList(), types(), units);
  }
}
