package org.accrete.verification.faults.clients;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.accrete.core.columns.Digest;
import org.accrete.verification.faults.history.Event.Action;
import org.accrete.verification.faults.history.Event.Changed;
import org.accrete.verification.faults.history.Expectation;
import org.accrete.verification.faults.history.Recorder;
import org.accrete.workloads.direct.OutputDigest;

/**
 * Replaces two relations of a data set together, again and again, and sometimes drops one. Each
 * version has other rows and another size, so both a query and a listing show which one they saw.
 */
final class ReplacingAnalyst {
  private static final String PAIR =
      """
      .decl first(id: number, next: number)
      .decl second(id: number, version: number)
      """;

  private final AnalystSession session;
  private final long leastRows;
  private final String dataset;

  /** The rows of each relation that the data set has now. */
  private final Map<String, Long> stored = new TreeMap<>();

  private long versions;
  private long changes;

  ReplacingAnalyst(AnalystSession session, long mostRows) {
    this.session = session;
    this.leastRows = Math.ceilDiv(mostRows, 50);
    this.dataset = session.name("replaced");
  }

  void work(AtomicBoolean closing) throws InterruptedException {
    while (!closing.get()) {
      // This one is accepted before the change, so it must not see it.
      Optional<SubmittedQuery> earlier = read();
      Optional<String> before = stored.isEmpty() ? Optional.empty() : session.version(dataset);
      long changesBefore = changes;
      if (stored.containsKey("second") && session.random.chance(0.25)) {
        dropSecond();
      } else {
        replace();
      }
      if (before.isPresent() && changes > changesBefore) {
        // A drop that was decided before the change. If it acted, the next listing would show it.
        session.requestOnce("DELETE", "datasets/" + dataset + "?if_match=" + before.get());
      }
      earlier.ifPresent(ReplacingAnalyst::finish);
      session.requestOnce("datasets");
    }
    read().ifPresent(ReplacingAnalyst::finish);
  }

  private void replace() throws InterruptedException {
    long rows = leastRows + versions++;
    Map<String, Long> after = new TreeMap<>(Map.of("first", rows, "second", rows));
    Map<String, OutputDigest> outputs = new TreeMap<>();
    outputs.put("first", pairs(rows, id -> (id + rows / 2) % rows));
    outputs.put("second", pairs(rows, _ -> rows));
    String text =
        PAIR
            + """
            .output first, second
            first(i, (i + %1$d / 2) %% %1$d) :- i = range(0, %1$d).
            second(i, %1$d) :- first(_, i).
            """
                .formatted(rows);
    if (!stored.containsKey("bystander")) {
      text += ".decl bystander(id: number)\n.output bystander\nbystander(0).\n";
      outputs.put("bystander", StressQueries.upTo(1));
    }
    after.put("bystander", 1L);
    long begun = Recorder.now();
    CheckedQuery checked = new CheckedQuery("replace", text, null, Expectation.of(outputs));
    Optional<SubmittedQuery> query = SubmittedQuery.submit(session, checked, dataset, true);
    if (query.isPresent()) {
      session.requestOnce("datasets");
      if (session.random.chance(0.3)) {
        Thread.sleep(session.random.logUniform(1, 2000));
        query.get().cancel();
      }
      if (finish(query.get())) {
        note(begun, after);
      }
    }
  }

  private void dropSecond() {
    long begun = Recorder.now();
    Map<String, Long> after = new TreeMap<>(stored);
    after.remove("second");
    session
        .attempt(
            Action.DROP,
            dataset,
            client -> {
              client.drop(dataset, "second");
              return after;
            })
        .ifPresent(_ -> note(begun, after));
  }

  private void note(long begun, Map<String, Long> after) {
    session.recorder.write(new Changed(begun, Recorder.now(), dataset, after));
    session.noteChanged(dataset);
    changes++;
    stored.clear();
    stored.putAll(after);
  }

  /** Joins the two, so that an index is kept which the next version must not use. */
  private Optional<SubmittedQuery> read() {
    Long rows = stored.get("second");
    if (rows == null) {
      return Optional.empty();
    }
    String text =
        PAIR
            + """
            .input first, second
            .decl joined(id: number, sum: number)
            .output joined
            joined(i, n + v) :- first(i, n), second(n, v).
            """;
    Expectation expected =
        Expectation.of(Map.of("joined", pairs(rows, id -> (id + rows / 2) % rows + rows)));
    return SubmittedQuery.submit(
        session, new CheckedQuery("read-replaced", text, dataset, expected), null);
  }

  /** Whether it was complete. */
  private static boolean finish(SubmittedQuery query) {
    boolean complete = query.awaitAndFetch().isPresent();
    query.forget();
    return complete;
  }

  private static OutputDigest pairs(long rows, LongUnaryOperator value) {
    return new OutputDigest(
        rows, LongStream.range(0, rows).map(id -> Digest.ofRow(id, value.applyAsLong(id))).sum());
  }
}
