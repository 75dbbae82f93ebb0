package org.accrete.control.api;

import java.util.List;
import java.util.Optional;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.table.Part;

/**
 * A query's output relations, final or so far. Each row is in exactly one part.
 *
 * @param complete false while the query is in progress
 * @param sequence an answer with a higher one shows at least as much
 * @param program the query's text, whose directives say how each output is to be written
 */
public record QueryResult(
    long query, boolean complete, long sequence, String program, List<Relation> relations) {

  /**
   * One output relation, with no parts if it has no rows yet.
   *
   * @param slice if present, it has all the rows, and there are no parts
   * @param removed tombstones, each of which cancels a row of a part of the same partition
   */
  public record Relation(
      RelationSchema schema,
      long rows,
      long digest,
      List<Part> parts,
      Optional<AnswerFile.Slice> slice,
      List<Part> removed) {
    public Relation(RelationSchema schema, long rows, long digest, List<Part> parts) {
      this(schema, rows, digest, parts, Optional.empty(), List.of());
    }
  }
}
