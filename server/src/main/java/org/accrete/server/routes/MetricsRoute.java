package org.accrete.server.routes;

import static org.accrete.server.routes.Futures.await;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.accrete.client.api.HttpReply;
import org.accrete.control.api.Attendance;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.Refusal;
import org.accrete.core.env.NodeId;
import org.accrete.core.query.QueryState;
import org.accrete.storage.local.BudgetedMemory;

/**
 * {@code /metrics}, for Prometheus. Only a leader knows whether a token has been revoked. Without
 * one, a node says only which nodes answer it, which {@code /health} tells anybody.
 */
final class MetricsRoute {
  /** Prometheus gives up after ten seconds, and would then not hear that the leader is silent. */
  static final Duration PATIENCE = Duration.ofSeconds(9);

  /** A class of its own, so that a node that nobody scrapes never loads the library. */
  private static final class Jvm {
    static final PrometheusRegistry REGISTRY = new PrometheusRegistry();

    static {
      ProcessMetrics.builder().register(REGISTRY);
      JvmMemoryMetrics.builder().register(REGISTRY);
      JvmGarbageCollectorMetrics.builder().register(REGISTRY);
    }
  }

  private final ClusterService service;
  private final LocalNode localNode;
  private final Duration patience;

  MetricsRoute(ClusterService service, LocalNode localNode, Duration patience) {
    this.patience = patience;
    this.service = service;
    this.localNode = localNode;
  }

  void addTo(RouteTable routeTable) {
    routeTable.add("GET", "/metrics", this::scrape);
  }

  private HttpReply scrape(RouteRequest request) {
    MetricSnapshots.Builder metrics = MetricSnapshots.builder();
    int answers = 0;
    long deadline = System.nanoTime() + patience.toNanos();
    try {
      CompletableFuture<ClusterReport> report =
          by(deadline, service.from(request.origin()).cluster());
      Optional<Attendance> leaderless = LeaderWait.unlessAbsent(report, localNode);
      if (leaderless.isPresent()) {
        withoutLeader(leaderless.get()).forEach(metrics::metricSnapshot);
      } else {
        cluster(await(report)).forEach(metrics::metricSnapshot);
        Jvm.REGISTRY.scrape().forEach(metrics::metricSnapshot);
        node().forEach(metrics::metricSnapshot);
        TimeMetrics.of(localNode.time().get()).forEach(metrics::metricSnapshot);
        queries(request.awaitListing(room -> by(deadline, service.queries(room))))
            .forEach(metrics::metricSnapshot);
        answers = 1;
      }
    } catch (Refusal refusal) {
      if (refusal.kind() == Refusal.Kind.UNAUTHENTICATED) {
        throw refusal;
      }
    }
    metrics.metricSnapshot(
        gauge("cluster_answers", "1 if this node got an answer from a leader", answers));

    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, metrics.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new HttpReply(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private static <T> CompletableFuture<T> by(long deadlineNanos, CompletableFuture<T> reply) {
    return reply.copy().orTimeout(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private Stream<GaugeSnapshot> node() {
    BudgetedMemory memory = localNode.memory();
    return Stream.of(
        gauge("node_memory_bytes", "Facts and tables being built, in memory", memory.usedBytes()),
        gauge("node_spilled_bytes", "The same, spilled to disk", memory.spilledBytes()),
        gauge("node_peak_bytes", "The most of both that was ever held", memory.peakBytes()),
        gauge(
            "node_longest_step_seconds",
            "How long a thread has been in one step",
            localNode.longestStep().get().toSeconds()));
  }

  private static Stream<GaugeSnapshot> cluster(ClusterReport status) {
    return Stream.of(
        gauge("epoch", "Rises with every change of members or leader", status.epoch()),
        gauge("partitions", "Partitions of every table", status.partitions()),
        gauge(
            "partitions_under_replicated",
            "Partitions that lack a copy",
            status.copies().incomplete()),
        gauge("partitions_moving", "Partitions being handed over", status.moving()),
        degraded(status.degraded()),
        coordinators(status.coordination().coordinators()),
        voting(status.coordination().voting()),
        missingNodes(
            status.nodes().stream()
                .filter(node -> node.state() == ClusterReport.State.DOWN)
                .map(ClusterReport.NodeStatus::id)),
        lostRelations(status),
        sickNodes(status),
        countByState(
            "nodes",
            ClusterReport.State.values(),
            status.nodes().stream().map(ClusterReport.NodeStatus::state).toList()));
  }

  private static Stream<GaugeSnapshot> withoutLeader(Attendance found) {
    return Stream.of(
        degraded(true),
        coordinators(found.coordinators()),
        voting(found.voting()),
        missingNodes(
            Stream.concat(found.missingCoordinators().stream(), found.missingWorkers().stream())));
  }

  private static GaugeSnapshot degraded(boolean degraded) {
    return gauge(
        "degraded", "1 if a node is sick, or a copy or a vote is missing", degraded ? 1 : 0);
  }

  private static GaugeSnapshot coordinators(int count) {
    return gauge("coordinators", "Coordinators that there should be", count);
  }

  private static GaugeSnapshot voting(int count) {
    return gauge("coordinators_voting", "Coordinators that can vote", count);
  }

  private static GaugeSnapshot missingNodes(Stream<NodeId> nodes) {
    GaugeSnapshot.Builder gauge = named("node_missing", "1 for each node that is down or cut off");
    nodes.forEach(node -> gauge.dataPoint(point(1, Labels.of("node", node.address()))));
    return gauge.build();
  }

  private static GaugeSnapshot lostRelations(ClusterReport status) {
    GaugeSnapshot.Builder gauge =
        named("relation_lost", "1 for each relation of which a part is on no node that is up");
    for (ClusterReport.LostRelation lost : status.copies().lost()) {
      gauge.dataPoint(point(1, Labels.of("dataset", lost.dataset(), "relation", lost.relation())));
    }
    return gauge.build();
  }

  private static GaugeSnapshot sickNodes(ClusterReport status) {
    GaugeSnapshot.Builder gauge = named("node_sick", "1 for each node that is slow or hung");
    for (ClusterReport.NodeStatus node : status.nodes()) {
      node.sickness()
          .map(sickness -> sickness.resource().name().toLowerCase(Locale.ROOT))
          .map(resource ->
              Labels.of("node", node.id().address(), "host", node.host(), "resource", resource))
          .ifPresent(labels -> gauge.dataPoint(point(1, labels)));
    }
    return gauge.build();
  }

  private static Stream<GaugeSnapshot> queries(List<QueryReport> queries) {
    return Stream.of(
        countByState(
            "queries", QueryState.values(), queries.stream().map(QueryReport::state).toList()),
        gauge(
            "query_tuples_joined",
            "Tuples joined by the queries on record",
            queries.stream().mapToLong(QueryReport::tuplesJoined).sum()),
        gauge(
            "query_bytes_sent",
            "Bytes sent by the queries on record",
            queries.stream().mapToLong(QueryReport::bytesSent).sum()),
        gauge(
            "query_recoveries",
            "Faults that the queries on record lived through",
            queries.stream().mapToLong(query -> query.recoveries().size()).sum()));
  }

  private static GaugeSnapshot gauge(String name, String help, long value) {
    return named(name, help).dataPoint(point(value, Labels.EMPTY)).build();
  }

  private static <S extends Enum<S>> GaugeSnapshot countByState(
      String name, S[] states, List<S> present) {
    GaugeSnapshot.Builder gauge = named(name, "How many " + name + " are in each state");
    for (S state : states) {
      Labels labels = Labels.of("state", state.name().toLowerCase(Locale.ROOT));
      gauge.dataPoint(point(Collections.frequency(present, state), labels));
    }
    return gauge.build();
  }

  private static GaugeSnapshot.Builder named(String name, String help) {
    return GaugeSnapshot.builder().name("accrete_" + name).help(help);
  }

  private static GaugeDataPointSnapshot point(long value, Labels labels) {
    return GaugeDataPointSnapshot.builder().value((double) value).labels(labels).build();
  }
}
