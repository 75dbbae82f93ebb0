package org.accrete.client.api;

import java.util.List;

/**
 * A materialised view or an index: a table that a query derived from a data set alone, and that is
 * cached for later ones.
 *
 * @param relations the data set's relations that it was derived from
 * @param bytes of one copy
 */
public record ViewInfo(long id, String description, List<String> relations, long rows, long bytes) {
  /** {@code GET /api/v1/datasets/NAME/views}. */
  public record Listing(List<ViewInfo> views) {}
}
