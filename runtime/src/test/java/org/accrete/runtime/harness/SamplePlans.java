package org.accrete.runtime.harness;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Table;

/**
 * The stages that transcripts run. They are planned by hand, so that no change to the planner moves
 * a race. Each has one store, which is partitioned by its first column.
 */
final class SamplePlans {
  private static final Route BY_FIRST = new Route.Hashed(List.of(0));
  private static final int X = 0;
  private static final int Y = 1;
  private static final int Z = 2;
  private static final int DISTANCE = 3;
  private static final int WEIGHT = 4;
  private static final int SUM = 5;

  private SamplePlans() {}

  /** {@code reach(x) :- source(x). reach(y) :- reach(x), edge(x, y, _).} */
  static StagePlan reach(Table source, Table edge, boolean isLast) {
    return new StagePlan(
        "reach",
        List.of(source, edge),
        store("reach", 1, Merge.SET, new Seal.Output("reach", isLast)),
        List.of(
            pipeline(new Source.Scan(source.id(), false, into(X)), emit(X)),
            pipeline(
                new Source.Fired(0, into(X)),
                new Step.Probe(edge.id(), List.of(X), List.of(new Binding(1, Y))),
                emit(Y))));
  }

  /** {@code distance(x, 0) :- source(x). distance(y, d + w) :- distance(x, d), edge(x, y, w).} */
  static StagePlan distance(Table source, Table edge) {
    Expression sum =
        new Expression.Apply(
            ScalarOperator.ADD,
            List.of(
                new Expression.Register(DISTANCE, Type.NUMBER),
                new Expression.Register(WEIGHT, Type.NUMBER)),
            Type.NUMBER);
    return new StagePlan(
        "distance",
        List.of(source, edge),
        store("distance", 2, Merge.MIN, new Seal.Output("distance", false)),
        List.of(
            pipeline(
                new Source.Scan(source.id(), false, into(X)),
                new Step.Compute(SUM, new Expression.Constant(0, Type.NUMBER)),
                emit(X, SUM)),
            pipeline(
                new Source.Fired(0, into(X, DISTANCE)),
                new Step.Probe(
                    edge.id(), List.of(X), List.of(new Binding(1, Y), new Binding(2, WEIGHT))),
                new Step.Compute(SUM, sum),
                emit(Y, SUM))));
  }

  /** {@code twoHops(z) :- source(x), edge(x, y, _), edge(y, z, _).} It has an exchange on y. */
  static StagePlan twoHops(Table source, Table edge) {
    return new StagePlan(
        "two hops",
        List.of(source, edge),
        store("twoHops", 1, Merge.SET, new Seal.Temporary()),
        List.of(
            pipeline(
                new Source.Scan(source.id(), false, into(X)),
                new Step.Probe(edge.id(), List.of(X), List.of(new Binding(1, Y))),
                new Step.Exchange(new Route.Hashed(List.of(Y))),
                new Step.Probe(edge.id(), List.of(Y), List.of(new Binding(1, Z))),
                emit(Z))));
  }

  /** The same, but each result stays in the partition that made it. */
  static StagePlan twoHopsInPlace(Table source, Table edge) {
    StagePlan plan = twoHops(source, edge);
    Store store = plan.stores().getFirst();
    Store inPlace =
        new Store(
            store.name(),
            store.types(),
            store.merge(),
            new Route.Anywhere(),
            List.of(),
            store.seal());
    return new StagePlan(plan.title(), plan.inputs(), List.of(inPlace), plan.pipelines());
  }

  /** An index build: {@code reversed(y, x) :- edge(x, y, _).} */
  static StagePlan reversed(Table edge) {
    return new StagePlan(
        "reversed",
        List.of(edge),
        store("reversed", 2, Merge.COLLECT, new Seal.Cached(List.of(edge.id()))),
        List.of(pipeline(new Source.Scan(edge.id(), false, into(X, Y)), emit(Y, X))),
        StagePlan.Depth.SHALLOW,
        StagePlan.Recovery.RECOMPUTE);
  }

  /**
   * Vertex elimination, which has several fixpoints. A row of {@code links} is any key that places
   * it, a vertex, and a later vertex, which it offers as that vertex's parent.
   */
  static StagePlan parents(Table links) {
    return new StagePlan(
        "parents",
        List.of(links),
        store("parent", 2, Merge.LINK, new Seal.Temporary()),
        List.of(
            pipeline(new Source.Scan(links.id(), false, into(Z, X, Y)), emit(X, Y)),
            pipeline(new Source.Fired(0, into(X, Y)), emit(X, Y))),
        StagePlan.Depth.SHALLOW,
        StagePlan.Recovery.RECOMPUTE);
  }

  private static List<Store> store(String name, int width, Merge merge, Seal.Role role) {
    List<Integer> key = role instanceof Seal.Cached ? List.of(0) : List.of();
    Optional<Seal> seal = Optional.of(new Seal(name, key, role, Optional.empty()));
    return List.of(
        new Store(name, Collections.nCopies(width, Type.NUMBER), merge, BY_FIRST, List.of(), seal));
  }

  private static Pipeline pipeline(Source source, Step... steps) {
    return new Pipeline(0, Collections.nCopies(SUM + 1, Type.NUMBER), source, List.of(steps));
  }

  private static List<Binding> into(int... registers) {
    return IntStream.range(0, registers.length)
        .mapToObj(column -> new Binding(column, registers[column]))
        .toList();
  }

  private static Step emit(Integer... registers) {
    return new Step.Emit(0, List.of(registers));
  }
}
