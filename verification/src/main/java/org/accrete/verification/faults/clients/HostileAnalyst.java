package org.accrete.verification.faults.clients;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.verification.faults.history.Expectation;

/**
 * Submits programs that would exhaust a node if they were let. Each must fail alone or be exact,
 * and the other checkers see whether a node died or anybody else's query failed.
 */
record HostileAnalyst(AnalystSession session) {
  private static final String TOO_MUCH = "is too much for node";

  /** Makes {@code text(n, t)}, where t is 2^(n+1) bytes long. */
  private static final String DOUBLING =
      """
      .decl text(n: number, t: symbol)
      text(0, "ab").
      text(n + 1, cat(t, t)) :- text(n, t), n < 18.
      .decl found(id: number)
      .output found
      """;

  void work(AtomicBoolean closing) throws InterruptedException {
    List<CheckedQuery> programs =
        List.of(symbolFlood(), slowMatch(), slowToPlan(), longSymbols(), longSymbols());
    while (!closing.get()) {
      SubmittedQuery.submit(session, session.random.pick(programs), null)
          .ifPresent(query -> {
            query.awaitAndFetch();
            query.forget();
          });
      Thread.sleep(session.random.logUniform(200, 5000));
    }
  }

  private static CheckedQuery symbolFlood() {
    String rule = "found(strlen(cat(t, to_string(i)))) :- text(16, t), i = range(0, 10000000).";
    return new CheckedQuery("symbol-flood", DOUBLING + rule, null, Expectation.toFail(TOO_MUCH));
  }

  private static CheckedQuery slowMatch() {
    String rule = "found(1) :- text(18, t), match(\"([ab]*a[ab]{0,300}){3}c\", t).";
    return new CheckedQuery("slow-match", DOUBLING + rule, null, Expectation.toFail(TOO_MUCH));
  }

  /**
   * An endless recursion with a rule of 1,024 alternatives, so its time limit may find it anywhere.
   */
  private static CheckedQuery slowToPlan() {
    String body =
        IntStream.range(0, 10)
            .mapToObj(i -> "(link(x%1$d, x%2$d); link(x%2$d, x%1$d))".formatted(i, i + 1))
            .collect(Collectors.joining(", "));
    CheckedQuery endless = CheckedQuery.endless();
    String text = endless.text() + "debt(x10, d) :- debt(x0, d), " + body + ".";
    return new CheckedQuery(
        endless.kind(),
        text,
        null,
        Expectation.toFail("time limit|planning takes more memory|" + TOO_MUCH));
  }

  /** Its rows are sent with back-references, and searched a slice of a vector at a time. */
  private static CheckedQuery longSymbols() {
    String rules =
        """
        .decl wide(id: number, t: symbol)
        wide(i, cat(t, to_string(i % 3))) :- text(11, t), i = range(0, 6000).
        found(i / 3) :- wide(i, t), contains("b1", t), match("[ab]*.", t), i % 3 = 1.
        found(-1) :- wide(i, t), contains("b1", t), i % 3 != 1.
        """;
    return new CheckedQuery(
        "long-symbols",
        DOUBLING + rules,
        null,
        Expectation.of(Map.of("found", StressQueries.upTo(2000))));
  }
}
