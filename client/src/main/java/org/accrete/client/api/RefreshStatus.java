package org.accrete.client.api;

import java.util.List;
import org.accrete.core.query.QueryState;
import org.jspecify.annotations.Nullable;

/**
 * A refresh of a data set. Unless it is complete, it has changed nothing.
 *
 * @param queries one for each save that it has begun to compute again
 * @param refreshed the relations that it has saved
 * @param skipped the stale relations that it has left as they were
 */
public record RefreshStatus(
    String id,
    String dataset,
    QueryState state,
    @Nullable String reason,
    List<QueryStatus> queries,
    List<String> refreshed,
    List<String> skipped,
    List<String> notes) {}
