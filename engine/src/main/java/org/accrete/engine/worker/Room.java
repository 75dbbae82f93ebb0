package org.accrete.engine.worker;

import java.util.LinkedHashMap;
import java.util.Map;
import org.accrete.base.memory.Pager;

/**
 * Decides which {@link Visit}s a node's memory holds at once: those that asked first, as far as
 * they fit, and always one. Each worker asks once for each stage. Safe for any thread.
 */
public final class Room {
  private final Pager pager;
  private final Map<Visit, Long> line = new LinkedHashMap<>();

  public Room(Pager pager) {
    this.pager = pager;
  }

  /** Joins the line if need be, and says whether the visit may begin. */
  synchronized boolean admits(Visit visit, long bytes) {
    line.putIfAbsent(visit, bytes);
    long ahead = 0;
    for (Map.Entry<Visit, Long> each : line.entrySet()) {
      if (each.getKey() == visit) {
        break;
      }
      ahead += each.getValue();
    }
    return ahead == 0 || ahead + bytes <= pager.roomBytes();
  }

  synchronized void leave(Visit visit) {
    line.remove(visit);
  }
}
