package org.accrete.control.api;

import java.util.List;
import org.accrete.core.wire.Tag;

/**
 * How the relations of one save were made.
 *
 * @param version that of the save, which each of its relations has as {@code created}
 * @param request with the program and its facts
 * @param inputs the stored relations on which the outputs depend: those that were read, and some
 *     that those were made from. Each is older than the save.
 * @param outputs the relations that were saved
 * @param superseded what the query read, but the save itself replaced or made stale. Their own
 *     inputs stand for them in {@code inputs}. If there are any, the query cannot simply be run
 *     again.
 */
public record Recipe(
    @Tag(1) long version,
    @Tag(2) QueryRequest request,
    @Tag(3) List<Input> inputs,
    @Tag(4) List<String> outputs,
    @Tag(5) List<Input> superseded) {
  /** A stored relation, at the version that a query read. */
  public record Input(@Tag(1) String dataset, @Tag(2) String relation, @Tag(3) long version) {
    /** For a version that this cluster has no number for. It is older than any. */
    public static final long UNKNOWN = -1;
  }
}
