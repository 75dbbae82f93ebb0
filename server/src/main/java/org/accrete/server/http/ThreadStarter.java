package org.accrete.server.http;

import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * Starts the connections' threads, so that the event loops need not. A start waits until the new
 * thread has had a processor, which on a busy machine takes tens of milliseconds.
 *
 * <p>The newest and the oldest take turns, so nobody waits behind another's burst, or for ever.
 */
final class ThreadStarter {
  private final BlockingDeque<Runnable> starts;

  ThreadStarter(int capacity) {
    starts = new LinkedBlockingDeque<>(capacity);
  }

  /** With no room, the caller makes the start, and further connections wait in the backlog. */
  void submit(Runnable start) {
    if (!starts.offerLast(start)) {
      start.run();
    }
  }

  /** Makes the starts until it is interrupted. */
  void run() {
    try {
      while (true) {
        starts.takeLast().run();
        starts.takeFirst().run();
      }
    } catch (InterruptedException _) {
      // The node is closing, and its event loops close the connections.
    }
  }
}
