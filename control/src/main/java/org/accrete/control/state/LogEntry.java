package org.accrete.control.state;

/**
 * One entry of the replicated log.
 *
 * @param version the version that it makes, from the one before and no other
 * @param author tells apart leaders, and one leader's terms
 */
public record LogEntry(long version, long author, ClusterTime time, Edits edits) {}
