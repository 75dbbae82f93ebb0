package org.accrete.storage.upload;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.accrete.core.env.NodeId;

/**
 * Compares the recent transfers of this node's parts. If this node or the whole network is slow,
 * they all are, and none lags. The figures are from {@code journal/decisions/stand-ins.md}.
 */
final class LagDetector {
  /** No transfer is judged sooner, and a stand-in must promise to save this much. */
  private static final double PATIENCE_SECONDS = 1.5;

  /** A stand-in must promise to be this many times as quick, since it costs another transfer. */
  private static final double LEAST_GAIN = 2;

  /** Nor is a transfer judged within this share of the time that a typical one takes. */
  private static final double LEAST_SHARE = 0.2;

  /** With nothing to compare, a stand-in is taken to be this slow. */
  private static final double ASSUMED_CHUNKS_PER_SECOND = 16;

  private static final int MOST_COMPARED = 16;
  private static final long MEMORY_NANOS = 10 * SECOND;

  /** If none is as recent as that, this node may have lost half of its speed since the others. */
  private static final long LONG_MEMORY_NANOS = 60 * SECOND;

  private final Deque<Transfer> recent = new ArrayDeque<>();

  Transfer begin(NodeId node, int chunks, long nowNanos) {
    if (recent.size() == MOST_COMPARED) {
      recent.removeFirst();
    }
    recent.add(new Transfer(node, chunks, nowNanos));
    return recent.getLast();
  }

  void forget(Transfer transfer) {
    recent.remove(transfer);
  }

  /** Whether a typical node would fetch all of the part long before this one has the rest. */
  boolean lags(Transfer transfer, long nowNanos) {
    if (transfer.seconds() < PATIENCE_SECONDS) {
      return false;
    }
    // Transfers to one node share a link, so it is links that are compared.
    Map<NodeId, Double> rates = new LinkedHashMap<>();
    for (Transfer each : recent) {
      if (each.node.equals(transfer.node)
          ? each != transfer && nowNanos - each.awaitedAtNanos() < SECOND
          : nowNanos - each.awaitedAtNanos() < MEMORY_NANOS
              && (each.isFinished() || each.seconds() >= PATIENCE_SECONDS / 2)) {
        rates.merge(each.node, each.chunksPerSecond(), Double::sum);
      }
    }
    double rate = transfer.chunksPerSecond() + rates.getOrDefault(transfer.node, 0.0);
    rates.remove(transfer.node);
    double[] others = rates.values().stream().mapToDouble(each -> each).sorted().toArray();
    double typicalSeconds =
        transfer.chunks
            / (others.length == 0
                ? assumedRate(transfer.node, nowNanos)
                : others[others.length / 2]);
    return transfer.seconds() > LEAST_SHARE * typicalSeconds
        && transfer.chunksLeft() / rate > LEAST_GAIN * typicalSeconds + PATIENCE_SECONDS;
  }

  /** The maker of a pass's parts publishes only a few in a minute. */
  private double assumedRate(NodeId besides, long nowNanos) {
    double[] earlier =
        recent.stream()
            .filter(each -> !each.node.equals(besides) && each.isFinished())
            .filter(each -> nowNanos - each.awaitedAtNanos() < LONG_MEMORY_NANOS)
            .mapToDouble(Transfer::chunksPerSecond)
            .sorted()
            .toArray();
    return Math.max(
        ASSUMED_CHUNKS_PER_SECOND, earlier.length == 0 ? 0 : earlier[earlier.length / 2] / 2);
  }
}
