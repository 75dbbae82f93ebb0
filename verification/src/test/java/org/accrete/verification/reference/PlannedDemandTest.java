package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.columns.Type;
import org.junit.jupiter.api.Test;

/** Magic sets restrict a recursion as far as they can, and only if the demand is truly small. */
class PlannedDemandTest {
  private static final int BRANCHES = 400;
  private static final int SNAPSHOTS = 50;
  private static final int HALOES = BRANCHES * SNAPSHOTS;

  @Test
  void treesFromACommonConstantAreNotTakenForASmallDemand() {
    long joined =
        joins(
            """
            .decl tree(h: number)
            tree(h) :- halo(h, -1, _, _).
            tree(p) :- tree(d), halo(p, d, _, _).
            .decl branch(root: number, h: number)
            branch(h, h) :- halo(h, d, _, _), !halo(d, _, _, _).
            branch(r, p) :- branch(r, d), halo(p, d, _, _).
            .decl out(root: number, h: number) .output out
            out(r, h) :- branch(r, h), tree(h).
            """,
            HALOES);
    assertTrue(joined < 8 * HALOES, joined + " joins");
  }

  @Test
  void aDemandKeepsTheTestsOfItsOwnColumns() {
    long joined =
        joins(
            """
            .decl later, out(h: number, d: number) .output out
            later(h, d) :- halo(h, d, _, _).
            later(h, e) :- later(h, d), halo(d, e, _, _).
            out(h, d) :- halo(h, _, 0, m), m < 4, later(h, d).
            """,
            4 * SNAPSHOTS);
    assertTrue(joined < HALOES / 4, joined + " joins");
  }

  private static long joins(String rules, int answers) {
    List<List<Value>> haloes =
        IntStream.range(0, HALOES)
            .mapToObj(id ->
                IntStream.of(
                        id,
                        id + BRANCHES < HALOES ? id + BRANCHES : -1,
                        id / BRANCHES,
                        id % BRANCHES)
                    .<Value>mapToObj(Value::of)
                    .toList())
            .toList();
    InterpretedQuery query = new InterpretedQuery(3, PlannerThresholds.DEFAULT, new Random(1));
    query.loadClustered("halo", Collections.nCopies(4, Type.NUMBER), haloes, 0);
    String input =
        ".decl halo(id: number, descendant: number, snapshot: number, mass: number) .input halo\n";
    NextAction end = query.run(Compiler.compile("p.dl", input + rules), 0);
    assertEquals(
        List.of(answers),
        query.rows(assertInstanceOf(NextAction.Done.class, end)).values().stream()
            .map(Set::size)
            .toList());
    return query.joined;
  }
}
