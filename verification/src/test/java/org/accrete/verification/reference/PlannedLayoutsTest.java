package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.ClusteringPlanner;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.junit.jupiter.api.Test;

/** Which layout a stored relation is given, as it is loaded and as it grows. */
class PlannedLayoutsTest {
  private static final int ROWS = 4_000;

  private final InterpretedQuery query =
      new InterpretedQuery(8, new PlannerThresholds(500, 50, 0, 0, 0, 1), new Random(1));

  @Test
  void theFirstColumnIsTheKey() {
    assertEquals(hashed(0), load(ROWS, i -> row(i / 2, i)).route());
  }

  @Test
  void aSmallRelationKeepsItsFirstColumnHoweverFewItsValues() {
    assertEquals(List.of(0), load(100, i -> row(i % 50, i)).key());
    assertEquals(List.of(0), load(100, i -> row(0, -i)).key());
  }

  @Test
  void aHubIsSliced() {
    Route route = load(ROWS, i -> row(i % 2 * i, i)).route();
    assertEquals(1, assertInstanceOf(Route.Sliced.class, route).hubs().size());
  }

  @Test
  void valuesThatAreTooFewToHashAndTooManyToSliceAreNoKey() {
    assertEquals(hashed(1), load(ROWS, i -> row(i % 90, i)).route());
  }

  @Test
  void ifEveryColumnIsLikeThatTheyAreTheKeyTogether() {
    assertEquals(hashed(0, 1), load(ROWS, i -> row(i % 70, i / 70)).route());
  }

  @Test
  void anAppendKeepsTheLayoutThoughByItselfItWouldHaveAHub() {
    load(ROWS, i -> row(i, i));
    assertEquals(hashed(0), load(100, i -> row(7, -i)).route());
  }

  @Test
  void anAppendThatWouldUnbalanceThePartitionsChangesTheLayout() {
    load(ROWS, i -> row(i, i));
    assertInstanceOf(Route.Sliced.class, load(ROWS, i -> row(7, -i)).route());
  }

  @Test
  void snapshotsThatArriveOneByOneChangeTheLayoutOnce() {
    assertEquals(List.of(0), load(ROWS, i -> row(0, i)).key());
    for (int snapshot : List.of(1, 2, 3)) {
      assertEquals(hashed(1), load(ROWS, i -> row(snapshot, i)).route());
    }
  }

  private Table load(int rows, IntFunction<List<Value>> row) {
    query.loadClustered(
        "r",
        List.of(Type.NUMBER, Type.NUMBER),
        IntStream.range(0, rows).mapToObj(row).toList(),
        ClusteringPlanner.DEFAULT_KEY);
    return Objects.requireNonNull(query.context().stored().get("r")).getLast();
  }

  private static List<Value> row(int first, int second) {
    return List.of(Value.of(first), Value.of(second));
  }

  private static Route hashed(Integer... columns) {
    return new Route.Hashed(List.of(columns));
  }
}
