package org.accrete.storage.download;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.accrete.core.env.NodeId;

/**
 * How long each peer has lately taken to send this node a chunk. Sources get equal windows, so that
 * time is in inverse proportion to their speed.
 */
final class SourceDelays {
  /** A source that answers sooner is not worth leaving. */
  private static final long PROMPT_NANOS = SECOND / 20;

  /** A machine's speed says little about its speed this much later. */
  private static final long MEMORY_NANOS = 10 * SECOND;

  private record Delay(long nanos, long atNanos) {}

  private final Map<NodeId, Delay> delays = new HashMap<>();

  void record(NodeId source, long nanos, long nowNanos) {
    long before = of(source, nowNanos);
    delays.put(source, new Delay(before == 0 ? nanos : before + (nanos - before) / 4, nowNanos));
  }

  /** The present source, unless another is twice as fast, or has not been tried. */
  NodeId choose(NodeId present, Collection<NodeId> holders, long nowNanos) {
    long delay = of(present, nowNanos);
    return delay < PROMPT_NANOS
        ? present
        : holders.stream()
            .filter(node -> 2 * of(node, nowNanos) < delay)
            .min(Comparator.comparingLong(node -> of(node, nowNanos)))
            .orElse(present);
  }

  private long of(NodeId source, long nowNanos) {
    Delay delay = delays.get(source);
    return delay == null || nowNanos - delay.atNanos() > MEMORY_NANOS ? 0 : delay.nanos();
  }
}
