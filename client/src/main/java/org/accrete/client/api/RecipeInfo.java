package org.accrete.client.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /api/v1/datasets/NAME/relations/RELATION/recipe}, and a backup's file for one save:
 * how saved relations were made.
 *
 * @param clusterId the cluster whose versions these are
 * @param blocks all the facts that came with the query
 * @param inputs the stored relations on which the outputs depend
 * @param superseded what the query read, but the save itself replaced or made stale
 * @param pastChanges by data set, a change that had made it stale before one of its inputs was
 *     dropped
 * @param formerDataset the name that its data set had then, if it has been restored under another
 * @param lookups the relations that the query looked for in vain, and the columns of those that it
 *     did not declare; null in a backup of release 0.2.0 or earlier, as the two limits are
 */
public record RecipeInfo(
    String clusterId,
    String version,
    List<String> outputs,
    SubmissionInfo submission,
    List<QuerySubmission.Block> blocks,
    List<Input> inputs,
    List<Input> superseded,
    Map<String, String> pastChanges,
    @Nullable String formerDataset,
    @Nullable List<Lookup> lookups,
    @Nullable Long timeLimitMillis,
    @Nullable Long quotaBytes) {

  /** A stored relation that was looked for. It has no columns if it was not there. */
  public record Lookup(String dataset, String relation, @Nullable List<String> columns) {}

  /** A stored relation as it was read. A restore may have lost its version. */
  public record Input(String dataset, String relation, @Nullable String version) {}
}
