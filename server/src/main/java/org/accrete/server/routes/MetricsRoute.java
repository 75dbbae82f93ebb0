package org.accrete.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.accrete.server.routes.Futures.await;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.accrete.client.api.HttpReply;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.Refusal;
import org.accrete.core.query.QueryState;
import org.accrete.storage.local.BudgetedMemory;

/** {@code /metrics}, in Prometheus's text format: this process, and the cluster if it answers. */
final class MetricsRoute {
  private final ClusterService service;
  private final BudgetedMemory memory;
  private final Supplier<Duration> longestStep;

  MetricsRoute(ClusterService service, LocalNode localNode) {
    memory = localNode.memory();
    longestStep = localNode.longestStep();
    this.service = service;
  }

  void addTo(RouteTable routeTable) {
    routeTable.add("GET", "/metrics", _ -> scrape());
  }

  private HttpReply scrape() {
    Page page = new Page();
    process(page);
    boolean answers = true;
    try {
      cluster(page, await(service.cluster()));
      queries(page, await(service.queries()));
    } catch (Refusal _) {
      answers = false;
    }
    page.one("cluster_answers", "1 if this node got an answer from a leader", answers ? 1 : 0);
    return new HttpReply(200, "text/plain; version=0.0.4", page.text.toString().getBytes(UTF_8));
  }

  private void process(Page page) {
    Runtime runtime = Runtime.getRuntime();
    Duration busy = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    long collectingMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    page.one("node_cpu_seconds_total", "Processor time of this node", busy.toMillis() / 1e3);
    page.one("node_gc_seconds_total", "Time spent collecting garbage", collectingMillis / 1e3);
    page.one("node_memory_bytes", "Facts and tables being built, in memory", memory.usedBytes());
    page.one("node_spilled_bytes", "The same, spilled to disk", memory.spilledBytes());
    page.one("node_peak_bytes", "The most of both that was ever held", memory.peakBytes());
    page.one(
        "node_longest_step_seconds",
        "How long a thread has been in one step",
        longestStep.get().toSeconds());
    page.one("node_heap_bytes", "Heap in use", runtime.totalMemory() - runtime.freeMemory());
  }

  private static void cluster(Page page, ClusterReport status) {
    page.one("epoch", "Rises with every change of members or leader", status.epoch());
    page.one("partitions", "Partitions of every table", status.partitions());
    page.one(
        "partitions_under_replicated", "Partitions that lack a copy", status.underReplicated());
    page.one("partitions_moving", "Partitions being handed over", status.moving());
    page.one(
        "degraded",
        "1 if a partition lacks a copy, or a coordinator cannot vote",
        status.degraded() ? 1 : 0);
    page.one(
        "coordinators", "Coordinators that there should be", status.coordination().coordinators());
    page.one("coordinators_voting", "Those that can vote", status.coordination().voting());
    page.byState(
        "nodes",
        ClusterReport.State.values(),
        status.nodes().stream().map(ClusterReport.NodeStatus::state).toList());
  }

  private static void queries(Page page, List<QueryReport> queries) {
    page.byState("queries", QueryState.values(), queries.stream().map(QueryReport::state).toList());
    page.one(
        "query_tuples_joined",
        "Tuples joined by the queries on record",
        queries.stream().mapToLong(QueryReport::tuplesJoined).sum());
    page.one(
        "query_bytes_sent",
        "Bytes sent by the queries on record",
        queries.stream().mapToLong(QueryReport::bytesSent).sum());
    page.one(
        "query_recoveries",
        "Faults that the queries on record lived through",
        queries.stream().mapToLong(query -> query.recoveries().size()).sum());
  }

  private static final class Page {
    private final StringBuilder text = new StringBuilder();

    void one(String name, String help, Number value) {
      describe(name, help);
      text.append("accrete_%s %s\n".formatted(name, value));
    }

    <S extends Enum<S>> void byState(String name, S[] states, List<S> present) {
      describe(name, "How many " + name + " are in each state");
      for (S state : states) {
        String label = state.name().toLowerCase(Locale.ROOT);
        int count = Collections.frequency(present, state);
        text.append("accrete_%s{state=\"%s\"} %s\n".formatted(name, label, count));
      }
    }

    private void describe(String name, String help) {
      String type = name.endsWith("_total") ? "counter" : "gauge";
      text.append(
          "# HELP accrete_%s %s.\n# TYPE accrete_%s %s\n".formatted(name, help, name, type));
    }
  }
}
