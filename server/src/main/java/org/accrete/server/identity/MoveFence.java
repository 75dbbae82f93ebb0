package org.accrete.server.identity;

import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.accrete.server.security.Credentials;

/**
 * Stops a node whose cluster has moved without it.
 *
 * <p>A leader records its position beside the credentials, then {@linkplain #check checks} for a
 * move, and only then acknowledges a change to a data set. A move is recorded there before any
 * moved node reads those positions. So either the leader stops, or copies of the folders that lack
 * the change are known to be old. No clock takes part.
 */
public final class MoveFence implements AutoCloseable {
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("move-fence").daemon().factory());
  private final Moves moves;
  private final AddressBook own;
  private final Runnable stop;

  public MoveFence(Credentials credentials, AddressBook own, Runnable stop) throws IOException {
    moves = new Moves(credentials.originalIfVisible());
    this.own = own;
    this.stop = stop;
  }

  /** Refuses a node that has missed a move already, and then checks every second. */
  public void start() throws IOException {
    if (moves.count() > own.number()) {
      throw new IOException(
          ("the cluster has moved, as %s records. Start this node with those credentials, or give a"
                  + " copy of a cluster its own identity with `accrete recover`")
              .formatted(moves.credentials().folder()));
    }
    var _ = timer.scheduleWithFixedDelay(this::check, 1, 1, TimeUnit.SECONDS);
  }

  public void check() {
    try {
      if (moves.count() > own.number()) {
        stop.run();
      }
    } catch (IOException _) {
      // An outage of the credentials' file system must not stop the cluster.
    }
  }

  @Override
  public void close() {
    timer.shutdown();
  }
}
