package org.accrete.verification.simulator.world;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.verification.simulator.world.SimulatedNetwork.Frame;

/** One kind of traffic from others reaches one node at a fixed rate, and queues meanwhile. */
public final class Bottleneck {
  private final Timeline timeline;
  private final NodeId node;
  private final Traffic traffic;
  private final long bytesPerSecond;
  private long clearAt;
  private long longestWait;

  public Bottleneck(Timeline timeline, NodeId node, Traffic traffic, long bytesPerSecond) {
    this.timeline = timeline;
    this.node = node;
    this.traffic = traffic;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** The most that has waited at once. */
  public long mostQueuedBytes() {
    return longestWait / MILLISECOND * bytesPerSecond / 1_000;
  }

  /** How long a frame that is sent now has to wait here. */
  public long delay(Frame frame) {
    if (frame.traffic() != traffic || !frame.to().equals(node) || frame.from().equals(node)) {
      return 0;
    }
    long now = timeline.now();
    clearAt = Math.max(clearAt, now) + frame.bytes().length * SECOND / bytesPerSecond;
    longestWait = Math.max(longestWait, clearAt - now);
    return clearAt - now;
  }
}
