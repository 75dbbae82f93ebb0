package org.accrete.server.routes;

import static org.accrete.server.routes.Futures.await;

import java.util.ArrayList;
import java.util.List;
import org.accrete.client.api.QuerySubmission;
import org.accrete.client.api.RefreshStatus;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.RefreshReport;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Save;

/** Beginning, watching and explaining a refresh. To cancel one, cancel its running query. */
record RefreshRoutes(ClusterService service, QueryRoutes queries) {

  void addTo(RouteTable routeTable) {
    routeTable.add("POST", "/api/v1/datasets/{dataset}/refresh", this::begin);
    routeTable.add("GET", "/api/v1/datasets/{dataset}/refresh", this::explain);
    routeTable.add("GET", "/api/v1/refreshes/{refresh}", this::status);
  }

  private RefreshStatus begin(RouteRequest request) {
    return view(
        request,
        await(
            service
                .from(request.origin())
                .refresh(request.caller(), request.requestId(), request.text("dataset"))));
  }

  private RefreshStatus status(RouteRequest request) {
    return view(
        request,
        await(
            service
                .from(request.origin())
                .awaitRefresh(request.id("refresh"), QueryRoutes.waitOf(request))));
  }

  private QuerySubmission.Explanation explain(RouteRequest request) {
    String dataset = request.text("dataset");
    ClusterService own = service.from(request.origin());
    List<String> plans = new ArrayList<>();
    for (Save save : await(own.saves(dataset))) {
      if (save.isStale()) {
        plans.add("== " + String.join(", ", save.relations()) + "\n" + planOf(save, request));
      }
    }
    return new QuerySubmission.Explanation(
        plans.isEmpty() ? "Nothing in " + dataset + " is stale.\n" : String.join("\n", plans));
  }

  private String planOf(Save save, RouteRequest request) {
    try {
      return await(
          service
              .from(request.origin())
              .explainRefresh(request.caller(), request.text("dataset"), save.version()));
    } catch (Refusal refusal) {
      if (refusal.kind().isWorthRepeating()) {
        throw refusal;
      }
      return "It cannot be refreshed: " + refusal.getMessage() + "\n";
    }
  }

  private RefreshStatus view(RouteRequest request, RefreshReport report) {
    return new RefreshStatus(
        Long.toString(report.id()),
        report.dataset(),
        report.state(),
        report.reason().isEmpty() ? null : report.reason(),
        report.queries().stream().map(query -> queries.view(request, query)).toList(),
        report.refreshed(),
        report.skipped(),
        report.notes());
  }
}
