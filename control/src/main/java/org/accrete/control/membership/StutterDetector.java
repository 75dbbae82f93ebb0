package org.accrete.control.membership;

import java.util.HashMap;
import java.util.Map;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.core.env.NodeId;

/**
 * Notices nodes that are silent most of the time, such as those of a machine that swaps. Their own
 * late answers keep the failure timeout above their pauses, so they would never be lost.
 */
final class StutterDetector {
  private static final double LEAST_SILENT_FRACTION = 0.75;

  /** More than the longest single silence that is tolerated. */
  private static final int TIMEOUTS_TOLERATED = 6;

  private static final long FORGIVEN_NANOS = 60_000_000_000L;

  /** If more than one node in this many is late, the leader or the network is at fault. */
  private static final int FEW_DIVISOR = 4;

  /** A run of long silences with little between them. */
  private record Spell(long since, long until, long silentNanos) {}

  private final HeartbeatSettings timings;
  private final Map<NodeId, Spell> spells = new HashMap<>();
  private final Map<NodeId, Long> stutteredAt = new HashMap<>();

  StutterDetector(HeartbeatSettings timings) {
    this.timings = timings;
  }

  /** The node has answered late. */
  void silenceEnded(NodeId node, long silentSince, long now) {
    Spell spell = new Spell(silentSince, now, now - silentSince);
    Spell last = spells.get(node);
    if (last != null && silentSince - last.until() < timings.silenceNanos()) {
      long silent = last.silentNanos() + now - Math.max(silentSince, last.until());
      if (silent >= LEAST_SILENT_FRACTION * (now - last.since())) {
        spell = new Spell(last.since(), now, silent);
      }
    }
    spells.put(node, spell);
    if (spell.silentNanos() >= TIMEOUTS_TOLERATED * timings.silenceNanos()) {
      stutteredAt.put(node, now);
    }
  }

  /** Whether the node has lately stuttered while most of so many members answered promptly. */
  boolean stutters(NodeId node, int members, long now) {
    stutteredAt.values().removeIf(at -> now - at > FORGIVEN_NANOS);
    spells
        .values()
        .removeIf(spell -> now - spell.until() > TIMEOUTS_TOLERATED * timings.silenceNanos());
    return stutteredAt.containsKey(node) && spells.size() <= Math.max(1, members / FEW_DIVISOR);
  }

  /** It has been evicted for that, and stays in doubt when it is back. */
  void evicted(NodeId node, long now) {
    stutteredAt.put(node, now);
  }
}
