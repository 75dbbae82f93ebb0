package org.accrete.control.membership;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import org.accrete.core.env.NodeId;

/**
 * How long a silent member is waited for, if that is longer than the failure timeout: for as long
 * as its takeover would cost. Its recent silences count too, or one that kept falling silent would
 * be waited for again and again.
 */
final class EvictionGrace {

  private static final long FORGIVEN_AFTER_NANOS = 30_000_000_000L;

  private static final int SILENCE_PER_RUN = 5;

  private record Waited(long nanos, long untilNanos) {}

  private final ToLongBiFunction<NodeId, Long> takeoverNanos;
  private final Map<NodeId, Waited> waited = new HashMap<>();

  /** The function is as {@link TakeoverEstimate#nanos}. */
  EvictionGrace(ToLongBiFunction<NodeId, Long> takeoverNanos) {
    this.takeoverNanos = takeoverNanos;
  }

  boolean covers(NodeId node, long silentNanos, long now) {
    return !hardlyRan(node, now - silentNanos)
        && silentNanos + recentNanos(node, now) < takeoverNanos.applyAsLong(node, silentNanos);
  }

  /** The node has answered after a silence that its grace covered. */
  void returned(NodeId node, long silentNanos, long now) {
    waited.put(node, new Waited(recentNanos(node, now) + silentNanos, now));
  }

  /** Whether it ran so briefly since its last silence that it would get little done anyway. */
  private boolean hardlyRan(NodeId node, long silentSinceNanos) {
    Waited last = waited.get(node);
    return last != null && silentSinceNanos - last.untilNanos() < last.nanos() / SILENCE_PER_RUN;
  }

  private long recentNanos(NodeId node, long now) {
    Waited last = waited.get(node);
    return last == null || now - last.untilNanos() > FORGIVEN_AFTER_NANOS ? 0 : last.nanos();
  }
}
