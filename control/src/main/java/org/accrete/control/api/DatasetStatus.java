package org.accrete.control.api;

import java.util.List;
import org.accrete.core.rows.Heading;

/**
 * A data set.
 *
 * @param indexes how many tables are kept for queries over it
 */
public record DatasetStatus(
    String name, String owner, List<Relation> relations, int indexes, long indexBytes) {

  /** Rows are counted as loaded, repeats included. Bytes are those of one copy. */
  public record Relation(Heading heading, long rows, long bytes) {}
}
