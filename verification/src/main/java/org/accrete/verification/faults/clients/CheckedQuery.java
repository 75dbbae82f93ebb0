package org.accrete.verification.faults.clients;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QuerySubmission;
import org.accrete.verification.faults.history.Expectation;
import org.accrete.workloads.direct.OutputDigest;
import org.jspecify.annotations.Nullable;

/** A program, the data set to run it on, and what must come of it. */
record CheckedQuery(String kind, String text, @Nullable String dataset, Expectation expected) {
  private static final int SECONDS_FOR_THE_ENDLESS = 8;
  private static final long BYTES_FOR_THE_RUNAWAY = 32 << 20;

  /** Reads a relation of numbers back as it is stored. */
  static CheckedQuery copy(String dataset, String relation, int arity, OutputDigest rows) {
    List<String> columns = IntStream.range(0, arity).mapToObj(column -> "c" + column).toList();
    String text =
        """
        .decl %1$s(%2$s: number)
        .input %1$s
        .decl copied(%2$s: number)
        .output copied
        copied(%3$s) :- %1$s(%3$s).
        """
            .formatted(relation, String.join(": number, ", columns), String.join(", ", columns));
    return new CheckedQuery("copy", text, dataset, Expectation.of(Map.of("copied", rows)));
  }

  /** A negative cycle: its values improve for ever, so there is always something to snapshot. */
  static CheckedQuery endless() {
    String text =
        """
        .decl link(from: number, to: number)
        link(x, (x * 7 + 1) % 500) :- x = range(0, 500).
        .decl debt(vertex: number, min amount: number)
        .output debt
        debt(x, 0) :- link(x, _).
        debt(y, d - 1) :- debt(x, d), link(x, y).
        """;
    return new CheckedQuery("endless", text, null, Expectation.toFail("time limit"));
  }

  /** It must stop at its quota, by the name of the relation that grew, and harm nobody else. */
  static CheckedQuery runaway() {
    String text =
        """
        .decl swelling(n: number)
        .output swelling
        swelling(1).
        swelling(n * 4 + digit) :- swelling(n), n < 1000000000000, digit = range(0, 4).
        """;
    return new CheckedQuery("runaway", text, null, Expectation.toFail("(?=.*quota).*swelling"));
  }

  CheckedQuery withKind(String other) {
    return new CheckedQuery(other, text, dataset, expected);
  }

  QuerySubmission submission(String name, @Nullable String saveAs, boolean replace) {
    Double limit = kind.equals("endless") ? Double.valueOf(SECONDS_FOR_THE_ENDLESS) : null;
    Long quota = kind.equals("runaway") ? Long.valueOf(BYTES_FOR_THE_RUNAWAY) : null;
    String request = UUID.randomUUID().toString();
    return new QuerySubmission(
        request,
        new ProgramText(name, text),
        dataset,
        null,
        null,
        saveAs,
        limit,
        quota,
        replace,
        null,
        null,
        null,
        null);
  }
}
