package org.accrete.server.http;

import java.util.HashMap;
import java.util.Map;
import org.accrete.core.query.FairShare;

/**
 * The connections with a token, of which each analyst may hold a {@link FairShare}. Safe for any
 * thread.
 */
final class ConnectionShares {
  private static final int MOST_CONNECTIONS = 1024;

  private final Map<String, Integer> held = new HashMap<>();
  private int total;

  synchronized boolean tryAcquire(String analyst) {
    int own = held.getOrDefault(analyst, 0);
    if (!FairShare.allows(own, total, MOST_CONNECTIONS)) {
      return false;
    }
    held.put(analyst, own + 1);
    total++;
    return true;
  }

  synchronized void release(String analyst) {
    held.merge(analyst, -1, Integer::sum);
    total--;
  }
}
