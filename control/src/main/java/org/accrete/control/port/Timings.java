package org.accrete.control.port;

/**
 * How closely nodes watch each other.
 *
 * @param silenceNanos a node that answers nobody for this long is evicted; longer after nodes have
 *     been seen to answer late
 * @param fanOut how many children a node has in the tree
 */
public record Timings(long heartbeatNanos, long silenceNanos, int fanOut) {
  public static final Timings DEFAULT = new Timings(100_000_000, 1_500_000_000, 32);

  /** How often the roll is called, while it is. */
  public long rollNanos() {
    return heartbeatNanos / 5;
  }

  /** The shortest silence that a roll call punishes. It outlasts one of TCP's retransmissions. */
  public long leastSilenceNanos() {
    return silenceNanos / 6;
  }

  /** After this long without an answer, the leader is told and starts asking for itself. */
  public long suspicionNanos() {
    return silenceNanos / 4;
  }
}
