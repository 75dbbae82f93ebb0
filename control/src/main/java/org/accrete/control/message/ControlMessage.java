package org.accrete.control.message;

import java.util.List;
import java.util.Optional;
import org.accrete.control.api.Origin;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.state.CatalogueEdits;
import org.accrete.control.state.NodeIdentity;
import org.accrete.core.env.NodeId;
import org.accrete.core.time.NodeTime;
import org.accrete.core.time.WorkPhases;

/** One frame of control traffic. */
public sealed interface ControlMessage {
  /**
   * A parent's heartbeat to its child in the tree.
   *
   * @param acknowledged the highest {@link Pong#sequence} that it has had from the child in this
   *     report version
   */
  record Ping(long version, long reportVersion, long acknowledged) implements ControlMessage {}

  /**
   * The child's heartbeat.
   *
   * @param behind whether the child has not reached the version that it was pinged with
   * @param reports those from its subtree that the parent has not acknowledged
   */
  record Pong(
      long incarnation,
      long version,
      boolean behind,
      long reportVersion,
      long sequence,
      List<FileReport> reports)
      implements ControlMessage {}

  /**
   * Committed edits that take the shared state from one version to a later one.
   *
   * @param term that of the leader who committed the later version
   */
  record Update(long term, long from, long to, CatalogueEdits edits) implements ControlMessage {
    /** The {@code from} of an update that replaces everything. */
    public static final long ANY = -1;
  }

  /** One of the pieces of an update that is too large to send at once. They are sent in turn. */
  record UpdatePiece(int index, int count, Update part) implements ControlMessage {}

  /** Asks for a piece of the update to this version. After the last, it says that all have come. */
  record PieceRequest(long version, int index) implements ControlMessage {}

  /**
   * From a node that is not a member or has lost touch.
   *
   * @param asked all the nodes to which it has sent this
   */
  record JoinRequest(NodeIdentity identity, List<NodeId> asked) implements ControlMessage {}

  /** Tells a node that may be looking for the leader in the wrong places where to ask. */
  record Referral(List<NodeId> coordinators) implements ControlMessage {}

  /** Tells a node why its folder, or the elected coordinator's, keeps it out. */
  record JoinRefused(String reason) implements ControlMessage {}

  /** Asks for an {@link ProbeReply}. Only a round trip shows that a link works both ways. */
  record Probe() implements ControlMessage {}

  /**
   * The answer to a {@link Probe}, with the latest state that the node has acted on.
   *
   * @param firstVersion that of its folder when it started, or else the first that it was sent
   * @param coordinators those of that state
   * @param idleNanos since it last applied a change from the log, or else since it started
   * @param keepsPausing whether it has hardly run between its last pauses
   */
  record ProbeReply(
      long incarnation,
      HistoryPosition position,
      long firstVersion,
      List<NodeId> coordinators,
      long idleNanos,
      long wallMillis,
      boolean keepsPausing)
      implements ControlMessage {}

  /** To the leader: the sender has trouble with a peer. Repeated while the trouble lasts. */
  record Suspicion(NodeId peer, Symptom symptom, long epoch, long forNanos)
      implements ControlMessage {}

  /** Asks for a {@link Here}, on behalf of an operator whom no leader answers. */
  record WhoIsThere() implements ControlMessage {}

  /** The answer to a {@link WhoIsThere}. */
  record Here(boolean votes, boolean leads) implements ControlMessage {}

  /**
   * Asks where a node's time went.
   *
   * @param passTo further nodes to ask, whose answers go back the same way
   */
  record TimeQuestion(long id, NodeId asker, WorkPhases work, List<NodeId> passTo)
      implements ControlMessage {}

  /** One node's time in each phase of the {@link TimeQuestion} that gave this age. */
  record TimeAnswer(long id, NodeId asker, NodeId node, long ageMillis, List<NodeTime> times)
      implements ControlMessage {}

  /** Carries a message about a node's speed. */
  record Health(HealthMessage message) implements ControlMessage {}

  /** The trouble that one node has with another. */
  enum Symptom {
    SILENT,
    LINK_BROKEN,
    REFUSED
  }

  /**
   * A client's request, on its way to the leader. Repeated until it is answered.
   *
   * @param position the latest state that the asking node has acted on
   * @param origin absent if the node has had the client's token checked, and asks only to read
   */
  record Call(long id, HistoryPosition position, LeaderRequest request, Optional<Origin> origin)
      implements ControlMessage {
    public Call(long id, HistoryPosition position, LeaderRequest request) {
      this(id, position, request, Optional.empty());
    }
  }

  /** The leader's answer to an {@link Call}. */
  record CallReply(long id, LeaderReply reply) implements ControlMessage {}

  /** Another message on its way through the tree, from the first node of its route to the last. */
  @SuppressWarnings("ArrayRecordComponent")
  record Forwarded(List<NodeId> route, byte[] frame) implements ControlMessage {}
}
