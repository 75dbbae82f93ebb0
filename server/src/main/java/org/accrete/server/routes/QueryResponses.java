package org.accrete.server.routes;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.QueryStatus;
import org.accrete.control.api.QueryReport.Count;
import org.accrete.control.api.QueryReport.Stage;
import org.accrete.core.columns.Digest;
import org.accrete.runtime.port.StageProgress;
import org.jspecify.annotations.Nullable;

/** A query's status as the API shows it. */
final class QueryResponses {
  private QueryResponses() {}

  static QueryStatus status(
      org.accrete.control.api.QueryReport status,
      Optional<ResultCache.CachedResult> result,
      List<ErrorResponse.Diagnostic> warnings) {
    Map<String, OutputInfo> brief = new LinkedHashMap<>();
    for (var output : status.outputs()) {
      String digest = Digest.format(output.digest());
      brief.put(output.relation(), new OutputInfo(output.rows(), digest, List.of(), List.of()));
    }
    return new QueryStatus(
        Long.toString(status.id()),
        status.state(),
        status.reason().isEmpty() ? null : status.reason(),
        status.save(),
        status.seconds(),
        status.tuplesJoined(),
        status.bytesSent(),
        status.resources().networkBytes(),
        status.resources().diskBytes(),
        status.resources().cpuSeconds(),
        recoveries(status),
        result.map(ResultCache.CachedResult::outputs).orElse(brief),
        result.map(found -> found.sizes(brief)).orElse(Map.of()),
        status.analyst(),
        status.programName(),
        status.dataset().orElse(null),
        status.submittedAtMillis(),
        running(status.stages(), status.stageSecondsLeft()),
        status.stages().stream().map(QueryResponses::stage).toList(),
        warnings,
        status.notes());
  }

  static List<QueryStatus.Recovery> recoveries(org.accrete.control.api.QueryReport status) {
    return status.recoveries().stream()
        .map(each -> new QueryStatus.Recovery(each.cause(), each.lostSeconds(), each.atSeconds()))
        .toList();
  }

  static QueryStatus.Stage stage(Stage stage) {
    return new QueryStatus.Stage(
        stage.title(),
        stage.atSeconds(),
        stage.seconds(),
        stage.sealed(),
        stage.hubs(),
        stage.usage().work(),
        stage.usage().busiestWork(),
        stage.usage().peakBytes(),
        stage.usage().resources().networkBytes(),
        stage.usage().resources().diskBytes(),
        stage.usage().resources().cpuSeconds(),
        stage.usage().hops(),
        rules(stage));
  }

  private static QueryStatus.@Nullable Running running(
      List<Stage> stages, Optional<Double> secondsLeft) {
    if (stages.isEmpty() || stages.getLast().progress().isEmpty()) {
      return null;
    }
    Stage stage = stages.getLast();
    StageProgress progress = stage.progress().orElseThrow();
    return new QueryStatus.Running(
        stage.title(),
        stages.size() - 1,
        stage.rowsByRelation().stream().mapToLong(Count::count).sum(),
        progress.pending(),
        progress.phase() == StageProgress.Phase.SEALING,
        secondsLeft.orElse(null),
        progress.memoryBytes(),
        rules(stage),
        progress.nodes().stream().map(QueryResponses::node).toList());
  }

  private static List<QueryStatus.RuleLoad> rules(Stage stage) {
    return stage.joinedByRule().stream()
        .map(rule -> new QueryStatus.RuleLoad(rule.name(), rule.count()))
        .toList();
  }

  private static QueryStatus.NodeLoad node(StageProgress.NodeLoad load) {
    return new QueryStatus.NodeLoad(
        load.node().address(),
        load.joined(),
        load.merged(),
        load.busyNanos() / 1e9,
        load.pending());
  }
}
