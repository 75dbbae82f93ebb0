package org.accrete.control.state;

import org.accrete.core.wire.Tag;

/**
 * When a change was decided.
 *
 * @param millis on the cluster's own clock, which neither jumps nor goes back
 * @param wallMillis on the leader's wall clock, which may do both
 */
public record ClusterTime(@Tag(1) long millis, @Tag(2) long wallMillis) {
  public static final ClusterTime ORIGIN = new ClusterTime(0, 0);
}
