package org.accrete.server.identity;

import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.accrete.server.security.Credentials;

/**
 * Stops a node whose cluster has moved, or has been recovered, without it.
 *
 * <p>A leader records its position beside the credentials, then {@linkplain #check checks} for a
 * move, and only then acknowledges a change to a data set. A move is recorded there before any
 * moved node reads those positions. So either the leader stops, or copies of the folders that lack
 * the change are known to be old. No clock takes part. While the credentials cannot be read,
 * nothing is acknowledged.
 */
public final class MoveFence implements AutoCloseable {
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("move-fence").daemon().factory());
  private final Credentials given;
  private final Credentials original;
  private final AddressBook own;
  private final long cluster;
  private final Runnable stop;

  public MoveFence(Credentials credentials, AddressBook own, Runnable stop) throws IOException {
    given = credentials;
    original = credentials.originalIfVisible();
    cluster = credentials.lineage().cluster();
    this.own = own;
    this.stop = stop;
  }

  /** Refuses a node that has missed a move already, and then checks every second. */
  public void start() throws IOException {
    if (new Moves(original).count() > own.number()) {
      throw new IOException(
          ("the cluster has moved, as %s records. Start this node with those credentials, or give a"
                  + " copy of a cluster its own identity with `accrete recover`")
              .formatted(original.folder()));
    }
    var _ = timer.scheduleWithFixedDelay(this::poll, 1, 1, TimeUnit.SECONDS);
  }

  /** Returns only if the credentials were read, and show no move that this node has missed. */
  public void check() throws IOException {
    // An original may be deleted once it has been copied. The MoveMarker guards nodes on copies.
    Credentials credentials = original.exist() ? original : given;
    int count = new Moves(credentials).count();
    long current = credentials.lineage().cluster();
    // A volume that is not mounted looks like a folder with no moves.
    if (!credentials.exist()) {
      throw new IOException("there are no credentials in " + credentials.folder());
    } else if (count > own.number() || (current != cluster && current != 0)) {
      stop.run();
    }
    if (count != own.number() || current != cluster) {
      throw new IOException("the credentials in " + credentials.folder() + " have changed");
    }
  }

  private void poll() {
    try {
      check();
    } catch (IOException _) {
      // A leader checks again before it acknowledges a change.
    }
  }

  @Override
  public void close() {
    timer.shutdown();
  }
}
