package org.accrete.control.port;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.env.NodeId;

/** A coordinator's part in the replicated log. Safe for any thread, and never blocks. */
public interface Consensus {
  /** What the log's entries mean. Called from one thread at a time. */
  interface StateMachine {
    /** Applies the next committed entry. */
    void apply(byte[] entry);

    /** Everything applied so far. */
    byte[] snapshot();

    /** Replaces everything applied so far. */
    void restore(byte[] snapshot);
  }

  /**
   * The term in which this node leads, once it has applied every entry of earlier terms; otherwise
   * nothing. Polled every few milliseconds. A deposed leader may go on answering for a while.
   */
  OptionalLong leadingTerm();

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

  
}
