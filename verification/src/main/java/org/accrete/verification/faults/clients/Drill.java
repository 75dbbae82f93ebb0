package org.accrete.verification.faults.clients;

import java.util.Map;
import java.util.stream.LongStream;
import org.accrete.base.columns.Digest;
import org.accrete.verification.faults.history.Expectation;
import org.accrete.verification.programs.Dice;
import org.accrete.workloads.direct.Answer;

/**
 * Programs with no input whose state is lopsided or large. Each counts from 0 up to a limit in a
 * roundabout way, so its answer follows from the limit.
 */
final class Drill {
  private static final int ONE_IN = 64;

  private Drill() {}

  static Question draw(Dice dice, long mostRows) {
    long limit = dice.magnitude(Math.ceilDiv(mostRows, 16), Math.ceilDiv(mostRows, 4)) * 2;
    return switch (dice.below(3)) {
      case 0 -> joinedHub(limit);
      case 1 -> countedHub(limit);
      default -> bulk(limit * 8);
    };
  }

  /** Two relations that grow in one recursion, and join on a single key. */
  private static Question joinedHub(long limit) {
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
    return question("joined-hub", text, Map.of("found", upTo(limit)));
  }

  /** One key counts every id, and its count lets the second half of them in. */
  private static Question countedHub(long limit) {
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
    return question("counted-hub", text, Map.of("found", upTo(limit), "size", size(limit)));
  }

  /** Holds far more than it gives out, so that small nodes spill. */
  private static Question bulk(long limit) {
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
    return question(
        "bulk", text, Map.of("found", upTo(Math.ceilDiv(limit, ONE_IN)), "size", size(limit)));
  }

  private static Question question(String kind, String text, Map<String, Answer> outputs) {
    return new Question(kind, text, null, Expectation.of(outputs));
  }

  private static Answer upTo(long limit) {
    return new Answer(limit, LongStream.range(0, limit).map(Digest::ofRow).sum());
  }

  private static Answer size(long rows) {
    return new Answer(1, Digest.ofRow(0, rows));
  }
}
