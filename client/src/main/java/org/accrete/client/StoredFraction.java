package org.accrete.client;

import java.time.Duration;
import org.accrete.client.api.LoadApi;

/**
 * Tells the cluster how much of a load is stored, which only the client knows, so that others can
 * watch. The load neither waits for that nor fails with it. Safe for any thread.
 */
final class StoredFraction {
  private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(1);

  private final ClusterConnection connection;
  private final String load;
  private long toldNanos = System.nanoTime();
  private boolean isTelling;

  /** {@code load} is the load's path. */
  StoredFraction(ClusterConnection connection, String load) {
    this.connection = connection;
    this.load = load;
  }

  synchronized void update(double fraction) {
    if (!isTelling && System.nanoTime() - toldNanos >= BETWEEN_REPORTS.toNanos()) {
      isTelling = true;
      toldNanos = System.nanoTime();
      Thread.ofPlatform().name("load-progress").daemon().start(() -> tell(fraction));
    }
  }

  private void tell(double fraction) {
    // As costly, like the load's own requests, so that it changes no patience with busy nodes.
    ApiRequest report = ApiRequest.post(load + "/progress", new LoadApi.Progress(fraction));
    try {
      connection.call(report.asCostly(), 0);
    } catch (ClusterError _) {
      // If it matters, the load's own requests meet the same.
    } finally {
      synchronized (this) {
        isTelling = false;
      }
    }
  }
}
