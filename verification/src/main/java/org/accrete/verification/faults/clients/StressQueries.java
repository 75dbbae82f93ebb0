package org.accrete.verification.faults.clients;

import java.util.Map;
import java.util.stream.LongStream;
import org.accrete.core.columns.Digest;
import org.accrete.verification.faults.history.Expectation;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.workloads.direct.OutputDigest;

/**
 * Programs with no input whose state is lopsided or large. Each counts from 0 up to a limit in a
 * roundabout way, so its answer follows from the limit.
 */
final class StressQueries {
  private static final int ONE_IN = 64;

  private StressQueries() {}

  static CheckedQuery draw(SeededRandom random, long mostRows) {
    long limit = random.logUniform(Math.ceilDiv(mostRows, 16), Math.ceilDiv(mostRows, 4)) * 2;
    return switch (random.below(3)) {
      case 0 -> joinedHub(limit);
      case 1 -> countedHub(limit);
      default -> bulk(limit * 8);
    };
  }

  /** Two relations that grow in one recursion, and join on a single key. */
  private static CheckedQuery joinedHub(long limit) {
    String text =
        """
        .decl member(group: number, id: number)
        .decl open(group: number)
        .decl found(id: number)
        .output found
        member(0, 0).
        open(g) :- member(g, _).
        found(i) :- open(g), member(g, i).
        member(0, j) :- found(i), j = i * 16 + range(0, 16), j < %d.
        """
            .formatted(limit);
    return checked("joined-hub", text, Map.of("found", upTo(limit)));
  }

  /** One key counts every id, and its count lets the second half of them in. */
  private static CheckedQuery countedHub(long limit) {
    String text =
        """
        .decl size(group: number, count id: number)
        .decl found(id: number)
        .output size, found
        found(0).
        size(0, i) :- found(i).
        found(j) :- found(i), j = i * 16 + range(0, 16), j < %1$d / 2.
        found(j) :- size(0, n), n >= %1$d / 2, found(i), j = i + %1$d / 2, j < %1$d.
        """
            .formatted(limit);
    return checked("counted-hub", text, Map.of("found", upTo(limit), "size", size(limit)));
  }

  /** Holds far more than it gives out, so that small nodes spill. */
  private static CheckedQuery bulk(long limit) {
    String text =
        """
        .decl held(id: number, noise: number)
        .decl size(group: number, rows: number)
        .decl found(id: number)
        .output size, found
        held(0, 0).
        held(j, (j * 48271 %% 2147483647) * 2147483647) :-
            held(i, _), j = i * 16 + range(0, 16), j < %d.
        size(0, n) :- n = count : { held(_, _) }.
        found(i / %2$d) :- held(i, _), i %% %2$d = 0.
        """
            .formatted(limit, ONE_IN);
    return checked(
        "bulk", text, Map.of("found", upTo(Math.ceilDiv(limit, ONE_IN)), "size", size(limit)));
  }

  private static CheckedQuery checked(String kind, String text, Map<String, OutputDigest> outputs) {
    return new CheckedQuery(kind, text, null, Expectation.of(outputs));
  }

  static OutputDigest upTo(long limit) {
    return new OutputDigest(limit, LongStream.range(0, limit).map(Digest::ofRow).sum());
  }

  private static OutputDigest size(long rows) {
    return new OutputDigest(1, Digest.ofRow(0, rows));
  }
}
