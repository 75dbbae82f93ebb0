package org.accrete.client.api;

import java.util.List;

/**
 * {@code GET /api/v1/datasets/NAME/description}: a data set or a tag, and how its saved relations
 * were made.
 *
 * @param recipes oldest first, without their blocks of facts
 */
public record DatasetDescription(DatasetInfo dataset, List<Made> recipes) {
  /** Those outputs of one save that the data set still has. */
  public record Made(
      List<String> relations,
      String version,
      SubmissionInfo submission,
      List<RecipeInfo.Input> inputs) {}
}
