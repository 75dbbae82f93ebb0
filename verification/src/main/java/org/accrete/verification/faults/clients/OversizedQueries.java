package org.accrete.verification.faults.clients;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.accrete.core.columns.Digest;
import org.accrete.verification.faults.history.Expectation;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.workloads.direct.OutputDigest;

/**
 * Programs whose state outgrows a small node, one for each kind of store and stage. Each gives
 * every id below a limit one value in {@code held}, which plain arithmetic can work out too. Hardly
 * a row is derived twice, so that a lost one is never made good by luck.
 */
final class OversizedQueries {
  private static final int SAMPLE_ONE_IN = 64;
  private static final int RING = 1_000;

  private static final String SUMMARY =
      """
      .decl summary(rows: number, checksum: number)
      .decl sample(id: number, value: number)
      .output summary, sample
      summary(n, s) :-
          n = count : { held(_, _) }, s = sum (i % 1009 + 1) * (v % 1013) : { held(i, v) }.
      sample(i, v) :- held(i, v), i % 64 = 0.
      """;

  private static final String TREE =
      """
      .decl id(n: number)
      id(0).
      id(j) :- id(i), j = i * 16 + range(0, 16), j < $limit.
      """;

  /** Two trees over the same ids. The steps of the deeper one come later, and are often better. */
  private static final String TWO_TREES =
      """
      .decl held(id: number, %s value: number)
      held(0, 0).
      held(j, v + 5) :- held(i, v), j = i * 16 + range(0, 16), j > 0, j < $limit.
      held(j, v + %d) :- held(i, v), j = i * 6 + range(0, 6), j > 0, j < $limit, j %% 3 = 0.
      """;

  enum Shape {
    SET(
        """
        .decl held(id: number, value: number)
        held(0, 0).
        held(j, j * 48271 % 2147483647) :- held(i, _), j = i * 16 + range(0, 16), j < $limit.
        """),
    UNION(
        """
        .decl member(group: number, union id: number)
        .decl held(id: number, value: number)
        member(0, 0).
        member(j / 24, j) :- member(_, i), j = i * 16 + range(0, 16), j < $limit.
        held(i, g) :- member(g, i).
        """),
    MIN(TWO_TREES.formatted("min", 3)),
    MAX(TWO_TREES.formatted("max", 4)),
    /** A key lets its children in only when it has both of its votes. */
    COUNT(
        """
        .decl held(id: number, count voter: number)
        held(0, voter) :- voter = range(0, 2).
        held(j, i + range(0, 2)) :- held(i, n), n >= 2, j = i * 16 + range(0, 16), j < $limit.
        """),
    SUM(
        TREE
            + """
            .decl part(group: number, amount: number)
            .decl held(id: number, value: number)
            part(i, i + range(0, 2)) :- id(i).
            held(i, s) :- id(i), s = sum a : { part(i, a) }.
            """),
    /** Derived tables are indexed by their second column, joined and negated. */
    JOIN(
        TREE
            + """
            .decl next(from: number, to: number)
            .decl odd(n: number)
            .decl held(id: number, value: number)
            next(i, (i * 7 + 3) % $limit) :- id(i).
            odd(i) :- next(i, j), j % 2 = 1.
            held(i, k) :- next(i, j), next(j, k), !odd(j).
            held(i, 0) :- next(i, j), odd(j).
            """),
    /** Rings of ids, joined in an order that has nothing to do with their labels. */
    COMPONENTS(
        TREE
            + """
            .decl edge(from: number, to: number)
            .decl held(id: number, min label: number)
            edge(i, i / 1000 * 1000 + (i + 377) % 1000) :- id(i).
            held(x, x) :- edge(x, _).
            held(y, y) :- edge(_, y).
            held(y, c) :- held(x, c), edge(x, y).
            held(x, c) :- held(y, c), edge(x, y).
            """);

    private final String rules;

    Shape(String rules) {
      this.rules = rules;
    }

    private IntToLongFunction values(int limit) {
      return switch (this) {
        case SET -> id -> id * 48271L % 2147483647;
        case UNION -> id -> id / 24;
        case MIN -> twoTrees(limit, 3, Math::min);
        case MAX -> twoTrees(limit, 4, Math::max);
        case COUNT -> _ -> 2;
        case SUM -> id -> 2L * id + 1;
        case JOIN ->
            id -> {
              long twoOn = (((id * 7L + 3) % limit) * 7 + 3) % limit;
              return twoOn % 2 == 0 ? twoOn : 0;
            };
        case COMPONENTS -> id -> id - id % RING;
      };
    }
  }

  private OversizedQueries() {}

  /** One in four gives out all that it holds, so that its seal and its snapshots are large too. */
  static CheckedQuery draw(Shape shape, SeededRandom random, long mostRows) {
    long rows = random.logUniform(Math.ceilDiv(mostRows, 2), mostRows);
    int limit = Math.toIntExact(Math.ceilDiv(rows, RING) * RING);
    IntToLongFunction values = shape.values(limit);
    long checksum =
        IntStream.range(0, limit)
            .mapToLong(id -> (id % 1009 + 1) * (values.applyAsLong(id) % 1013))
            .sum();
    Map<String, OutputDigest> outputs = new HashMap<>();
    outputs.put("summary", new OutputDigest(1, Digest.ofRow(limit, checksum)));
    outputs.put("sample", digest(values, limit, SAMPLE_ONE_IN));
    String text = ".param limit: number = " + limit + "\n" + shape.rules + SUMMARY;
    if (random.chance(0.25)) {
      outputs.put("held", digest(values, limit, 1));
      text += ".output held\n";
    }
    String kind = "oversized-" + shape.name().toLowerCase(Locale.ROOT);
    return new CheckedQuery(kind, text, null, Expectation.of(outputs));
  }

  private static OutputDigest digest(IntToLongFunction values, int limit, int step) {
    return new OutputDigest(
        Math.ceilDiv(limit, step),
        IntStream.iterate(0, id -> id < limit, id -> id + step)
            .mapToLong(id -> Digest.ofRow(id, values.applyAsLong(id)))
            .sum());
  }

  private static IntToLongFunction twoTrees(int limit, int step, LongBinaryOperator better) {
    byte[] values = new byte[limit];
    for (int id = 1; id < limit; id++) {
      long shallow = values[id / 16] + 5L;
      values[id] =
          (byte)
              (id % 3 == 0 ? better.applyAsLong(shallow, values[id / 6] + (long) step) : shallow);
    }
    return id -> values[id];
  }
}
