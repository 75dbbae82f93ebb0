package org.accrete.control.state;

import java.util.Map;
import java.util.Optional;
import org.accrete.core.wire.Tag;

/**
 * The data set that a query is to be saved in, as it was when the query was accepted.
 *
 * @param created the version with which the data set began, if it existed
 * @param replaced the version of each relation that the query is to replace
 */
public record SaveTarget(@Tag(1) Optional<Long> created, @Tag(2) Map<String, Long> replaced) {
  public static final SaveTarget NONE = new SaveTarget(Optional.empty(), Map.of());
}
