package org.accrete.control.port;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.env.NodeId;

/**
 * A node's part in the replicated log, which is none unless it is a coordinator. Safe for any
 * thread, and never blocks.
 */
public interface Consensus {
  /** What the log's entries mean. Called from one thread at a time. */
  interface StateMachine {
    /** Applies the next committed entry. */
    void apply(byte[] entry);

    /** Writes everything applied so far, which may be too much to copy on the heap. */
    void snapshot(OutputStream out) throws IOException;

    /** Replaces everything applied so far. */
    void restore(InputStream snapshot) throws IOException;

    /** Forgets everything applied so far. */
    void clear();

    /** How far it has got. Any thread may ask, and never waits. */
    HistoryPosition position();

    /**
     * Whether it is certain to have passed another coordinator's position by a different history.
     * Any thread may ask, and never waits.
     */
    boolean contradicts(HistoryPosition other);
  }

  /**
   * The coordinators. One that is being replaced counts until the change is complete.
   *
   * @param voting those that have caught up since they started, and answer the leader
   */
  record Voters(List<NodeId> members, Set<NodeId> voting) {
    public static final Voters NONE = new Voters(List.of(), Set.of());

    public boolean lackQuorum() {
      return 2 * voting.size() <= members.size();
    }
  }

  /**
   * The term in which this node leads, once it has applied every entry of earlier terms; otherwise
   * nothing. Polled every few milliseconds. A deposed leader may go on answering for a while.
   */
  OptionalLong leadingTerm();

  /** Whether the log began with this process, which no other node can reach. */
  default boolean isPrivate() {
    return false;
  }

  /**
   * Appends an entry, which may be some megabytes long. The future completes after this node's
   * state machine has applied it. If it fails or never completes, the entry may or may not be
   * applied, even more than once.
   */
  CompletableFuture<Void> propose(byte[] entry);

  /**
   * A linearizable read. The future completes once this node has applied every entry that was
   * committed anywhere before the call. It fails or never completes without a quorum.
   */
  CompletableFuture<Void> confirm();

  /** As the leader sees them. Polled every few milliseconds. */
  Voters voters();

  /**
   * Has the leader copy the log to the successor, and then swap the two in the configuration. That
   * takes a while and may fail; {@link #voters} shows the outcome. If the leader itself is to
   * leave, it only hands the lead to another coordinator.
   *
   * @return false if nothing was begun, because another change is under way
   */
  boolean replace(NodeId leaving, NodeId successor);

  /** Whether this node, if it is a coordinator, has caught up since it started. */
  default boolean caughtUp() {
    return true;
  }

  /** Has the leader hand the lead to another coordinator. That may fail. */
  default void handOver(NodeId successor) {}

  /** Whether the number of coordinators can change. If not, the next two methods do nothing. */
  default boolean isResizable() {
    return false;
  }

  /** Like {@link #replace}, but nobody leaves. */
  default boolean add(NodeId successor) {
    return false;
  }

  /** Like {@link #replace}, but nobody takes the place. */
  default boolean remove(NodeId leaving) {
    return false;
  }

  /** Whether a change that is under way may yet make the node a coordinator. */
  default boolean isSuccessor(NodeId node) {
    return false;
  }

  /**
   * Says that this node is a member and no coordinator, so its part may rest until a leader calls
   * on it. It forgets nothing, and so is safe even if the news is stale.
   */
  void standBy();
}
