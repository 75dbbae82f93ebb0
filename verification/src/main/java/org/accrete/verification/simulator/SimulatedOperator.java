package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Origin;
import org.accrete.core.table.Part;
import org.accrete.verification.simulator.promises.Observation;

/** Looks after the cluster between the analysts' spells of work, and knows what is really alive. */
record SimulatedOperator(SimulatedCluster cluster, SimulatedClient client, PromiseMonitor monitor) {
  /**
   * Waits until every node is known for what it is and owns partitions, or until the time is up.
   */
  CompletableFuture<Void> settle(long nanos) {
    long deadline = cluster.timeline.now() + nanos;
    Predicate<ClusterReport> settled =
        status ->
            status.copies().incomplete() == 0
                && status.moving() == 0
                && status.nodes().size() == cluster.machines.size()
                && status.nodes().stream().allMatch(this::isAsReported);
    return client
        .poll(
            "the cluster to settle",
            ClusterService::cluster,
            settled.or(_ -> cluster.timeline.now() > deadline))
        .thenAccept(
            status -> monitor.observe(new Observation.Settled(status, cluster.alive().size())))
        .thenRun(() -> cluster.timeline.log("the cluster has settled"));
  }

  /** Compares the status with the disks. No load or save may be under way. */
  CompletableFuture<Void> countCopies() {
    PartCopies copies = new PartCopies(cluster);
    return client
        .poll("every copy", ClusterService::cluster, status -> status.copies().incomplete() == 0)
        .thenAccept(status -> {
          for (Part part : copies.stored()) {
            monitor.observe(
                new Observation.CopiesCounted(
                    part, copies.hosts(part), status.copies().possible()));
          }
        });
  }

  CompletableFuture<Void> listQueries() {
    return client
        .call("the list of queries", ClusterService::queries)
        .thenAccept(all -> monitor.observe(new Observation.Listed(all)));
  }

  /** Deletes every query and data set, and sees what is left when the nodes have had time. */
  CompletableFuture<Void> deleteEverything(long nanos) {
    long deadline = cluster.timeline.now() + nanos;
    CompletableFuture<Void> forgotten =
        client
            .call("the list of queries", ClusterService::queries)
            .thenCompose(queries ->
                all(
                    queries.stream()
                        .map(query ->
                            client.call(
                                "forgetting",
                                service -> service.forget(Caller.OPERATOR, query.id())))));
    CompletableFuture<Void> dropped =
        client
            .call("the list of data sets", ClusterService::datasets)
            .thenCompose(datasets ->
                all(
                    datasets.stream()
                        .map(dataset ->
                            client.call(
                                "dropping",
                                service ->
                                    service
                                        .from(
                                            Origin.of(Caller.OPERATOR, 0)
                                                .decidedOn(dataset.version()))
                                        .drop(Caller.OPERATOR, dataset.name(), dataset.name())))));
    return CompletableFuture.allOf(forgotten, dropped).thenCompose(_ -> inspect(deadline));
  }

  static CompletableFuture<Void> all(Stream<CompletableFuture<Void>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> inspect(long deadline) {
    long memoryBytes =
        cluster.machines.stream()
            .flatMap(machine -> machine.incarnation().stream())
            .mapToLong(incarnation -> incarnation.memory().allocatedBytes())
            .sum();
    List<String> files =
        cluster.alive().stream()
            .flatMap(machine -> machine.disk.names().stream().map(file -> machine + "/" + file))
            .toList();
    if ((memoryBytes > 0 || !files.isEmpty()) && cluster.timeline.now() < deadline) {
      return client.sleep(SECOND / 5).thenCompose(_ -> inspect(deadline));
    }
    monitor.observe(new Observation.Emptied(memoryBytes, files));
    return CompletableFuture.completedFuture(null);
  }

  private boolean isAsReported(ClusterReport.NodeStatus node) {
    return cluster
        .machine(node.id())
        .incarnation()
        .map(incarnation ->
            node.state() == ClusterReport.State.UP && incarnation.pid() == node.pid())
        .orElse(node.state() == ClusterReport.State.DOWN);
  }
}
