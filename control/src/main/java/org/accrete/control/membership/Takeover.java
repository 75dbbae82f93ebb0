package org.accrete.control.membership;

import java.util.OptionalLong;

/**
 * What a new leader knows of the last one's end.
 *
 * @param silentNanos for how long this node has not heard from it, if it ever did
 * @param rollLimitNanos its limit, if it was calling the roll
 */
public record Takeover(OptionalLong silentNanos, OptionalLong rollLimitNanos) {
  public static final Takeover UNKNOWN = new Takeover(OptionalLong.empty(), OptionalLong.empty());
}
