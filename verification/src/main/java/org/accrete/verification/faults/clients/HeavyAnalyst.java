package org.accrete.verification.faults.clients;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.DirectSolver;
import org.jspecify.annotations.Nullable;

/**
 * Asks only what is too heavy for an {@link MixedAnalyst}'s mix, so that one such is always
 * running.
 */
final class HeavyAnalyst {
  /** With 20 million rows, a long query joins about ten billion. */
  private static final int ROWS_PER_TRY = 20_000;

  private final AnalystSession session;
  private final long mostRows;

  /** Kept for the whole run, so that it lives through every fault and every stranger's attempt. */
  private @Nullable SubmittedQuery first;

  HeavyAnalyst(AnalystSession session, long mostRows) {
    this.session = session;
    this.mostRows = mostRows;
  }

  /** Queries that last through many faults, and many checkpoints. */
  void runLongQueries(AtomicBoolean closing) throws IOException, InterruptedException {
    GeneratorSpec spec =
        new GeneratorSpec("graph", session.random.below(1 << 30), mostRows / 2, Map.of());
    Optional<CheckedQuery> paths = Optional.empty();
    while (!closing.get()) {
      if (paths.isEmpty()) {
        paths = new GeneratedJob(spec, DirectSolver.SHORTEST_PATHS).load(session);
      } else {
        ask(withRepeatedWork(paths.get()));
      }
    }
    Optional.ofNullable(first).ifPresent(SubmittedQuery::awaitAndFetch);
  }

  void runStressQueries(AtomicBoolean closing) throws InterruptedException {
    while (!closing.get()) {
      ask(StressQueries.draw(session.random, mostRows));
    }
    Optional.ofNullable(first).ifPresent(SubmittedQuery::awaitAndFetch);
  }

  /** Every shape comes once before any comes again. */
  void runOversizedQueries(AtomicBoolean closing) throws InterruptedException {
    List<OversizedQueries.Shape> shapes =
        session.random.shuffled(List.of(OversizedQueries.Shape.values()));
    for (int turn = 0; !closing.get(); turn++) {
      ask(OversizedQueries.draw(shapes.get(turn % shapes.size()), session.random, 3 * mostRows));
    }
    Optional.ofNullable(first).ifPresent(SubmittedQuery::awaitAndFetch);
  }

  /** The same shortest paths, with each edge tried many times at ever greater lengths. */
  private CheckedQuery withRepeatedWork(CheckedQuery paths) {
    String text =
        """
        .decl edge(from: number, to: number, weight: number)
        .decl source(vertex: number)
        .decl distance(vertex: number, min length: number)
        .input edge, source
        .output distance
        distance(s, 0) :- source(s).
        distance(y, d + w + k) :- distance(x, d), edge(x, y, w), k = range(0, %d).
        """
            .formatted(Math.ceilDiv(mostRows, ROWS_PER_TRY));
    return new CheckedQuery("long-paths", text, paths.dataset(), paths.expected());
  }

  /** Half go unwatched, since snapshots force checkpoints and would hide a want of them. */
  private void ask(CheckedQuery checked) throws InterruptedException {
    Optional<SubmittedQuery> submitted = SubmittedQuery.submit(session, checked, null);
    if (submitted.isEmpty()) {
      return;
    }
    SubmittedQuery query = submitted.get();
    String dataset = checked.dataset();
    if (dataset != null && session.random.chance(0.3)) {
      session.dropViews(dataset);
    }
    if (session.random.chance(0.5)) {
      query.watch();
    }
    query.awaitAndFetch();
    if (first == null) {
      first = query;
    } else {
      query.forget();
    }
    session.requestUnauthorized("DELETE", "queries/" + first.id());
  }
}
