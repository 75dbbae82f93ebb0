package org.accrete.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Optional;

/** Connections that wait for another request. The oldest is closed when there are too many. */
final class ConnectionPool {
  private static final int CAPACITY = 256;

  /** A firewall, or a machine that lost power, may have forgotten an older connection. */
  private static final Duration LONGEST_IDLE = Duration.ofSeconds(5);

  /** A transport's connection to a node, and what to show on it for a token. */
  record Session(HttpTransport owner, String node, ClientConnection connection, String bearer) {}

  private record Idle(Session session, long sinceNanos) {}

  private final Deque<Idle> newestFirst = new ArrayDeque<>();

  synchronized Optional<Session> take(HttpTransport owner, String node) {
    closeOldest();
    for (Iterator<Idle> each = newestFirst.iterator(); each.hasNext(); ) {
      Session session = each.next().session();
      if (session.owner().equals(owner) && session.node().equals(node)) {
        each.remove();
        return Optional.of(session);
      }
    }
    return Optional.empty();
  }

  synchronized void put(Session session) {
    newestFirst.addFirst(new Idle(session, System.nanoTime()));
    closeOldest();
  }

  private void closeOldest() {
    long cutoff = System.nanoTime() - LONGEST_IDLE.toNanos();
    while (!newestFirst.isEmpty()
        && (newestFirst.size() > CAPACITY || newestFirst.getLast().sinceNanos() - cutoff < 0)) {
      newestFirst.removeLast().session().connection().close();
    }
  }
}
