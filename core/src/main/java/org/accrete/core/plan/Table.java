package org.accrete.core.plan;

import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.table.Statistics;
import org.accrete.core.wire.Tag;

/**
 * Immutable rows on two hosts' disks, as the planner sees them: loaded input, an index, or what a
 * stage sealed. Only loaded tables may hold a row twice in one partition.
 *
 * @param id never used again, so it also names this version of the contents
 * @param key the columns by which a partition can be probed; empty for loaded tables
 */
public record Table(
    @Tag(1) long id,
    @Tag(2) List<Type> types,
    @Tag(3) Route route,
    @Tag(4) List<Integer> key,
    @Tag(5) Statistics statistics) {
  /** With a sample of at most so many bytes. */
  public Table withSampleOf(long bytes) {
    return new Table(id, types, route, key, statistics.withSampleOf(bytes));
  }
}
