package org.accrete.server.routes;

import static org.accrete.server.routes.Futures.await;

import java.util.List;
import org.accrete.client.api.LoadApi;
import org.accrete.client.api.LoadInfo;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.LoadStatus;

/** How loads are doing. Like queries, they can be watched by anyone who has a token. */
record LoadStatusRoutes(ClusterService service) {
  void addTo(RouteTable routeTable) {
    routeTable.add("GET", "/api/v1/loads", this::list);
    routeTable.add("GET", "/api/v1/loads/{load}", request -> info(find(request)));
    routeTable.add("GET", "/api/v1/loads/{load}/profile", this::profile);
    routeTable.add("POST", "/api/v1/loads/{load}/progress", this::noteStored);
  }

  private LoadInfo.Listing list(RouteRequest request) {
    List<LoadStatus> loads =
        request.awaitListing(reserve -> service.loads(request.optional("dataset"), reserve));
    return new LoadInfo.Listing(loads.reversed().stream().map(LoadStatusRoutes::info).toList());
  }

  private LoadStatus find(RouteRequest request) {
    return await(service.loadStatus(request.caller(), request.id("load")));
  }

  private LoadInfo.Profile profile(RouteRequest request) {
    LoadStatus load = find(request);
    return new LoadInfo.Profile(
        info(load), TimeResponses.survey(service, request, load::times).orElse(null));
  }

  private Object noteStored(RouteRequest request) {
    double stored = request.json(LoadApi.Progress.class).stored();
    await(service.noteStored(request.caller(), request.id("load"), stored));
    return RouteTable.DONE;
  }

  private static LoadInfo info(LoadStatus load) {
    return new LoadInfo(
        Long.toString(load.id()),
        load.dataset(),
        load.owner(),
        LoadInfo.Phase.valueOf(load.phase().name()),
        load.done().orElse(null),
        load.reason().orElse(null),
        load.times().millis() / 1e3,
        load.rows(),
        load.times().phases().stream()
            .map(each ->
                new LoadInfo.Span(each.title(), each.fromMillis() / 1e3, each.millis() / 1e3))
            .toList(),
        load.recoveries().stream()
            .map(each -> new LoadInfo.Recovery(each.cause(), each.atMillis() / 1e3))
            .toList(),
        load.remadeBlocks(),
        load.complete(),
        load.resources().networkBytes(),
        load.resources().diskBytes(),
        load.resources().cpuSeconds());
  }
}
