package org.accrete.core.plan;

import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.table.Statistics;

/**
 * Immutable rows on two hosts' disks, as the planner sees them: loaded input, an index, or what a
 * stage sealed. Only loaded tables may hold a row twice in one partition.
 *
 * @param id never used again, so it also names this version of the contents
 * @param key the columns by which a partition can be probed; empty for loaded tables
 */
public record Table(
    long id, List<Type> types, Route route, List<Integer> key, Statistics statistics) {}
