package org.accrete.control.api;

import java.util.List;
import java.util.Map;
import org.accrete.compiler.link.Linker;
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
 * @param pastChanges by data set, a change that had made it stale before one of its inputs was
 *     dropped
 * @param formerDataset the name that its data set had then, if it has been restored under another
 */
public record Recipe(
    @Tag(1) long version,
    @Tag(2) QueryRequest request,
    @Tag(3) List<Input> inputs,
    @Tag(4) List<String> outputs,
    @Tag(5) List<Input> superseded,
    @Tag(6) Map<String, String> pastChanges,
    @Tag(7) String formerDataset) {
  /** The recipe of a save that is being made. */
  public Recipe(
      long version,
      QueryRequest request,
      List<Input> inputs,
      List<String> outputs,
      List<Input> superseded) {
    this(version, request, inputs, outputs, superseded, Map.of(), "");
  }

  /**
   * The request, to be run again in the data set that has this name now. The linker wrote the
   * former name into the program, beside each stored relation that it found there.
   */
  public QueryRequest requestIn(String dataset) {
    String program = request.program();
    int linked = program.lastIndexOf(Linker.STORED_RELATIONS);
    if (formerDataset.isEmpty() || linked < 0) {
      return request;
    }
    return request.withProgram(
        program.substring(0, linked)
            + program
                .substring(linked)
                .replace(
                    "(dataset=" + Linker.quoted(formerDataset),
                    "(dataset=" + Linker.quoted(dataset))
                .replace("(dataset=\"" + formerDataset + "@", "(dataset=\"" + dataset + "@"));
  }

  public Recipe remembering(Map<String, String> changes) {
    return new Recipe(version, request, inputs, outputs, superseded, changes, formerDataset);
  }

  /** A stored relation, at the version that a query read. */
  public record Input(@Tag(1) String dataset, @Tag(2) String relation, @Tag(3) long version) {
    /** For a version that this cluster has no number for. It is older than any. */
    public static final long UNKNOWN = -1;
  }
}
