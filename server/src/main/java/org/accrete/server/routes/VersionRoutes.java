package org.accrete.server.routes;

import static org.accrete.server.routes.Futures.await;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.client.api.DatasetDescription;
import org.accrete.client.api.Provenance;
import org.accrete.client.api.RecipeInfo;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Save;

/** Tags, and where a data set or an answer came from. */
record VersionRoutes(ClusterService service) {

  void addTo(RouteTable routeTable) {
    routeTable.add("POST", "/api/v1/datasets/{dataset}/tags/{tag}", this::tag);
    routeTable.add("DELETE", "/api/v1/datasets/{dataset}/tags/{tag}", this::untag);
    routeTable.add("GET", "/api/v1/datasets/{dataset}/description", this::describe);
    routeTable.add("GET", "/api/v1/queries/{query}/provenance", this::provenance);
  }

  private Object tag(RouteRequest request) {
    await(
        service
            .from(request.origin())
            .tag(
                request.caller(),
                request.requestId(),
                request.text("dataset"),
                request.text("tag")));
    return RouteTable.DONE;
  }

  private Object untag(RouteRequest request) {
    await(
        service
            .from(request.origin())
            .untag(
                request.caller(),
                request.requestId(),
                request.text("dataset"),
                request.text("tag")));
    return RouteTable.DONE;
  }

  private DatasetDescription describe(RouteRequest request) {
    DatasetStatus status = named(request, service);
    Map<Long, List<String>> saved = new TreeMap<>();
    status.relations().stream()
        .filter(each -> each.provenance().saved())
        .forEach(each ->
            saved
                .computeIfAbsent(each.provenance().created(), _ -> new ArrayList<>())
                .add(each.schema().relation()));
    List<Save> saves = await(service.saves(status.name()));
    if (!saves.stream().map(Save::version).toList().equals(List.copyOf(saved.keySet()))) {
      throw Refusal.unavailable("data set " + status.name() + " is changing");
    }
    RecipeRoutes recipes = new RecipeRoutes(service);
    List<DatasetDescription.Made> made = new ArrayList<>();
    long textBytes = 0;
    for (Save save : saves) {
      RecipeInfo recipe = recipes.fetch(request, save.version(), textBytes + save.bytes());
      textBytes += recipe.submission().program().text().length();
      made.add(
          new DatasetDescription.Made(
              save.relations(), recipe.version(), recipe.submission(), recipe.inputs()));
    }
    return new DatasetDescription(ClusterResponses.dataset(status), made);
  }

  private Provenance provenance(RouteRequest request) {
    long query = request.id("query");
    var cluster = service.cluster();
    var submission = service.submission(query);
    var inputs = service.inputs(query);
    return new Provenance(
        await(cluster).coordination().clusterId(),
        Long.toString(query),
        Invocations.info(await(submission)),
        await(inputs).read().stream().map(RecipeRoutes::info).toList(),
        null);
  }

  /** The data set or tag that the request's path names. */
  static DatasetStatus named(RouteRequest request, ClusterService service) {
    return request.awaitListing(reserve -> service.dataset(request.text("dataset"), reserve));
  }
}
