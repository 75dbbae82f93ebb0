package org.accrete.cluster;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import org.accrete.control.api.ClusterStatus;
import org.accrete.control.api.QueryStatus;
import org.accrete.control.api.Service;
import org.accrete.control.port.Consensus;

/**
 * Writes what happens to nodes and queries into the leader's log. The control plane has no log of
 * its own, so this looks twice a second and reports what has changed.
 */
final class Chronicle implements AutoCloseable {
  private static final Logger LOG = Logger.getLogger(Chronicle.class.getName());
  private static final long PERIOD_MILLIS = 500;

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("chronicle").daemon().factory());
  private final Service service;
  private final Consensus consensus;
  private Map<String, String> told = Map.of();

  Chronicle(Service service, Consensus consensus) {
    this.service = service;
    this.consensus = consensus;
    var _ = timer.scheduleWithFixedDelay(this::look, 0, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void look() {
    if (consensus.leadingTerm().isEmpty()) {
      told = Map.of();
      return;
    }
    Map<String, String> now = new LinkedHashMap<>();
    Set<String> old = new HashSet<>();
    try {
      describe(service.cluster().join(), now);
      for (QueryStatus query : service.queries().join()) {
        String subject =
            "query %d (%s, by %s)".formatted(query.id(), query.programName(), query.analyst());
        now.put(subject, describe(query));
        if (told.isEmpty() && query.state().ended()) {
          old.add(subject);
        }
      }
    } catch (CompletionException _) {
      return; // Deposed since the look began.
    }
    now.forEach((subject, state) -> {
      if (!state.equals(told.get(subject)) && !old.contains(subject)) {
        LOG.info(subject + ": " + state);
      }
    });
    told = now;
  }

  private static void describe(ClusterStatus cluster, Map<String, String> states) {
    for (ClusterStatus.NodeStatus node : cluster.nodes()) {
      states.put("node " + node.id(), name(node.state()) + (node.draining() ? ", draining" : ""));
    }
    states.put("epoch", Long.toString(cluster.epoch()));
    states.put(
        "copies", cluster.underReplicated() == 0 ? "all there" : "some are being made again");
  }

  private static String describe(QueryStatus query) {
    StringBuilder text = new StringBuilder(name(query.state()));
    if (query.state().ended()) {
      text.append(String.format(Locale.ROOT, " after %.1f s", query.seconds()));
    }
    if (!query.reason().isEmpty()) {
      text.append("; ").append(query.reason());
    }
    return text.toString();
  }

  private static String name(Enum<?> state) {
    return state.name().toLowerCase(Locale.ROOT);
  }
}
