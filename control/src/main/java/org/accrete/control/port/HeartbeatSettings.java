package org.accrete.control.port;

/**
 * How closely nodes watch each other.
 *
 * @param silenceNanos the floor of the failure timeout, which the operator can set: a node that
 *     answers nobody for this long is evicted, or for longer after late answers have been seen
 * @param fanOut how many children a node has in the tree
 * @param joinRequestNanos how often a worker that is outside the cluster asks to be let in
 */
public record HeartbeatSettings(
    long heartbeatNanos, long silenceNanos, int fanOut, long joinRequestNanos) {
  public static final HeartbeatSettings DEFAULT =
      new HeartbeatSettings(100_000_000, 1_500_000_000, 32, 100_000_000);

  private static final int HEARTBEATS_PER_TIMEOUT = 15;
  private static final int JOIN_REQUESTS_PER_HEARTBEAT = 8;
  private static final int MOST_ADMISSIONS_PER_JOIN_REQUEST = 8;

  /**
   * These timings for a cluster of so many nodes, with another failure timeout. If all nodes start
   * at once, the coordinators are dialled at a rate that does not depend on how many they are.
   */
  public HeartbeatSettings forCluster(int nodes, long timeoutNanos) {
    long beatNanos = Math.min(heartbeatNanos, timeoutNanos / HEARTBEATS_PER_TIMEOUT);
    long beats = Math.max(1, (nodes - fanOut) / JOIN_REQUESTS_PER_HEARTBEAT);
    return new HeartbeatSettings(beatNanos, timeoutNanos, fanOut, beats * beatNanos);
  }

  /** Joining costs a running stage an epoch, so nodes that start together join together. */
  public long admissionNanos() {
    return Math.max(heartbeatNanos / 2, joinRequestNanos / MOST_ADMISSIONS_PER_JOIN_REQUEST);
  }

  /** After this long without an answer, the leader is told and starts asking for itself. */
  public long suspicionNanos() {
    return silenceNanos / 4;
  }
}
