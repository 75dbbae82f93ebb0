package org.accrete.control.state;

/**
 * When a change was decided.
 *
 * @param millis on the cluster's own clock, which neither jumps nor goes back
 * @param wallMillis on the leader's wall clock, which may do both
 */
public record Moment(long millis, long wallMillis) {
  public static final Moment ORIGIN = new Moment(0, 0);
}
