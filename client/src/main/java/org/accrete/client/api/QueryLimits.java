package org.accrete.client.api;

import org.jspecify.annotations.Nullable;

/**
 * {@code /api/v1/limits}: the most that an analyst's query may ask for. In a request, an absent one
 * stays as it is.
 *
 * @param maxTimeSeconds also the time limit of a query that names none
 * @param maxQuotaBytes 0 for the default quota, which follows the cluster's memory and the input
 * @param version in a reply, what the next change must name
 */
public record QueryLimits(
    @Nullable Double maxTimeSeconds, @Nullable Long maxQuotaBytes, @Nullable String version) {
  public QueryLimits(@Nullable Double maxTimeSeconds, @Nullable Long maxQuotaBytes) {
    this(maxTimeSeconds, maxQuotaBytes, null);
  }
}
