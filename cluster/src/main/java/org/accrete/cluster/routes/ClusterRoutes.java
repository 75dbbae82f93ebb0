package org.accrete.cluster.routes;

import static org.accrete.cluster.routes.Futures.await;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.accrete.base.world.NodeId;
import org.accrete.cluster.api.ClusterStatus;
import org.accrete.cluster.api.Dataset;
import org.accrete.cluster.api.Token;
import org.accrete.cluster.security.Tokens;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Service;

/** Nodes, data sets and tokens. */
final class ClusterRoutes {
  private final Service service;
  private final Tokens tokens;
  private final Site site;
  private volatile boolean formed;

  ClusterRoutes(Service service, Tokens tokens, Site site) {
    this.service = service;
    this.tokens = tokens;
    this.site = site;
    formed = site.expectedNodes() <= 1;
  }

  void addTo(RouteTable routeTable) {
    routeTable.add("GET", "/api/v1/cluster", _ -> status());
    routeTable.add("POST", "/api/v1/nodes/{node}/drain", request -> drain(request, true));
    routeTable.add("DELETE", "/api/v1/nodes/{node}/drain", request -> drain(request, false));
    routeTable.add("POST", "/api/v1/tokens", this::mint);
    routeTable.add("GET", "/api/v1/datasets", _ -> new Dataset.Listing(datasets()));
    routeTable.add("GET", "/api/v1/datasets/{dataset}", this::dataset);
    routeTable.add("DELETE", "/api/v1/datasets/{dataset}", this::drop);
  }

  /** The first table fixes the number of partitions, so it waits for the expected nodes. */
  void mustHaveFormed() {
    formed = formed || status().ready();
    if (!formed) {
      throw Refusal.unavailable(
          "the cluster is waiting for " + site.expectedNodes() + " nodes to come up");
    }
  }

  private ClusterStatus status() {
    return Views.cluster(await(service.cluster()), site);
  }

  private ClusterStatus drain(Request request, boolean draining) {
    request.mustBeOperator("drain a node");
    await(service.drain(request.caller(), new NodeId(request.text("node")), draining));
    return status();
  }

  private Token mint(Request request) {
    request.mustBeOperator("make tokens");
    Token.Request wanted = request.json(Token.Request.class);
    if (wanted.analyst().equals(Caller.OPERATOR.analyst())) {
      throw Refusal.badRequest("that name is the operator's; choose another");
    }
    Optional<Instant> expiry =
        Optional.ofNullable(wanted.days()).map(days -> Instant.now().plus(Duration.ofDays(days)));
    return new Token(wanted.analyst(), tokens.mint(wanted.analyst(), expiry));
  }

  private List<Dataset> datasets() {
    return await(service.datasets()).stream().map(Views::dataset).toList();
  }

  private Dataset dataset(Request request) {
    String name = request.text("dataset");
    return datasets().stream()
        .filter(dataset -> dataset.name().equals(name))
        .findFirst()
        .orElseThrow(() -> Refusal.notFound("there is no data set " + name));
  }

  private Object drop(Request request) {
    String requestId = request.optional("request_id").orElseGet(() -> UUID.randomUUID().toString());
    await(service.drop(request.caller(), requestId, request.text("dataset")));
    return RouteTable.DONE;
  }
}
