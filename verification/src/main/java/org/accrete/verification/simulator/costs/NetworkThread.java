package org.accrete.verification.simulator.costs;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.verification.simulator.costs.SharedProcessors.Use;

/**
 * A thread that pays for frames. It serves its links in turn. Small frames that wait on one link
 * share a packet, so a machine that is behind pays less for each. The senders bound its queues.
 *
 * <p>The real rows that a frame of facts stands for would have trickled, in as many small packets
 * as the transport's budget allowed since the last such frame.
 */
final class NetworkThread {
  private record Link(NodeId peer, boolean ofFacts) {}

  private record Waiting(double bytes, Runnable next) {}

  private static final int WRITE_BYTES = 128 << 10;

  /** The transport's budget on two cores is 2,800 writes a second. */
  private static final double NANOS_PER_WRITE = 1e9 / 2800;

  /** The mean packet of shortest paths, which had the smallest. */
  private static final double SMALLEST_PACKET_BYTES = 1700;

  private final SharedProcessors processors;
  private final SequencedMap<Link, Queue<Waiting>> links = new LinkedHashMap<>();
  private boolean busy;
  private long ranAtLastFacts;

  NetworkThread(SharedProcessors processors) {
    this.processors = processors;
  }

  void pay(NodeId peer, Traffic traffic, double bytes, Runnable next) {
    Link link = new Link(peer, traffic.travelsWithFacts());
    links.computeIfAbsent(link, _ -> new ArrayDeque<>(2)).add(new Waiting(bytes, next));
    if (!busy) {
      serveNext();
    }
  }

  private double packetsOfFacts(double bytes) {
    if (bytes <= SMALLEST_PACKET_BYTES) {
      return 1;
    }
    double allowed = (processors.ranNanos() - ranAtLastFacts) / NANOS_PER_WRITE;
    ranAtLastFacts = processors.ranNanos();
    return Math.clamp(allowed, 1, bytes / SMALLEST_PACKET_BYTES);
  }

  private void serveNext() {
    busy = !links.isEmpty();
    if (busy) {
      var turn = Objects.requireNonNull(links.pollFirstEntry());
      List<Runnable> packet = new ArrayList<>(2);
      double bytes = 0;
      while (bytes < WRITE_BYTES && !turn.getValue().isEmpty()) {
        Waiting frame = turn.getValue().remove();
        bytes += frame.bytes();
        packet.add(frame.next());
      }
      if (!turn.getValue().isEmpty()) {
        links.put(turn.getKey(), turn.getValue());
      }
      processors.spend(
          Use.SENDING,
          CostModel.PACKET_NANOS * (turn.getKey().ofFacts() ? packetsOfFacts(bytes) : 1)
              + CostModel.BYTE_NANOS * bytes,
          () -> {
            packet.forEach(Runnable::run);
            serveNext();
          });
    }
  }
}
