package org.accrete.control.api;

import java.util.List;
import java.util.Optional;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowOrigin;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.table.Part;

/**
 * A data set.
 *
 * @param views the tables that are cached for queries over it
 * @param load in the answer to a load's commit, what that load cost
 * @param tags oldest first
 */
public record DatasetStatus(
    String name,
    String owner,
    long version,
    List<Relation> relations,
    List<View> views,
    Optional<SimulationRecord> simulation,
    Optional<LoadStatus> load,
    List<TagStatus> tags) {
  /**
   * A tag, with the version of the data set that it keeps, and the bytes of one copy of what only
   * tags have.
   */
  public record TagStatus(String name, long version, Tagging tagging, long extraBytes) {}

  /** A materialised view or an index, by its table's id. */
  public record View(long id, String description, List<String> relations, long rows, long bytes) {}

  public int indexes() {
    return views.size();
  }

  public long indexBytes() {
    return views.stream().mapToLong(View::bytes).sum();
  }

  /**
   * One relation.
   *
   * @param rows distinct ones if {@code exact}, and otherwise no fewer than those
   * @param loadedRows repeats included
   * @param bytes of one copy
   * @param uncounted its parts, if the rows are not exact and are few enough to count on one node
   */
  public record Relation(
      RelationSchema schema,
      long rows,
      boolean exact,
      long loadedRows,
      long bytes,
      List<Part> uncounted,
      Provenance provenance,
      Layout layout) {
    public Relation counted(long distinctRows) {
      return new Relation(
          schema, distinctRows, true, loadedRows, bytes, List.of(), provenance, layout);
    }
  }

  /**
   * How a relation is stored.
   *
   * @param key the columns by which it is its own index; none while it waits to be clustered
   */
  public record Layout(List<String> key, int segments) {}

  /**
   * Where a relation's rows came from.
   *
   * @param created the version since which it has only gained rows
   * @param staleness why it is stale, if it is
   * @param lost whether some of the rows are on no live node
   */
  public record Provenance(
      long created,
      long version,
      boolean saved,
      Optional<String> staleness,
      boolean lost,
      RowOrigin origin) {}

  public DatasetStatus with(List<Relation> others) {
    return new DatasetStatus(name, owner, version, others, views, simulation, load, tags);
  }

  public DatasetStatus afterLoad(LoadStatus cost) {
    return new DatasetStatus(
        name, owner, version, relations, views, simulation, Optional.of(cost), tags);
  }
}
