package org.accrete.storage.download;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.util.LinkedHashMap;
import java.util.Map;
import org.accrete.core.env.NodeId;

/**
 * Whether several publishers have lately found this node slow. It then tells the rest, who need not
 * find out for themselves, and has its time for the parts that only it can send.
 */
final class OwnSlowness {
  private static final int WITNESSES = 2;
  private static final long MEMORY_NANOS = 10 * SECOND;

  private final Map<NodeId, Long> excusedNanos = new LinkedHashMap<>();

  void excusedBy(NodeId publisher, long nowNanos) {
    excusedNanos.put(publisher, nowNanos);
  }

  boolean isEstablished(long nowNanos) {
    excusedNanos.values().removeIf(then -> nowNanos - then > MEMORY_NANOS);
    return excusedNanos.size() >= WITNESSES;
  }
}
