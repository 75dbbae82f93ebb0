package org.accrete.control.api;

import java.util.List;
import org.accrete.core.query.QueryState;

/**
 * How a refresh is doing. Unless it is complete, it has changed nothing.
 *
 * @param queries those that it has begun, unless they have been deleted
 * @param skipped the relations that were stale when it began, and that it has left stale
 */
public record RefreshReport(
    long id,
    String dataset,
    QueryState state,
    String reason,
    List<QueryReport> queries,
    List<String> refreshed,
    List<String> skipped,
    List<String> notes) {}
