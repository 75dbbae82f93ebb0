package org.accrete.cli.command.query;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.accrete.cli.command.OptionConverters;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.ProgramFile;
import org.accrete.cli.local.LocalCluster;
import org.accrete.cli.local.LocalClusterConfig;
import org.accrete.cli.local.MachineResources;
import org.accrete.cli.local.TemporaryCluster;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.QueryProgressPrinter;
import org.accrete.cli.terminal.TextReports;
import org.accrete.client.Client;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.QueryStatus;
import org.accrete.core.columns.Digest;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.GeneratorKind;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.DirectSolution;
import org.accrete.workloads.direct.DirectSolver;
import org.accrete.workloads.direct.OutputDigest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Trace galaxies' lineage on a local cluster, and kill a worker half way.",
    footer = "%nIt takes about a minute, and leaves nothing behind.%n%nExample:%n  accrete demo")
public final class DemoCommand extends Subcommand {
  private static final int NODES = 4;
  private static final long NODE_BYTES = 2L << 30;
  private static final int MOST_THREADS_EACH = 4;
  private static final long ROWS_PER_CORE = 1_500_000;
  private static final String DATASET = "universe";

  /** What {@code --json} prints. */
  record Outcome(boolean exact, String killed, QueryStatus query) {}

  @Option(names = "--seed", paramLabel = "N", description = "Which universe. Default: 1.")
  private long seed = 1;

  @Option(
      names = "--rows",
      paramLabel = "N",
      converter = OptionConverters.Count.class,
      description = "Its size. Default: 1.5M for each core used.")
  private @Nullable Long rows;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int threads = Math.min(MOST_THREADS_EACH, MachineResources.threadsEach(NODES));
    int cores = Math.min(NODES * threads, MachineResources.threadsEach(1));
    long bytes = Math.min(NODE_BYTES, MachineResources.bytesEach(NODES));
    GeneratorSpec spec =
        new GeneratorSpec(
            GeneratorKind.UNIVERSE.label(),
            seed,
            rows != null ? rows : ROWS_PER_CORE * cores,
            Map.of());
    List<RowSource> sources = spec.sources();
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      say("1. Starting " + NODES + " nodes, each a process with its own folder and port.");
      Client client =
          cluster.startProcesses(
              NODES,
              new LocalClusterConfig.Settings(
                  threads, bytes, 0, 1, 0, false, List.of(), null, 0, 0, 0),
              terminal());

      say("\n2. Making a universe of merging haloes, with two copies of every row.");
      DatasetInfo universe =
          client.load(DATASET, false, terminal().progressListener("Loading")).generate(spec);
      say(TextReports.datasets(List.of(universe)).indent(3));

      say("\n3. Which particles ended up in which galaxy? (`accrete rules lineage` shows how.)");
      ProgramFile lineage = ProgramFile.inLibrary("lineage").orElseThrow();
      String query =
          client
              .submit(
                  new QueryOptions().submission(lineage.over(DATASET), List.of(), List.of(), null))
              .id();
      String killed = killWorkerDuring(client, query, spec.rows() / 10);
      FinishedQuery finished = FinishedQuery.await(client, terminal(), query);
      if (!finished.complete()) {
        return finished.report(false);
      }
      say(TextReports.query(finished.status()).indent(3));

      say("\n5. Working out the same answer with a hand-written traversal, in one process.");
      boolean exact = matches(finished.status(), DirectSolver.LINEAGE.solve(sources));
      terminal()
          .result(new Outcome(exact, killed, finished.status()), verdict(exact, finished.status()));
      return exact ? DONE : CommandFailure.FAILED;
    }
  }

  /** Strikes once the recursion is well under way, and returns the victim. */
  private String killWorkerDuring(Client client, String query, long afterTuples)
      throws InterruptedException {
    ClusterStatus.Member victim =
        client.cluster().nodes().stream()
            .filter(node -> !node.coordinator())
            .findFirst()
            .orElseThrow();
    QueryProgressPrinter watcher = new QueryProgressPrinter(terminal());
    QueryStatus status = client.status(query);
    while (!status.state().ended() && status.tuplesJoined() <= afterTuples) {
      watcher.accept(status);
      Thread.sleep(LocalCluster.POLL_INTERVAL);
      status = client.status(query);
    }
    ProcessHandle.of(victim.pid()).ifPresent(ProcessHandle::destroyForcibly);
    say("   " + TextReports.headline(status));
    say(
        "\n4. kill -9 "
            + victim.pid()
            + ": the worker "
            + victim.id()
            + " is gone, with all that it had in memory.");
    return victim.id();
  }

  private boolean matches(QueryStatus status, DirectSolution expected) {
    boolean exact = true;
    for (Map.Entry<String, OutputDigest> entry : expected.outputs().entrySet()) {
      OutputDigest answer = entry.getValue();
      OutputInfo output = status.outputs().get(entry.getKey());
      say("     " + entry.getKey() + ": " + answer);
      exact &=
          output != null
              && output.rows() == answer.rows()
              && output.digest().equals(Digest.format(answer.digest()));
    }
    return exact;
  }

  private static String verdict(boolean exact, QueryStatus status) {
    if (!exact) {
      return "\nThe answers DIFFER. This is a bug in Accrete: please report it, with the seed.";
    }
    return status.recoveries().isEmpty()
        ? "\nThe answer is exact, but it was complete before the worker died. Try more --rows."
        : "\nThe answer is exact, although a worker died mid-query.";
  }

  /** The story is the demo's result, so it goes to standard output unless JSON does. */
  private void say(String text) {
    if (terminal().json()) {
      terminal().note(text);
    } else {
      terminal().print(text);
    }
  }
}
