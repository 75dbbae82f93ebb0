package org.accrete.control.state;

import org.accrete.core.wire.Tag;

/**
 * A saved relation that was stale when a refresh began.
 *
 * @param isOutdated false if all that has happened is that inputs were dropped
 */
public record StaleRelation(
    @Tag(1) String dataset, @Tag(2) String relation, @Tag(3) boolean isOutdated) {}
