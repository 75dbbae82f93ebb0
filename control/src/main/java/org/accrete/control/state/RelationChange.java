package org.accrete.control.state;

import java.util.Optional;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.wire.Tag;

/**
 * A {@code SavedChange}, with its tables' ids.
 *
 * @param schema with the name under which the relation is stored
 */
public record RelationChange(
    @Tag(1) RelationSchema schema,
    @Tag(2) boolean isOutput,
    @Tag(3) Optional<String> identity,
    @Tag(4) boolean continues,
    @Tag(5) Optional<Long> added,
    @Tag(6) Optional<Long> removed) {}
