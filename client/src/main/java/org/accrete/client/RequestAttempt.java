package org.accrete.client;

import java.util.function.Consumer;

/**
 * An exchange with one node, on a thread of its own, that can be abandoned.
 *
 * <p>The thread is a platform one. Virtual threads would leave a poller in native code, and the JVM
 * waits 0.3 seconds for such a thread before it exits.
 */
public final class RequestAttempt {
  private final Thread thread;
  private volatile Runnable hangUp = () -> {};
  private volatile boolean abandoned;
  private volatile boolean unproven;

  private RequestAttempt(Consumer<RequestAttempt> work) {
    thread = Thread.ofPlatform().daemon().unstarted(() -> work.accept(this));
  }

  public static RequestAttempt start(Consumer<RequestAttempt> work) {
    RequestAttempt attempt = new RequestAttempt(work);
    attempt.thread.start();
    return attempt;
  }

  /** Says how to end a wait that an interrupt would not, such as a read from a socket. */
  public void onAbandon(Runnable action) {
    hangUp = action;
    if (abandoned) {
      action.run();
    }
  }

  /** Never blocks, although closing a connection may. */
  void abandon() {
    abandoned = true;
    thread.interrupt();
    Thread.ofPlatform().daemon().start(hangUp);
  }

  boolean abandoned() {
    return abandoned;
  }

  /** Notes that the answer is a 401 which an impostor could have sent. */
  void markUnproven() {
    unproven = true;
  }

  boolean isUnproven() {
    return unproven;
  }
}
