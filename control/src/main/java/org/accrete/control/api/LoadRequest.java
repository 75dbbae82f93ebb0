package org.accrete.control.api;

import java.util.List;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.wire.Tag;

/**
 * The start of a load.
 *
 * @param requestId chosen at random by the client, and kept when it repeats the request
 * @param relations every relation that the load brings, even with no rows
 * @param append add rows to the data set's relations; otherwise the data set may exist already, but
 *     none of these relations may
 */
public record LoadRequest(
    @Tag(1) String requestId,
    @Tag(2) String dataset,
    @Tag(3) List<RelationSchema> relations,
    @Tag(4) boolean append) {}
