package org.accrete.runtime.memory;

import java.util.LinkedHashMap;
import java.util.Map;
import org.accrete.core.memory.Pager;

/**
 * Decides which paged-in partitions a node's memory holds at once: those that asked first, as far
 * as they fit, and always one. Each worker asks once for each stage. Safe for any thread.
 */
public final class MemoryAdmission {
  private final Pager pager;
  private final Map<Object, Long> queue = new LinkedHashMap<>();

  public MemoryAdmission(Pager pager) {
    this.pager = pager;
  }

  /** Joins the queue if need be, and says whether the turn may begin. */
  public synchronized boolean admits(Object residency, long bytes) {
    queue.putIfAbsent(residency, bytes);
    long ahead = 0;
    for (Map.Entry<Object, Long> each : queue.entrySet()) {
      if (each.getKey().equals(residency)) {
        break;
      }
      ahead += each.getValue();
    }
    return ahead == 0 || ahead + bytes <= pager.capacityBytes();
  }

  public synchronized void leave(Object residency) {
    queue.remove(residency);
  }
}
