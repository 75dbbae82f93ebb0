package org.accrete.server.routes;

import static org.accrete.server.routes.Futures.await;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.VersionInfo;
import org.accrete.client.api.ViewInfo;
import org.accrete.control.api.Attendance;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Versioned;
import org.accrete.core.env.NodeId;

/** Nodes and data sets. */
final class ClusterRoutes {
  private final ClusterService service;

  private final LocalNode localNode;
  private volatile boolean formed;

  ClusterRoutes(ClusterService service, LocalNode localNode) {
    this.service = service;

    this.localNode = localNode;
    formed = localNode.expectedNodes() <= 1;
  }

  void addTo(RouteTable routeTable) {
    routeTable.add("GET", "/api/v1/cluster", this::statusIfLed);
    routeTable.add("GET", "/api/v1/readiness", _ -> readiness());
    routeTable.add("POST", "/api/v1/nodes/{node}/drain", request -> drain(request, true));
    routeTable.add("DELETE", "/api/v1/nodes/{node}/drain", request -> drain(request, false));

    routeTable.add(
        "GET",
        "/api/v1/nodes/{node}/drain",
        request -> version(new Versioned.Drain(node(request))));
    routeTable.add(
        "GET", "/api/v1/datasets", request -> new DatasetInfo.Listing(datasets(request)));
    routeTable.add("GET", "/api/v1/datasets/{dataset}", this::dataset);
    routeTable.add("DELETE", "/api/v1/datasets/{dataset}", this::drop);
    routeTable.add(
        "GET",
        "/api/v1/datasets/{dataset}/version",
        request -> version(new Versioned.Dataset(request.text("dataset"))));
    routeTable.add("DELETE", "/api/v1/datasets/{dataset}/relations/{relation}", this::dropRelation);
    routeTable.add("GET", "/api/v1/datasets/{dataset}/views", this::views);
    routeTable.add("DELETE", "/api/v1/datasets/{dataset}/views/{view}", this::dropViews);
  }

  /** The first table waits for the expected nodes, or its files would all have to move. */
  void mustHaveFormed() {
    formed = formed || status().ready();
    if (!formed) {
      throw Refusal.unavailable(
          "the cluster is waiting for " + localNode.expectedNodes() + " nodes to come up");
    }
  }

  private Object statusIfLed(RouteRequest request) {
    CompletableFuture<ClusterReport> report = service.from(request.origin()).cluster();
    Attendance found = LeaderWait.unlessAbsent(report, localNode).orElse(null);
    if (found == null) {
      return ClusterResponses.cluster(await(report), localNode);
    }
    return HttpReply.of(
        found.lacksQuorum() && !found.starting()
            ? ErrorResponse.Kind.NO_QUORUM
            : ErrorResponse.Kind.UNAVAILABLE,
        localNode.withObstacle(found.describe()));
  }

  private Object readiness() {
    await(service.admit());
    if (localNode.sick().getAsBoolean()) {
      return HttpReply.of(
          ErrorResponse.Kind.SICK, "node " + localNode.self() + " is sick; use another");
    }
    return RouteTable.DONE;
  }

  private ClusterStatus status() {
    return ClusterResponses.cluster(await(service.cluster()), localNode);
  }

  private ClusterStatus drain(RouteRequest request, boolean draining) {
    request.mustBeOperator("drain a node");
    await(service.from(request.origin()).drain(request.caller(), node(request), draining));
    return status();
  }

  private NodeId node(RouteRequest request) {
    return localNode.addresses().nodeAt(request.text("node"));
  }

  private HttpReply version(Versioned subject) {
    long version = await(service.version(subject));
    return HttpReply.json(new VersionInfo(Long.toString(version)), version);
  }

  private List<DatasetInfo> datasets(RouteRequest request) {
    return request.<List<DatasetStatus>>awaitListing(service::datasets).stream()
        .map(ClusterResponses::dataset)
        .toList();
  }

  private HttpReply dataset(RouteRequest request) {
    DatasetStatus status = named(request);
    return HttpReply.json(ClusterResponses.dataset(status), status.version());
  }

  private DatasetStatus named(RouteRequest request) {
    return VersionRoutes.named(request, service);
  }

  private ViewInfo.Listing views(RouteRequest request) {
    return new ViewInfo.Listing(
        named(request).views().stream()
            .map(view ->
                new ViewInfo(
                    view.id(), view.description(), view.relations(), view.rows(), view.bytes()))
            .toList());
  }

  private Object dropViews(RouteRequest request) {
    String view = request.text("view");
    if (!view.matches("all|\\d{1,18}")) {
      throw Refusal.notFound("there is no view " + view + "; give one's id, or all");
    }
    Optional<Long> id = Optional.of(view).filter(text -> !text.equals("all")).map(Long::valueOf);
    await(
        service
            .from(request.origin())
            .dropViews(request.caller(), request.requestId(), request.text("dataset"), id));
    return RouteTable.DONE;
  }

  private Object dropRelation(RouteRequest request) {
    await(
        service
            .from(request.origin())
            .dropRelation(
                request.caller(),
                request.requestId(),
                request.text("dataset"),
                request.text("relation")));
    return RouteTable.DONE;
  }

  private Object drop(RouteRequest request) {
    await(
        service
            .from(request.origin())
            .drop(request.caller(), request.requestId(), request.text("dataset")));
    return RouteTable.DONE;
  }
}
