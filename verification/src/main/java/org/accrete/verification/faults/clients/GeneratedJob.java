package org.accrete.verification.faults.clients;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.accrete.client.Client;
import org.accrete.client.Loader;
import org.accrete.client.ProgressListener;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ProgramText;
import org.accrete.core.rows.RowSource;
import org.accrete.server.library.RuleLibrary;
import org.accrete.verification.faults.history.Expectation;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.DirectSolver;

/** Generated data, large enough for faults to fall mid-query, and a program with a direct rival. */
record GeneratedJob(GeneratorSpec spec, DirectSolver solver) {
  private static final String CLOSURE =
      """
      .decl cites(paper: number, source: number)
      .decl reaches(paper: number, union source: number)
      .input cites
      .output reaches
      reaches(a, c) :- cites(a, c) ; cites(a, b), reaches(b, c).
      """;

  static GeneratedJob draw(SeededRandom random, long mostRows) {
    long rows = random.logUniform(Math.ceilDiv(mostRows, 4), mostRows);
    long seed = random.below(1 << 30);
    DirectSolver onGraph = random.oneOf(DirectSolver.COMPONENTS, DirectSolver.SHORTEST_PATHS);
    Map<String, String> hub =
        Map.of("hub", Long.toString(rows / 5), "hub-direction", random.oneOf("out", "in"));
    Map<String, String> order = Map.of("order", random.oneOf("rising", "falling", "random"));
    return switch (random.below(8)) {
      case 0, 1 ->
          new GeneratedJob(
              new GeneratorSpec("universe", seed, rows, Map.of()), DirectSolver.LINEAGE);
      case 2, 3, 4 -> new GeneratedJob(new GeneratorSpec("graph", seed, rows, hub), onGraph);
      case 5 ->
          new GeneratedJob(new GeneratorSpec("halo-graph", seed, rows / 2, Map.of()), onGraph);
      case 6 ->
          new GeneratedJob(
              new GeneratorSpec("path", seed, rows / 20, order), DirectSolver.COMPONENTS);
      default ->
          new GeneratedJob(
              new GeneratorSpec("citations", seed, rows / 20, Map.of()),
              DirectSolver.TRANSITIVE_CLOSURE);
    };
  }

  /** Empty if the load was refused. */
  Optional<CheckedQuery> load(AnalystSession session) throws IOException {
    String dataset = session.name(spec.kind());
    return store(session, dataset, spec, false)
        ? Optional.of(query(solver, dataset, spec.sources()))
        : Optional.empty();
  }

  /** Has the nodes generate the data, or uploads it, clustered or not. False if it was refused. */
  static boolean store(AnalystSession session, String dataset, GeneratorSpec spec, boolean append) {
    List<RowSource> sources = spec.sources();
    boolean uploaded = session.random.chance(0.2);
    List<String> clusterBy =
        !append && session.random.chance(0.5)
            ? List.of(session.random.pick(session.random.pick(sources).schema().columns()))
            : List.of();
    Function<Client, DatasetInfo> load =
        client -> {
          Loader loader =
              client.load(dataset, append, ProgressListener.NONE).clusteredBy(clusterBy);
          return uploaded ? loader.upload(sources) : loader.generate(spec);
        };
    LongAdder rows = new LongAdder();
    sources.forEach(source -> source.readAll(block -> rows.add(block.rows())));
    return session.load(dataset, rows.sum(), load);
  }

  /** The solver's program, over a data set that holds the sources' rows. */
  static CheckedQuery query(DirectSolver solver, String dataset, List<RowSource> sources)
      throws IOException {
    String kind = solver.name().toLowerCase(Locale.ROOT).replace('_', '-');
    String text = RuleLibrary.find(kind).map(ProgramText::text).orElse(CLOSURE);
    Expectation expected = Expectation.of(solver.solve(sources).outputs());
    return new CheckedQuery(kind, text, dataset, expected);
  }
}
