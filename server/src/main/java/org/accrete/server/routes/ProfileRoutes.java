package org.accrete.server.routes;

import static org.accrete.server.routes.Futures.await;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.client.api.QueryProfile;
import org.accrete.client.api.QueryTimeline;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Profile;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.Timeline;
import org.accrete.core.env.NodeId;

/** Where a query's time went: by rule, by machine, and over time. */
record ProfileRoutes(ClusterService service) {
  void addTo(RouteTable routeTable) {
    routeTable.add("GET", "/api/v1/queries/{query}/profile", this::profile);
    routeTable.add(
        "GET", "/api/v1/queries/{query}/timeline", request -> timeline(request.id("query")));
  }

  private QueryProfile profile(RouteRequest request) {
    long query = request.id("query");
    Profile profile = await(service.profile(query));
    List<QueryProfile.Line> lines = new ArrayList<>();

    for (Profile.RuleCost cost : profile.rules()) {
      Integer line = cost.line() == 0 ? null : cost.line();
      lines.add(
          new QueryProfile.Line(
              cost.rule(), line, cost.nanos() / 1e9, cost.derived(), cost.joined()));
    }
    QueryReport status = await(service.status(query));
    return new QueryProfile(
        Long.toString(query),
        status.seconds(),
        profile.busyNanos() / 1e9,
        lines,
        status.stages().stream().map(QueryResponses::stage).toList(),
        QueryResponses.recoveries(status),
        status.secondsBetweenStages(),
        TimeResponses.survey(service, request, () -> await(service.phases(query))).orElse(null));
  }

  private QueryTimeline timeline(long query) {
    Timeline timeline = await(service.timeline(query));
    List<QueryTimeline.Sample> samples = new ArrayList<>();
    long fromMillis = 0;
    for (Timeline.Sample sample : timeline.samples()) {
      byte[] percent = Arrays.copyOf(sample.busyPercent(), timeline.nodes().size());
      List<Double> busy =
          IntStream.range(0, percent.length).mapToObj(node -> percent[node] / 100.0).toList();
      double rate = 1e3 * sample.newFacts() / Math.max(1, sample.atMillis() - fromMillis);
      samples.add(new QueryTimeline.Sample(sample.atMillis() / 1e3, rate, sample.pending(), busy));
      fromMillis = sample.atMillis();
    }
    return new QueryTimeline(timeline.nodes().stream().map(NodeId::address).toList(), samples);
  }
}
