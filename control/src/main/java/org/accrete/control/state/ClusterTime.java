package org.accrete.control.state;

import java.util.Optional;
import org.accrete.core.wire.Tag;

/**
 * When a change was decided.
 *
 * @param millis on the cluster's own clock, which neither jumps nor goes back
 * @param wallMillis on the leader's wall clock, which may do both
 * @param wallAheadMillis by how much that clock was ahead of most hosts' clocks, if they agreed
 */
public record ClusterTime(
    @Tag(1) long millis, @Tag(2) long wallMillis, @Tag(3) Optional<Long> wallAheadMillis) {
  public static final ClusterTime ORIGIN = new ClusterTime(0, 0, Optional.empty());
}
