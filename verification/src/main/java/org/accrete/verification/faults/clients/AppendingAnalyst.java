package org.accrete.verification.faults.clients;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.DirectSolver;

/**
 * Asks the same questions of a graph again after each append, so an index that is kept from before
 * must not hide the new edges. Every other graph is a deep forest, as merger trees are.
 */
record AppendingAnalyst(AnalystSession session, long mostRows) {
  private static final int APPENDS = 3;

  void work(AtomicBoolean closing) throws IOException {
    for (int turn = 0; !closing.get(); turn++) {
      growAndAsk(turn % 2 == 0 ? "deep-forest" : "graph", closing);
    }
  }

  private void growAndAsk(String kind, AtomicBoolean closing) throws IOException {
    String dataset = session.name("growing");
    List<GeneratorSpec> loaded = new ArrayList<>();
    long rows = mostRows / 2;
    while (loaded.size() <= APPENDS && !closing.get()) {
      GeneratorSpec spec = new GeneratorSpec(kind, session.random.below(1 << 30), rows, Map.of());
      if (GeneratedJob.store(session, dataset, spec, !loaded.isEmpty())) {
        loaded.add(spec);
        rows = session.random.logUniform(Math.ceilDiv(mostRows, 1000), Math.ceilDiv(mostRows, 8));
        ask(kind, dataset, loaded);
      }
    }
    if (!loaded.isEmpty()) {
      session.dropDataset(dataset);
    }
  }

  private void ask(String kind, String dataset, List<GeneratorSpec> loaded) throws IOException {
    List<RowSource> sources =
        ConcatenatedRows.byRelation(
            loaded.stream().flatMap(spec -> spec.sources().stream()).toList());
    for (DirectSolver solver : List.of(DirectSolver.COMPONENTS, DirectSolver.SHORTEST_PATHS)) {
      CheckedQuery checked = GeneratedJob.query(solver, dataset, sources);
      Optional<SubmittedQuery> query =
          SubmittedQuery.submit(session, checked.withKind(kind + "-" + checked.kind()), null);
      query.ifPresent(SubmittedQuery::awaitAndFetch);
      query.ifPresent(SubmittedQuery::forget);
    }
  }
}
