package org.accrete.verification.programs;

import static org.accrete.verification.programs.DeclaredRelation.Mark.COUNT;
import static org.accrete.verification.programs.DeclaredRelation.Mark.MAX;
import static org.accrete.verification.programs.DeclaredRelation.Mark.MIN;
import static org.accrete.verification.programs.DeclaredRelation.Mark.NONE;
import static org.accrete.verification.programs.DeclaredRelation.Mark.UNION;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;

/**
 * A well-known recursion over {@link #EDGE} and {@link #SOURCE}. Random rules seldom recur deeply,
 * and seldom have the shapes that the planner treats specially; these do.
 *
 * @param vertices the most that keep the answer small
 */
record ClassicProgram(int vertices, List<DeclaredRelation> derived, String rules) {
  static final DeclaredRelation EDGE = shape("edge", 3, NONE);
  static final DeclaredRelation SOURCE = shape("source", 1, NONE);

  /** Over a tree, these derive each fact in only one way, so nothing makes up for a lost one. */
  static final List<ClassicProgram> BRITTLE =
      List.of(
          new ClassicProgram(
              300,
              List.of(shape("scout", 1, NONE), shape("near", 1, NONE), shape("army", 1, NONE)),
              """
              scout(s), army(s) :- source(s).
              scout(y) :- (scout(x) ; army(x), x = 0), edge(x, y, _).
              near(y) :- army(x), edge(x, y, _).
              army(y) :- near(y), scout(y).\
              """),
          new ClassicProgram(
              300,
              List.of(shape("leap", 1, NONE)),
              """
              leap(s), leap(y) :- source(s), edge(s, y, _).
              leap(z) :- leap(x), edge(x, y, _), edge(y, z, _).\
              """),
          new ClassicProgram(
              300,
              List.of(shape("distance", 2, MIN)),
              """
              distance(s, 0) :- source(s).
              distance(y, d + w) :- distance(x, d), edge(x, y, w).\
              """));

  /** Leaving out the heaviest edges breaks a tree into several components. */
  static final List<ClassicProgram> COMPONENTS =
      List.of(
          new ClassicProgram(
              800,
              List.of(shape("least", 2, MIN)),
              """
              least(x, x), least(y, y) :- edge(x, y, _).
              least(y, l) :- least(x, l), (edge(x, y, _) ; edge(y, x, _)).\
              """),
          new ClassicProgram(
              800,
              List.of(shape("link", 2, NONE), shape("heaviest", 2, MAX)),
              """
              link(x, y), link(y, x) :- edge(x, y, w), w < 9.
              heaviest(x, x % 1000 * w) :- edge(x, _, w), w > 5.
              heaviest(y, l) :- heaviest(x, l), link(x, y).\
              """),
          new ClassicProgram(
              800,
              List.of(
                  new DeclaredRelation("tie", List.of(Type.SYMBOL, Type.SYMBOL), NONE),
                  new DeclaredRelation("last", List.of(Type.SYMBOL, Type.SYMBOL), MAX)),
              """
              tie(a, b), tie(b, a) :- edge(x, y, w), w < 9, a = to_string(x), b = to_string(y).
              last(x, x) :- tie(x, _).
              last(y, l) :- last(x, l), tie(x, y).\
              """));

  private static final List<ClassicProgram> OTHERS =
      List.of(
          new ClassicProgram(
              60,
              List.of(shape("tried", 2, NONE)),
              """
              tried(s, 0) :- source(s).
              tried(y, k) :- tried(x, 0), edge(x, y, w), k = range(0, w % 5 + 2).\
              """),
          new ClassicProgram(
              120,
              List.of(shape("label", 2, MIN)),
              """
              label(x, x), label(y, y) :- edge(x, y, _).
              label(y, l) :- label(x, l), (edge(x, y, _) ; edge(y, x, _)).\
              """),
          new ClassicProgram(
              120,
              List.of(shape("top", 2, MAX)),
              """
              top(x, x) :- edge(x, _, _).
              top(y, l) :- top(x, l), edge(x, y, _).\
              """),
          new ClassicProgram(
              200,
              List.of(shape("origin", 2, UNION)),
              """
              origin(s, s) :- source(s).
              origin(y, s) :- origin(x, s), edge(x, y, _).\
              """),
          new ClassicProgram(
              200,
              List.of(shape("width", 2, MAX)),
              """
              width(s, 50) :- source(s).
              width(y, min(c, w)) :- width(x, c), edge(x, y, w).\
              """),
          new ClassicProgram(
              200,
              List.of(shape("votes", 2, COUNT), shape("joined", 1, NONE)),
              """
              joined(s) :- source(s).
              joined(y) :- joined(x), edge(x, y, w), w < 6.
              votes(y, x) :- joined(x), edge(x, y, _).
              joined(y) :- votes(y, n), n >= 2.\
              """),
          new ClassicProgram(
              60,
              List.of(shape("shared", 3, COUNT), shape("ancestor", 1, NONE)),
              """
              ancestor(s) :- source(s).
              shared(h, a, p) :- ancestor(h), edge(h, p, s), edge(a, p, s - 1).
              ancestor(a) :- shared(_, a, n), n >= 1.\
              """),
          new ClassicProgram(
              40,
              List.of(shape("handed", 3, COUNT), shape("traced", 1, NONE), shape("first", 2, MIN)),
              """
              traced(s) :- source(s).
              handed(h, a, p) :- traced(h), edge(p, h, s), edge(p, a, s - 1).
              handed(h, a, p) :- traced(h), edge(p, h, s), !edge(p, _, s - 1), edge(p, a, s - 2).
              traced(a) :- handed(_, a, n), n >= 1.
              first(p, s) :- edge(p, _, _), edge(p, h, s), traced(h).\
              """),
          new ClassicProgram(
              200,
              List.of(
                  shape("step", 2, NONE),
                  shape("reached", 1, NONE),
                  shape("dearest", 2, MAX),
                  shape("gap", 2, NONE)),
              """
              reached(s) :- source(s).
              step(y, w) :- reached(x), edge(x, y, w).
              reached(y) :- step(y, w), w != 4.
              dearest(x, w) :- reached(x), edge(x, y, w), !source(y), reached(y).
              gap(x, y) :- edge(x, _, w), !edge(x, _, w + 1), edge(x, y, w + 2).\
              """),
          new ClassicProgram(
              300,
              List.of(shape("even", 1, NONE), shape("odd", 1, NONE)),
              """
              even(s) :- source(s).
              odd(y) :- even(x), edge(x, y, _).
              even(y) :- odd(x), edge(x, y, _).\
              """),
          new ClassicProgram(
              24,
              List.of(shape("path", 2, NONE)),
              """
              path(x, y) :- edge(x, y, _).
              path(x, z) :- path(x, y), path(y, z).\
              """),
          new ClassicProgram(
              18,
              List.of(shape("apart", 3, MIN)),
              """
              apart(x, y, w) :- edge(x, y, w).
              apart(x, z, a + b) :- apart(x, y, a), apart(y, z, b).\
              """),
          new ClassicProgram(
              30,
              List.of(shape("peer", 2, NONE)),
              """
              peer(x, y) :- edge(p, x, _), edge(p, y, _), x != y.
              peer(x, y) :- edge(a, x, _), peer(a, b), edge(b, y, _).\
              """),
          new ClassicProgram(
              20,
              List.of(shape("points", 2, NONE)),
              """
              points(v, o) :- edge(v, o, w), w < 3.
              points(v, o) :- edge(v, u, w), w >= 3, w < 6, points(u, o).
              points(v, o) :- edge(v, u, w), w >= 6, w < 8, points(u, p), points(p, o).
              points(p, o) :- edge(v, u, w), w >= 8, points(v, p), points(u, o).\
              """));

  static final List<ClassicProgram> ALL = Stream.concat(BRITTLE.stream(), OTHERS.stream()).toList();

  private static DeclaredRelation shape(String name, int arity, DeclaredRelation.Mark mark) {
    return new DeclaredRelation(name, Collections.nCopies(arity, Type.NUMBER), mark);
  }
}
