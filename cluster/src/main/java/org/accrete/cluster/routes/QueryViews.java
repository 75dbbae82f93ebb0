package org.accrete.cluster.routes;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.base.columns.Digest;
import org.accrete.cluster.api.Output;
import org.accrete.cluster.api.QueryStatus;
import org.accrete.control.api.QueryStatus.Count;
import org.accrete.control.api.QueryStatus.Stage;
import org.accrete.engine.port.Progress;
import org.jspecify.annotations.Nullable;

/** A query's status as the API shows it. */
final class QueryViews {
  private QueryViews() {}

  static QueryStatus status(
      org.accrete.control.api.QueryStatus status, Optional<Answers.Compiled> result) {
    Map<String, Output> brief = new LinkedHashMap<>();
    for (var output : status.outputs()) {
      String digest = Digest.format(output.digest());
      brief.put(output.relation(), new Output(output.rows(), digest, List.of(), List.of()));
    }
    return new QueryStatus(
        Long.toString(status.id()),
        status.state(),
        status.reason().isEmpty() ? null : status.reason(),
        status.seconds(),
        status.tuplesJoined(),
        status.bytesSent(),
        status.recoveries().stream()
            .map(each ->
                new QueryStatus.Recovery(each.cause(), each.lostSeconds(), each.atSeconds()))
            .toList(),
        result.map(Answers.Compiled::outputs).orElse(brief),
        result.map(found -> found.sizes(brief)).orElse(Map.of()),
        status.analyst(),
        status.programName(),
        status.dataset().orElse(null),
        status.submittedAtMillis(),
        running(status.stages()),
        status.stages().stream().map(QueryViews::stage).toList());
  }

  private static QueryStatus.Stage stage(Stage stage) {
    return new QueryStatus.Stage(
        stage.title(),
        stage.atSeconds(),
        stage.seconds(),
        stage.sealed(),
        stage.hubs(),
        stage.strain().work(),
        stage.strain().busiestWork(),
        stage.strain().peakBytes(),
        rules(stage));
  }

  private static QueryStatus.@Nullable Running running(List<Stage> stages) {
    if (stages.isEmpty() || stages.getLast().progress().isEmpty()) {
      return null;
    }
    Stage stage = stages.getLast();
    Progress progress = stage.progress().orElseThrow();
    return new QueryStatus.Running(
        stage.title(),
        stages.size() - 1,
        stage.rowsByRelation().stream().mapToLong(Count::count).sum(),
        progress.pending(),
        progress.memoryBytes(),
        rules(stage),
        progress.nodes().stream().map(QueryViews::node).toList());
  }

  private static List<QueryStatus.RuleLoad> rules(Stage stage) {
    return stage.joinedByRule().stream()
        .map(rule -> new QueryStatus.RuleLoad(rule.name(), rule.count()))
        .toList();
  }

  private static QueryStatus.NodeLoad node(Progress.NodeLoad load) {
    return new QueryStatus.NodeLoad(
        load.node().address(),
        load.joined(),
        load.merged(),
        load.busyNanos() / 1e9,
        load.pending());
  }
}
