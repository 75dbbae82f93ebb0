package org.accrete.server.consensus;

import java.util.Optional;
import org.accrete.control.port.HistoryPosition;
import org.accrete.core.env.NodeId;

/** What one coordinator asks of another. The bytes are Ratis's own messages. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface ConsensusRequest {
  /** One that only a node with its log open can answer. */
  sealed interface ForLog extends ConsensusRequest {}

  /** Answered with a {@link CoordinatorStatus}. */
  record GetStatus() implements ForLog {}

  /**
   * Answered with a {@link Ballot}.
   *
   * @param first whether the candidate has a {@link FirstLog} in which nothing has been decided
   */
  record Vote(byte[] message, boolean first) implements ForLog {}

  record Append(byte[] message) implements ForLog {}

  record Install(byte[] message) implements ForLog {}

  record ReadIndex(byte[] message) implements ForLog {}

  /** From a leader that hands over. */
  record TakeOver(byte[] message) implements ForLog {}

  /** The first step of a {@link Replacement}. */
  record GetToken() implements ConsensusRequest {}

  record DropLog(byte[] token) implements ConsensusRequest {}

  /**
   * A request as it travels.
   *
   * @param addressee the name that was dialled, since two names can lead to one process
   * @param cluster the id of the sender's cluster, or 0 if it has never joined one
   * @param applied see {@link HistoryCheck}
   * @param configuration the coordinators as the sender knows them
   */
  record Envelope(
      NodeId addressee,
      long cluster,
      HistoryPosition applied,
      VoterConfiguration configuration,
      ConsensusRequest request) {}

  /** An answer as it travels. */
  record Answer(HistoryPosition applied, byte[] body) {}

  /**
   * A voter's answer to a candidate.
   *
   * @param message Ratis's own; none if the voter only endorses the candidate
   * @param proven whether the voter was proven when it answered
   */
  record Ballot(Optional<byte[]> message, boolean proven) {}
}
