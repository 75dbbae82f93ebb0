package org.accrete.core.env;

/**
 * The seam to sockets and routing. A frame arrives whole and at most once, perhaps late, out of
 * order or never. Senders bound what they have in flight, so sending never blocks.
 */
public interface Network {
  /** No frame is longer. */
  int MAX_FRAME_BYTES = 64 << 20;

  /** What a frame is for. Urgent traffic never queues behind the rest. */
  enum Traffic {
    CONTROL(true),
    CONSENSUS(true),
    WAVES(true),
    FACTS(false),
    CHECKPOINTS(false),
    PARTS(false),
    REQUESTS(false),

    /** Frames that only measure a link. They travel with checkpoints and parts. */
    LINK_CHECKS(false),

    /** The same, but with facts. */
    FACT_LINK_CHECKS(false),

    /** The small frames that ask for those, or answer them. */
    URGENT_LINK_CHECKS(true),
    /** Facts on their way through a relay. Only a router sees these. */
    RELAYED(false),
    /** Control messages that are dropped when their link is busy. Their calls are repeated. */
    LARGE_REPLIES(true),

    /**
     * Small queries and the rows that they fetch. These too are dropped when their link is busy.
     */
    SMALL_QUERIES(true),
    /** The ranges that the makers of a pass ask for, and get. They travel with parts. */
    RANGES(false);

    private final boolean urgent;

    Traffic(boolean urgent) {
      this.urgent = urgent;
    }

    public boolean urgent() {
      return urgent;
    }

    /** Whether it queues with facts. All other traffic that is not urgent shares another queue. */
    public boolean travelsWithFacts() {
      return this == FACTS || this == RELAYED || this == FACT_LINK_CHECKS;
    }
  }

  /** Takes frames, on any thread. Only facts and small queries may make it wait, for a disk. */
  interface Receiver {
    void receive(NodeId from, Traffic traffic, byte[] frame);
  }

  /**
   * Safe for any thread. The destination may be this node. The frame must not change afterwards.
   */
  void send(NodeId to, Traffic traffic, byte[] frame);

  /**
   * Whether facts can go straight to the node without waiting for a connection. If not, one may be
   * opened for later frames.
   */
  default boolean prepareLink(NodeId to) {
    return true;
  }

  /** The node that facts for the destination go to first: a relay, or the destination itself. */
  default NodeId nextHop(NodeId to) {
    return to;
  }

  /** Another relay for the destination. If there is none, it is the {@link #nextHop}. */
  default NodeId otherHop(NodeId to) {
    return nextHop(to);
  }
}
