package org.accrete.server.transport;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.HeapBudget;

/**
 * A node's ends of the streams of facts, one each way for each peer. Safe for any thread.
 *
 * <p>A stream belongs to one pair of processes: neither end is stored, and a listener that does not
 * know the stream that a dialler names begins another. {@code verification/model/links.pml} has the
 * protocol.
 */
final class FactStreams {
  /** A receipt comes long before its sender would take the link for idle. */
  private static final int RECEIPTS_PER_IDLE = 8;

  /** A busy peer repeats its request far sooner. */
  private static final long REQUEST_LIFE_NANOS = 1_000_000_000L;

  private record Request(long restNanos, long heardAtNanos) {}

  private final Map<NodeId, Request> requests = new ConcurrentHashMap<>();

  private final Map<NodeId, IncomingStream> incoming = new ConcurrentHashMap<>();
  private final Map<NodeId, RetainedFrames> outgoing = new ConcurrentHashMap<>();
  private final RetainedFrames.Budget budget;
  private final long patienceNanos;

  FactStreams(HeapBudget heap, Duration longestIdle) {
    budget = new RetainedFrames.Budget(heap);
    patienceNanos = longestIdle.toNanos() / RECEIPTS_PER_IDLE;
  }

  RetainedFrames to(NodeId peer) {
    return outgoing.computeIfAbsent(peer, _ -> new RetainedFrames(budget));
  }

  /** Answers the receipt with which a dialler begins, and gives the stream that follows. */
  IncomingStream resume(NodeId peer, Receipt last, Channel connection) {
    IncomingStream stream =
        incoming.compute(
            peer,
            (_, known) ->
                known != null && known.isNamedBy(last) ? known : new IncomingStream(patienceNanos));
    stream.resumeOn(connection);
    return stream;
  }

  /** As {@link IncomingStream#takeReceipt}. */
  Optional<Receipt> takeReceiptFor(NodeId peer) {
    return Optional.ofNullable(incoming.get(peer)).flatMap(IncomingStream::takeReceipt);
  }

  long retainedBytes() {
    return budget.bytes();
  }

  /** Takes a receipt that rode on the peer's own facts. */
  void confirm(NodeId peer, Receipt receipt) {
    requests.put(peer, new Request(receipt.restNanos(), System.nanoTime()));
    to(peer).confirm(receipt.askingFor(0));
  }

  /** The rest between writes that the peer has lately asked for. */
  long restAskedBy(NodeId peer, long nowNanos) {
    Request last = requests.get(peer);
    return last != null && nowNanos - last.heardAtNanos() < REQUEST_LIFE_NANOS
        ? last.restNanos()
        : 0;
  }
}
