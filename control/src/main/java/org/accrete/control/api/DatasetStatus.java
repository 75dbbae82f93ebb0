package org.accrete.control.api;

import java.util.List;
import org.accrete.core.rows.Heading;
import org.accrete.core.table.Part;

/**
 * A data set.
 *
 * @param indexes how many tables are kept for queries over it
 */
public record DatasetStatus(
    String name, String owner, List<Relation> relations, int indexes, long indexBytes) {

  /**
   * One relation.
   *
   * @param rows distinct ones if {@code exact}, and otherwise no fewer than those
   * @param loadedRows repeats included
   * @param bytes of one copy
   * @param uncounted its parts, if the rows are not exact and are few enough to count on one node
   */
  public record Relation(
      Heading heading,
      long rows,
      boolean exact,
      long loadedRows,
      long bytes,
      List<Part> uncounted) {
    public Relation counted(long distinctRows) {
      return new Relation(heading, distinctRows, true, loadedRows, bytes, List.of());
    }
  }

  public DatasetStatus with(List<Relation> others) {
    return new DatasetStatus(name, owner, others, indexes, indexBytes);
  }
}
