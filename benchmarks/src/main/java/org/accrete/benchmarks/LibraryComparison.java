package org.accrete.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.accrete.benchmarks.optimiser.BenchmarkData;
import org.accrete.benchmarks.optimiser.OptimiserBenchmark;
import org.accrete.cli.files.Folders;
import org.accrete.cli.local.TemporaryCluster;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.Client;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.accrete.core.query.QueryState;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.server.library.RuleLibrary;
import org.accrete.workloads.direct.OutputDigest;

/**
 * First runs of every program in the library, and of those that an analyst might write for a
 * catalogue, by Accrete and by DuckDB, which must agree. Both hold the data already, and neither
 * has an index. Of several runs, the quickest counts.
 */
record LibraryComparison(
    BenchmarkOptions options, Client client, TemporaryCluster temporary, Terminal terminal) {

  void run() throws IOException {
    List<Double> library = new ArrayList<>();
    List<Double> others = new ArrayList<>();
    for (BenchmarkData data : BenchmarkData.values()) {
      List<String> programs =
          data.programs().stream()
              .filter(name -> name.matches(options.programs))
              .filter(name -> data == BenchmarkData.CATALOGUE || RuleLibrary.find(name).isPresent())
              .toList();
      if (programs.isEmpty()) {
        continue;
      }
      List<RowSource> sources = data.sources(options.rows);
      String dataset = "library-" + UUID.randomUUID().toString().substring(0, 8);
      client.load(dataset, false, terminal.progressListener("Loading")).upload(sources);
      Path input = temporary.scratch();
      WorkloadFiles.write(input, sources, ".parquet");
      for (String program : programs) {
        (RuleLibrary.find(program).isPresent() ? library : others)
            .add(compare(program, dataset, input));
      }
      client.drop(dataset);
      Folders.delete(input);
    }
    summarise("the library", library);
    summarise("other programs", others);
  }

  private void summarise(String programs, List<Double> ratios) {
    if (ratios.isEmpty()) {
      return;
    }
    double mean = Math.exp(ratios.stream().mapToDouble(Math::log).average().orElse(0));
    terminal.result(
        Map.of("programs", programs, "geometric_mean", mean),
        String.format(
            Locale.ROOT,
            "On %s DuckDB takes %.2f times as long, as a geometric mean",
            programs,
            mean));
  }

  /** Returns DuckDB's time over Accrete's. */
  private double compare(String name, String dataset, Path input) throws IOException {
    ProgramText text =
        RuleLibrary.find(name).orElse(new ProgramText(name + ".dl", OptimiserBenchmark.text(name)));
    double ours = Double.POSITIVE_INFINITY;
    Map<String, OutputDigest> answers = new TreeMap<>();
    for (int run = 0; run < options.repeats; run++) {
      QueryStatus status = firstRun(text, dataset);
      ours = Math.min(ours, status.seconds());
      answers.putAll(Workload.answer(status));
    }
    Program program = Compiler.compile("", text.text());
    List<RelationSchema> inputs = program.inputs().stream().map(WorkloadFiles::schema).toList();
    Path output = temporary.scratch();
    PeerEngine.Times times =
        new DuckDb(options).time(name, inputs, answers.keySet(), input, output, options.repeats);
    if (times.trouble().isPresent()) {
      throw new CommandFailure(CommandFailure.FAILED, name + ": " + times.trouble().get());
    }
    Map<String, OutputDigest> theirAnswers =
        WorkloadFiles.answers(output, program, answers.keySet());
    Folders.delete(output);
    if (!theirAnswers.equals(answers)) {
      throw new CommandFailure(
          CommandFailure.FAILED, name + ": got " + answers + ", and DuckDB " + theirAnswers);
    }
    double theirs = times.seconds().stream().skip(1).min(Double::compare).orElseThrow();
    terminal.result(
        Map.of("program", name, "accrete", ours, "duckdb", theirs),
        String.format(Locale.ROOT, "%-18s %6.2f s, DuckDB %6.2f s", name, ours, theirs));
    return theirs / ours;
  }

  private QueryStatus firstRun(ProgramText text, String dataset) {
    client.dropViews(dataset, "all");
    QuerySubmission submission =
        new QuerySubmission(
            UUID.randomUUID().toString(),
            text,
            dataset,
            List.of(),
            null,
            null,
            (double) options.timeLimitSeconds,
            null);
    QueryStatus status = client.await(client.submit(submission).id(), _ -> {});
    client.forget(status.id());
    if (status.state() != QueryState.COMPLETE) {
      throw new CommandFailure(CommandFailure.FAILED, text.name() + ": " + status.reason());
    }
    return status;
  }
}
