package org.accrete.storage.upload;

import static org.accrete.storage.message.StorageIo.SECOND;

import org.accrete.core.env.NodeId;

/** How fast one node has been fetching one part, by its own reports. Recent seconds count most. */
final class Transfer {
  private static final double HALF_LIFE_SECONDS = 3;

  /** Reports come several times a second, so a longer gap counts as time without progress. */
  private static final double REPORT_SECONDS = 0.75;

  /** Any longer gap between two steps was this node's own pause. */
  private static final long LONGEST_STEP_NANOS = SECOND / 10;

  final NodeId node;
  final int chunks;

  private int chunksTaken;
  private long awaitedAtNanos;
  private double seconds;
  private double unreportedSeconds;
  private double recentChunks;
  private double recentSeconds;

  Transfer(NodeId node, int chunks, long nowNanos) {
    this.node = node;
    this.chunks = chunks;
    awaitedAtNanos = nowNanos;
  }

  /** Counts the time since the last call. */
  void await(long nowNanos) {
    double passed = (double) Math.min(nowNanos - awaitedAtNanos, LONGEST_STEP_NANOS) / SECOND;
    seconds += passed;
    unreportedSeconds += passed;
    awaitedAtNanos = nowNanos;
  }

  void took(int chunksSoFar) {
    double decay = decay(unreportedSeconds);
    recentChunks = recentChunks * decay + Math.max(0, chunksSoFar - chunksTaken);
    recentSeconds = recentSeconds * decay + unreportedSeconds;
    unreportedSeconds = 0;
    chunksTaken = Math.max(chunksTaken, chunksSoFar);
  }

  long awaitedAtNanos() {
    return awaitedAtNanos;
  }

  double seconds() {
    return seconds;
  }

  boolean isFinished() {
    return chunksTaken == chunks;
  }

  double chunksPerSecond() {
    double silence = Math.max(0, unreportedSeconds - REPORT_SECONDS);
    double decay = decay(silence);
    return recentChunks == 0 ? 0 : recentChunks * decay / (recentSeconds * decay + silence);
  }

  /** The fsync counts as a chunk. */
  int chunksLeft() {
    return Math.max(1, chunks - chunksTaken);
  }

  private static double decay(double seconds) {
    return StrictMath.pow(0.5, seconds / HALF_LIFE_SECONDS);
  }
}
