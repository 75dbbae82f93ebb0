package org.accrete.benchmarks.contention;

import java.util.Locale;

/** The kinds of work that {@link CrashScenario} interrupts, each with rules that mostly do it. */
enum LongStage {
  LOAD(""),
  INDEX("out(x, n + 1) :- out(y, n), n < 3, edge(x, y, _)."),
  SLICES(
      """
      out(d, n) :- d = range(0, 2), n = count : {
        edge(x, a, _), edge(x, b, _), d = (a + b) % 2,
        k = range(0, 40), sin(to_float(a * k + b)) > 0.999 }.
      """),
  FLOOD(
      """
      .decl component(vertex: number, min label: number)
      component(x, x) :- edge(x, _, _) ; edge(_, x, _).
      component(y, c) :- component(x, c), (edge(x, y, _) ; edge(y, x, _)).
      out(x, c) :- component(x, c), x % 1000 = 0.
      """),
  SPILLED_RECURSION(
      """
      out(x, 0) :- edge(x, _, 0).
      out(x, n * 4 + k) :- out(x, n), n < 1000, k = range(0, 4).
      """),
  ORDERING(
      """
      .decl sorted(to: number, from: number) .output sorted(order="to desc")
      sorted(y, x) :- edge(x, y, _).
      """),
  SEAL(
      """
      .decl spread(from: number, deviation: float) .output spread
      spread(x, s) :- edge(x, _, _), s = stddev 1.0 / to_float(y + 1) : { edge(x, y, _) }.
      """),
  REFRESH("out(y, k) :- edge(x, y, _), k = range(0, 200), sin(to_float(x * k + y)) > 0.9999.");

  final String program;

  LongStage(String rules) {
    program =
        """
        .decl edge(from: number, to: number, weight: number) .input edge
        .decl out(a: number, b: number) .output out
        out(0, 0).
        """
            + rules;
  }

  /** Each vertex has two edges, and one edge in a hundred weighs nothing. */
  static FormulaRelation edges(long first, long count) {
    return FormulaRelation.of(
        "edge from to weight",
        count,
        row -> (first + row) / 2,
        row -> Math.floorMod(FormulaRelation.scatter(first + row), (first + count) / 2),
        row -> (first + row) % 100);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
