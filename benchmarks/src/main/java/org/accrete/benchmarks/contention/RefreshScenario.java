package org.accrete.benchmarks.contention;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.client.api.RefreshStatus;
import org.accrete.core.query.QueryState;
import org.accrete.core.rows.RowSource;
import org.accrete.server.library.RuleLibrary;
import org.accrete.workloads.direct.OutputDigest;
import org.jspecify.annotations.Nullable;

/**
 * What one more snapshot costs beside a first run, after 900 snapshots and after 10 of the same
 * size. Each program's last refresh is compared with a fresh run.
 */
record RefreshScenario(ScenarioContext context) {
  private static final int SNAPSHOTS = 900;
  private static final int FEW_SNAPSHOTS = 10;
  private static final String LINEAGE = "lineage";

  private static final List<String> PROGRAMS_AND_INPUTS =
      List.of(
          "overlap-trees member catalogue scale",
          "gadget4-trees ranked catalogue scale",
          "sublink-trees ranked catalogue scale",
          "components edge",
          "shortest-paths edge source",
          "lineage member");

  void run() throws InterruptedException {
    for (String line : PROGRAMS_AND_INPUTS) {
      List<String> words = List.of(line.split(" "));
      for (int snapshots : List.of(SNAPSHOTS, FEW_SNAPSHOTS - 1 + context.repeats())) {
        if (context.includes(words.getFirst() + " " + snapshots)) {
          follow(
              words.getFirst(),
              words.subList(1, words.size()),
              new RunningSimulation(context.rows() * snapshots / SNAPSHOTS, snapshots));
        }
      }
    }
  }

  private void follow(String program, List<String> inputs, RunningSimulation simulation)
      throws InterruptedException {
    int loaded = simulation.snapshots() - context.repeats();
    String dataset = context.load(simulation.sources(inputs, 0, loaded).toArray(RowSource[]::new));
    List<String> facts = program.equals(LINEAGE) ? simulation.galaxies(loaded - 1) : List.of();
    note(program + ", first run with saving", afresh(program, dataset, facts, dataset));
    Map<String, OutputInfo> refreshed = Map.of();
    for (int snapshot = loaded; snapshot < simulation.snapshots(); snapshot++) {
      String title = program + ", snapshot " + (snapshot + 1);
      long startNanos = System.nanoTime();
      context
          .client()
          .load(dataset, true, (_, _) -> {})
          .upload(simulation.sources(inputs, snapshot, snapshot + 1));
      context.note(title + ", append", "%.2f s", (System.nanoTime() - startNanos) / 1e9);
      RefreshStatus status = context.client().refresh(dataset, _ -> {});
      QueryStatus query = complete(status.queries().getFirst());
      note(title + ", refresh", query);
      refreshed = query.outputs();
      if (program.equals(LINEAGE)) {
        note(
            title + ", its galaxies", query(program, dataset, simulation.galaxies(snapshot), null));
      }
    }
    QueryStatus fresh = afresh(program, dataset, facts, null);
    note(program + ", first run", fresh);
    if (!digests(fresh.outputs()).equals(digests(refreshed))) {
      throw new CommandFailure(
          CommandFailure.FAILED,
          "a refresh gave " + digests(refreshed) + " for " + digests(fresh.outputs()));
    }
    context.client().forget(fresh.id());
    context.client().drop(dataset);
  }

  private QueryStatus afresh(
      String program, String dataset, List<String> facts, @Nullable String saveAs) {
    context.client().dropViews(dataset, "all");
    return query(program, dataset, facts, saveAs);
  }

  private QueryStatus query(
      String program, String dataset, List<String> facts, @Nullable String saveAs) {
    var submission =
        new QuerySubmission(
            UUID.randomUUID().toString(),
            RuleLibrary.find(program).orElseThrow(),
            dataset,
            facts,
            null,
            saveAs,
            null,
            null);
    return complete(context.client().await(context.client().submit(submission).id(), _ -> {}));
  }

  private static QueryStatus complete(QueryStatus status) {
    if (status.state() != QueryState.COMPLETE) {
      throw new CommandFailure(CommandFailure.FAILED, String.valueOf(status.reason()));
    }
    return status;
  }

  private static Map<String, OutputDigest> digests(Map<String, OutputInfo> outputs) {
    return outputs.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, each -> CheckedQuery.answer(each.getValue())));
  }

  private void note(String what, QueryStatus status) {
    context.note(
        what,
        "%.2f s, %.1f s of processor, %.1f MB sent, %d stages",
        status.seconds(),
        status.cpuSeconds(),
        status.networkBytes() / 1e6,
        status.stages().size());
  }
}
