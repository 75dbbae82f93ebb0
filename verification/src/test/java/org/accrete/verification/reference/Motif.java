package org.accrete.verification.reference;

/** The shapes of program that the planner's rewrites look for, as {@link Mutator} can read them. */
enum Motif {
  COMPONENTS(
      """
      .decl cc(x: number, min c: number) .output cc
      cc(x, x), cc(y, y) :- edge(x, y).
      cc(y, c) :- cc(x, c), edge(x, y).
      cc(x, c) :- cc(y, c), edge(x, y).
      """),
  SEEDED_COMPONENTS(
      """
      .decl cc(x: number, min c: number) .output cc
      .decl link(x: number, y: number)
      link(x, y), link(y, x) :- edge(x, y).
      cc(x, c) :- seed(x, c).
      cc(y, min(c, y)) :- cc(x, c), link(x, y).
      """),
  GATED_COMPONENTS(
      """
      .decl cc(x: number, min c: number) .output cc
      .decl road(x: number, y: number, g: number)
      road(x, y, g) :- edge(x, y), edge(g, x).
      road(y, x, g) :- road(x, y, g).
      cc(x, c) :- seed(x, c).
      cc(y, c) :- cc(x, c), road(x, y, _), !seed(_, y).
      """),
  LINEAGE(
      """
      .decl traced(h: number) .output traced
      .decl shared(h: number, a: number, count p: number) .output shared
      traced(h) :- start(h).
      traced(a) :- shared(_, a, n), n >= 2.
      shared(h, a, p) :- traced(h), member(p, s, h), member(p, s - 1, a).
      shared(h, a, p) :- traced(h), member(p, s, h), !member(p, s - 1, _), member(p, s - 2, a).
      """),
  BAND(
      """
      .decl traced(g: number, h: number) .output traced
      traced(h, h) :- start(h).
      traced(g, a) :- traced(g, h), member(p, s, h), member(p, t, a), t < s, t >= s - 2.
      """),
  SHIFT(
      """
      .decl traced(h: number) .output traced
      traced(h) :- start(h).
      traced(a) :- traced(h), member(p, s + 1, h), member(p, s, a).
      """),
  BEST_CANDIDATE(
      """
      .decl traced(h: number)
      .decl asked(g: number, p: number)
      .decl arrival(g: number, p: number, min s: number) .output arrival
      traced(h) :- start(h).
      traced(a) :- traced(h), member(p, s, h), member(p, s - 1, a).
      asked(g, p) :- start(g), member(p, _, g).
      arrival(g, p, s) :- asked(g, p), member(p, s, a), traced(a), !start(a).
      """),
  CLOSURE(
      """
      .decl before(x: number, y: number)
      .decl found(g: number, a: number) .output found
      before(x, y) :- edge(x, y), y != 1.
      before(x, z) :- before(x, y), before(y, z).
      found(g, a) :- start(g), before(g, a).
      """),
  FILTERED_WALK(
      """
      .decl link(x: number, y: number)
      .decl step(x: number, y: number)
      .decl reach(x: number) .output reach
      link(x, y) :- edge(x, y), x != 2.
      reach(x) :- start(x).
      step(x, y) :- reach(x), link(x, y).
      reach(y) :- step(_, y).
      """),
  DISTANCES(
      """
      .decl far(g: number, x: number, min d: number)
      .decl near(g: number, count x: number) .output near
      far(x, x, 0) :- edge(x, _).
      far(g, y, d + 1) :- far(g, x, d), edge(x, y).
      near(g, x) :- start(g), far(g, x, d), d < 3.
      """);

  private static final String INPUTS =
      """
      .decl edge(x: number, y: number) .input edge
      .decl seed(x: number, c: number) .input seed
      .decl member(p: number, s: number, h: number) .input member
      .decl start(h: number) .input start
      """;

  final String rules;

  Motif(String rules) {
    this.rules = rules;
  }

  static String withInputs(String rules) {
    return INPUTS + rules;
  }
}
