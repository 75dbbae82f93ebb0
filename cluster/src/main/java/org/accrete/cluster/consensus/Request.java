package org.accrete.cluster.consensus;

/** What one coordinator asks of another. The bytes are Ratis's own messages. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface Request {
  /** Answered with a {@link Standing}. */
  record Ask() implements Request {}

  /** Answered with a {@link Ballot}. */
  record Vote(byte[] message) implements Request {}

  record Append(byte[] message) implements Request {}

  record Install(byte[] message) implements Request {}

  record ReadIndex(byte[] message) implements Request {}

  /** Ratis's answer to a candidate, and whether the voter was proven when it gave it. */
  record Ballot(byte[] message, boolean proven) {}
}
