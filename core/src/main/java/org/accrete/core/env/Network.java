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
    /** Facts on their way through a relay. Only a router sees these. */
    RELAYED(false),
    /** Control messages that are dropped when their link is busy. Their calls are repeated. */
    LARGE_REPLIES(true),

    /**
     * Small queries and the rows that they fetch. These too are dropped when their link is busy.
     */
    SMALL_QUERIES(true);

    private final boolean urgent;

    Traffic(boolean urgent) {
      this.urgent = urgent;
    }

    public boolean urgent() {
      return urgent;
    }
  }

  /** Takes frames, on any thread. Only facts may make it wait, for a disk that they spill to. */
  interface Receiver {
    void receive(NodeId from, Traffic traffic, byte[] frame);
  }

  /**
   * Safe for any thread. The destination may be this node. The frame must not change afterwards.
   */
  void send(NodeId to, Traffic traffic, byte[] frame);

  /** The node that facts for the destination go to first: a relay, or the destination itself. */
  default NodeId nextHop(NodeId to) {
    return to;
  }
}
