package org.accrete.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /api/v1/queries/ID/provenance}: what it takes to run a query again and check its
 * answer.
 *
 * @param clusterId the cluster whose versions these are
 * @param inputs the stored relations on which the answer depends
 * @param output only in a Parquet file, which has all this under {@link #PARQUET_KEY}
 */
public record Provenance(
    String clusterId,
    String query,
    SubmissionInfo submission,
    List<RecipeInfo.Input> inputs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Output output) {
  public static final String PARQUET_KEY = "accrete";

  /** The relation that a file holds. */
  public record Output(String relation, long rows, String digest) {}

  public Provenance of(String relation, OutputInfo answer) {
    return new Provenance(
        clusterId, query, submission, inputs, new Output(relation, answer.rows(), answer.digest()));
  }
}
