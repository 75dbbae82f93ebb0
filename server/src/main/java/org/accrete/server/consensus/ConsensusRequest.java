package org.accrete.server.consensus;

/** What one coordinator asks of another. The bytes are Ratis's own messages. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface ConsensusRequest {
  /** Answered with a {@link CoordinatorStatus}. */
  record GetStatus() implements ConsensusRequest {}

  /** Answered with a {@link Ballot}. */
  record Vote(byte[] message) implements ConsensusRequest {}

  record Append(byte[] message) implements ConsensusRequest {}

  record Install(byte[] message) implements ConsensusRequest {}

  record ReadIndex(byte[] message) implements ConsensusRequest {}

  /** Ratis's answer to a candidate, and whether the voter was proven when it gave it. */
  record Ballot(byte[] message, boolean proven) {}
}
