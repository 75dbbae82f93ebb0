package org.accrete.verification.reference;

import java.util.List;
import java.util.Locale;
import org.accrete.core.columns.Type;

/** The shapes of program that the planner's rewrites look for, as {@link Mutator} can read them. */
enum ProgramPattern {
  COMPONENTS(
      """
      .decl cc(x: ID, min c: ID) .output cc
      cc(x, x), cc(y, y) :- edge(x, y).
      cc(y, c) :- cc(x, c), edge(x, y).
      cc(x, c) :- cc(y, c), edge(x, y).
      """),
  SEEDED_COMPONENTS(
      """
      .decl cc(x: ID, min c: ID) .output cc
      .decl link(x: ID, y: ID)
      link(x, y), link(y, x) :- edge(x, y).
      cc(x, c) :- seed(x, c).
      cc(y, min(c, y)) :- cc(x, c), link(x, y).
      """),
  GATED_COMPONENTS(
      """
      .decl cc(x: ID, min c: ID) .output cc
      .decl road(x: ID, y: ID, g: ID)
      road(x, y, g) :- edge(x, y), edge(g, x).
      road(y, x, g) :- road(x, y, g).
      cc(x, c) :- seed(x, c).
      cc(y, c) :- cc(x, c), road(x, y, _), !seed(_, y).
      """),
  LINEAGE(
      """
      .decl traced(h: ID) .output traced
      .decl shared(h: ID, a: ID, count p: ID) .output shared
      traced(h) :- start(h).
      traced(a) :- shared(_, a, n), n >= 2.
      shared(h, a, p) :- traced(h), member(p, s, h), member(p, s - 1, a).
      shared(h, a, p) :- traced(h), member(p, s, h), !member(p, s - 1, _), member(p, s - 2, a).
      """),
  BAND(
      """
      .decl traced(g: ID, h: ID) .output traced
      traced(h, h) :- start(h).
      traced(g, a) :- traced(g, h), member(p, s, h), member(p, t, a), t < s, t >= s - 2.
      """),
  SHIFT(
      """
      .decl traced(h: ID) .output traced
      traced(h) :- start(h).
      traced(a) :- traced(h), member(p, s + 1, h), member(p, s, a).
      """),
  BEST_CANDIDATE(
      """
      .decl traced(h: ID)
      .decl asked(g: ID, p: ID)
      .decl arrival(g: ID, p: ID, min s: number) .output arrival
      traced(h) :- start(h).
      traced(a) :- traced(h), member(p, s, h), member(p, s - 1, a).
      asked(g, p) :- start(g), member(p, _, g).
      arrival(g, p, s) :- asked(g, p), member(p, s, a), traced(a), !start(a).
      """),
  CLOSURE(
      """
      .decl before(x: ID, y: ID)
      .decl found(g: ID, a: ID) .output found
      before(x, y) :- edge(x, y), y != 1.
      before(x, z) :- before(x, y), before(y, z).
      found(g, a) :- start(g), before(g, a).
      """),
  FILTERED_WALK(
      """
      .decl link(x: ID, y: ID)
      .decl step(x: ID, y: ID)
      .decl reach(x: ID) .output reach
      link(x, y) :- edge(x, y), x != 2.
      reach(x) :- start(x).
      step(x, y) :- reach(x), link(x, y).
      reach(y) :- step(_, y).
      """),
  GUARDED_WALK(
      """
      .decl seen(x: ID)
      .decl step(x: ID, y: ID) .output step
      .decl path(s: ID, x: ID) .output path
      seen(x) :- start(x).
      seen(y) :- step(_, y).
      step(x, y) :- seen(x), edge(x, y), y != 2.
      path(x, x) :- start(x).
      path(s, y) :- path(s, x), step(x, y).
      """),
  SHARED_PREFIX(
      """
      .decl found(z: ID) .output found
      found(z) :- start(x), seed(x, y), edge(y, z).
      found(z) :- start(x), seed(x, y), member(y, _, z).
      """),
  IDLE_RECURSION(
      """
      .decl none(x: ID)
      .decl known(x: ID)
      .decl next(x: ID)
      .decl found(x: ID) .output found
      none(x) :- start(x), !start(x).
      known(x) :- edge(x, _).
      known(x) :- next(x), none(x).
      next(y) :- known(x), seed(x, y).
      found(x) :- known(x).
      """),
  CLIQUE(
      """
      .decl four(a: ID, b: ID, c: ID, d: ID) .output four
      .decl near(x: ID, y: ID)
      near(x, y), near(y, x) :- edge(x, y); edge(x, z), seed(z, y).
      four(a, b, c, d) :- near(a, b), near(a, c), near(a, d), near(b, c), near(b, d), near(c, d), a < b, b < c.
      """),
  CYCLES(
      """
      .decl ring(a: ID, b: ID, s: number) .output ring
      .decl rigid(x: ID, y: ID) .output rigid
      ring(a, b, s + t) :- edge(a, b), member(b, s, c), member(c, t, a).
      rigid(x, y) :- seed(x, y).
      rigid(y, z) :- rigid(x, y), edge(x, z), edge(z, y), !start(z).
      """),
  UNUSED_COLUMNS(
      """
      .decl reach(g: ID, x: ID)
      .decl far(g: ID, x: ID, min d: number)
      .decl found(x: ID) .output found
      .decl nearest(x: ID, min d: number) .output nearest
      reach(g, x) :- start(g), edge(g, x).
      reach(g, y) :- reach(g, x), edge(x, y).
      found(x) :- start(g), reach(g, x).
      far(g, x, 0) :- seed(g, x).
      far(g, y, d + 1) :- far(g, x, d), edge(x, y).
      nearest(x, d) :- far(_, x, d).
      """),
  FILTERED_READER(
      """
      .decl since(s: number, x: ID, y: ID)
      .decl found(s: number, x: ID) .output found
      since(s, x, y) :- member(x, s, y).
      since(s, x, z) :- since(s, x, y), edge(y, z).
      found(s, y) :- since(s, x, y), s > 1, x < y.
      """),
  REPEATS(
      """
      .decl met(x: ID) .output met
      .decl far(x: ID) .output far
      met(x) :- start(x).
      met(z) :- met(x), member(x, s, _), member(y, s, _), edge(y, z).
      far(z) :- edge(_, x), member(x, s, _), member(y, s, _), seed(y, z).
      """),
  KEYED_COMPONENTS(
      """
      .decl cc(x: ID, s: number, min c: ID) .output cc
      .decl link(s: number, x: ID, y: ID)
      link(s, p, h), link(s, h, p) :- member(p, s, h).
      cc(x, s, x) :- link(s, x, _).
      cc(y, s, c) :- cc(x, s, c), link(s, x, y).
      """),
  RIGHT_LINEAR(
      """
      .decl after(k: number, x: ID, y: ID)
      .decl found(g: ID, a: ID) .output found
      after(1, x, y) :- edge(x, y).
      after(k, x, z) :- edge(x, y), after(k, y, z).
      found(g, a) :- start(g), after(1, g, a).
      """),
  FACTORED(
      """
      .decl best(x: ID, min c: ID)
      .decl peer(x: ID, y: ID)
      .decl found(g: ID, a: ID) .output found
      best(x, c) :- seed(x, c).
      best(x, c) :- edge(x, y), best(y, c).
      peer(x, y) :- seed(x, y).
      peer(x, y) :- edge(x, a), peer(a, b), edge(y, b).
      found(g, a) :- start(g), best(g, a).
      found(g, a) :- start(g), seed(a, _), !peer(g, a).
      """),
  HELPERS(
      """
      .decl two(x: ID, y: ID, z: ID)
      .decl offer(x: ID, y: ID, min d: number)
      .decl far(x: ID, min d: number) .output far
      two(x, y, z) :- edge(x, y), edge(y, z).
      far(x, 0) :- start(x), seed(a, b), edge(a, b).
      offer(x, z, d + 1) :- far(x, d), two(x, _, z).
      far(y, d) :- offer(_, y, d).
      """),
  EQUATION(
      """
      .decl handed(a: ID, h: ID, count p: ID)
      .decl traced(h: ID) .output traced
      handed(a, h, p) :- member(p, s, a), member(p, t, h), s - t + 1 = 0.
      traced(h) :- start(h).
      traced(a) :- traced(h), handed(a, h, n), n >= 2, count : { edge(a, x), x < h } < 3.
      """),
  DISTANCES(
      """
      .decl far(g: ID, x: ID, min d: number)
      .decl near(g: ID, count x: ID) .output near
      far(x, x, 0) :- edge(x, _).
      far(g, y, d + 1) :- far(g, x, d), edge(x, y).
      near(g, x) :- start(g), far(g, x, d), d < 3.
      """),
  NONE_IS_GREATER(
      """
      .decl beaten(p: ID, s: number)
      .decl top(p: ID, h: ID) .output top
      .decl later(x: ID) .output later
      beaten(p, s) :- member(p, s, h), member(q, s, h), q > p.
      top(p, h) :- member(p, s, h), !beaten(p, s).
      later(x) :- start(x).
      later(y) :- later(x), edge(x, y), edge(x, z), seed(z, c), c <= y.
      """),
  BEST_OF_CLOSURE(
      """
      .decl reach(x: ID, y: ID)
      .decl within(s: number, x: ID, y: ID)
      .decl least(x: ID, c: ID) .output least
      .decl most(s: number, x: ID, max c: ID) .output most
      reach(x, y) :- seed(x, y).
      reach(x, z) :- reach(x, y), edge(y, z).
      least(x, c) :- reach(x, _), c = min y : { reach(x, y) }.
      within(s, x, y) :- member(x, s, y).
      within(s, x, z) :- within(s, x, y), member(z, s, y).
      most(s, x, y) :- within(s, x, y).
      """),
  BEST_OF_EQUIVALENCE(
      """
      .decl same(x: ID, y: ID)
      .decl after(x: ID, y: ID)
      .decl label(x: ID, min c: ID) .output label
      same(x, y) :- seed(x, y).
      same(y, x) :- same(x, y).
      same(x, z) :- same(x, y), same(y, z).
      after(x, y) :- same(x, y), start(x).
      after(x, y) :- seed(y, x).
      after(x, z) :- edge(x, y), after(y, z).
      label(x, y) :- after(x, y).
      """),
  EXTENDED_CLOSURE(
      """
      .decl above(x: ID, y: ID) .output above
      .decl keyed(s: number, x: ID, y: ID) .output keyed
      above(x, y) :- seed(x, y).
      above(x, z) :- above(x, y), above(y, z).
      above(x, z) :- edge(x, y), above(y, z), x < y.
      keyed(s, x, y) :- member(x, s, y), s < 4.
      keyed(s, x, z) :- keyed(s, x, y), keyed(s, y, z).
      keyed(s, x, z) :- keyed(s, x, y), seed(y, z).
      """),
  PATH_SUMS(
      """
      .decl path(x: ID, y: ID, n: number)
      .decl far(x: ID, y: ID, min d: number)
      .decl found(y: ID, n: number) .output found
      path(x, y, 1) :- edge(x, y), y < x.
      path(x, z, n + 1) :- edge(x, y), y < x, path(y, z, n).
      far(x, y, s) :- member(y, s, x).
      far(x, z, s + d) :- member(y, s, x), far(y, z, d).
      found(y, n) :- start(x), path(x, y, n).
      found(y, n) :- start(x), far(x, y, n).
      """),
  INNER_CLOSURE(
      """
      .decl link(x: ID, y: ID)
      .decl inner(x: ID, y: ID)
      .decl found(x: ID) .output found
      link(x, y) :- edge(x, y).
      link(x, y) :- found(x), seed(x, y).
      inner(x, y) :- link(x, y).
      inner(x, z) :- inner(x, y), link(y, z).
      found(x) :- start(x).
      found(y) :- found(x), inner(x, y).
      """),
  GROUPINGS(
      """
      .decl late(p: ID, s: number, h: ID)
      .decl bin(s: number)
      .decl lowest(p: ID, s: number, min h: ID)
      .decl summary(s: number, n: number, h: ID) .output summary
      .decl first(s: number, min h: ID) .output first
      .decl lone(x: ID) .output lone
      late(p, s / 2, h) :- member(p, s, h), s > 0.
      bin(s) :- late(_, s, _).
      summary(s, n, m) :- bin(s), n = count : { late(_, s, _) }, m = max h : { late(_, s, h) }.
      lowest(p, s, y) :- member(p, s, h), edge(h, y).
      first(s, h) :- lowest(_, s, h).
      lone(x) :- start(h), edge(h, x), !member(_, _, x).
      """),
  UNIQUE_IDS(
      """
      .decl twice(x: ID, n: number) .output twice
      twice(x, n) :- edge(x, _), n = count : { seed(x, _) }, n < 2.
      twice(x, n) :- edge(_, x), n = count : { seed(y, x), y < x }.
      """),
  CONTRADICTIONS(
      """
      .decl hop(x: ID, y: ID)
      .decl found(x: ID) .output found
      hop(x, z) :- edge(x, y), seed(y, z).
      found(x) :- start(x), count : { edge(x, _) } > 1.
      found(y) :- found(x), hop(x, y), "history" = "mass".
      found(y) :- found(x), member(x, s, y), s = 1, s <= 1.
      found(y) :- found(x), member(y, s, x), s = 2, s < 2.
      """);

  private static final String INPUTS =
      """
      .decl edge(x: ID, y: ID) .input edge
      .decl seed(x: ID, c: ID) .input seed
      .decl member(p: ID, s: number, h: ID) .input member
      .decl start(h: ID) .input start
      """;

  final String rules;

  ProgramPattern(String rules) {
    this.rules = rules;
  }

  /** A symbol cannot be compared with a number, or be subtracted. */
  static List<Type> idTypes(String rules) {
    return rules.contains("!=") || rules.contains("abs(")
        ? List.of(Type.UNSIGNED, Type.FLOAT)
        : List.of(Type.values());
  }

  static String program(String rules, Type idType, Type numberType) {
    return (INPUTS + rules)
        .replace(": number", ": " + numberType.name().toLowerCase(Locale.ROOT))
        .replace("ID", idType.name().toLowerCase(Locale.ROOT));
  }
}
