package org.accrete.control.state;

import org.accrete.core.wire.Tag;

/**
 * One entry of the replicated log.
 *
 * @param version the version that it makes, from the one before and no other
 * @param author tells apart leaders, and one leader's terms
 */
public record LogEntry(
    @Tag(1) long version,
    @Tag(2) long author,
    @Tag(3) ClusterTime time,
    @Tag(4) CatalogueEdits edits) {}
