package org.accrete.server.consensus;

import java.util.Optional;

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

  /**
   * A request as it travels.
   *
   * @param cluster the id of the sender's cluster, or 0 if it has never joined one
   * @param configuration the coordinators as the sender knows them
   */
  record Envelope(long cluster, VoterConfiguration configuration, ConsensusRequest request) {}

  /**
   * A voter's answer to a candidate.
   *
   * @param message Ratis's own; none if the voter only endorses the candidate
   * @param proven whether the voter was proven when it answered
   */
  record Ballot(Optional<byte[]> message, boolean proven) {}
}
