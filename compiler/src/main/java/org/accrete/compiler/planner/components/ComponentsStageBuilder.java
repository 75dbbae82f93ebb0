package org.accrete.compiler.planner.components;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;

/**
 * Lays out stores and pipelines for tables of two columns after a {@link KeyPrefix}, over one fixed
 * set of registers.
 */
record ComponentsStageBuilder(
    StageBuilder stage, Worklist worklist, Type vertexType, KeyPrefix keys) {
  static final int VERTEX = 0;
  static final int PARENT = 1;
  static final int GIANT = 2;
  static final List<Integer> FIRST = List.of(0);

  private static final int FOUND = 3;
  private static final List<String> NAMES = List.of("vertex", "parent", "giant", "found", "found");

  /** Has the stage derive a table of the problem as the layout says. */
  static void build(
      Worklist worklist,
      ComponentsProblem problem,
      String name,
      Consumer<ComponentsStageBuilder> layout) {
    List<Register> keys = new ArrayList<>();
    for (Type type : problem.keys().types(List.of())) {
      keys.add(new Register(NAMES.size() + keys.size(), type));
    }
    worklist.defineByPlan(
        name,
        stage ->
            layout.accept(
                new ComponentsStageBuilder(
                    stage, worklist, problem.vertexType(), new KeyPrefix(keys))));
  }

  /** Adds a store that is partitioned by its first column, and sealed with that as its key. */
  int store(Shape shape, Store.Merge merge, long rows) {
    List<Integer> key = keys.columns(FIRST);
    Optional<Seal> seal =
        Optional.of(new Seal(shape.name(), key, new Seal.Temporary(), Optional.empty()));
    return stage.add(
        new Store(
            StageBuilder.displayName(shape.name()),
            keys.types(shape.types()),
            merge,
            new Route.Hashed(key),
            List.of(),
            seal),
        (double) rows);
  }

  /** Adds a store in which rows wait, where they were made, to go more than one way. */
  int passage(Shape shape) {
    String name = StageBuilder.displayName(shape.name());
    return stage.add(
        new Store(
            name,
            shape.types(),
            Store.Merge.SET,
            new Route.Anywhere(),
            List.of(),
            Optional.empty()),
        0);
  }

  /** What a store is to become. */
  record Shape(String name, List<Type> types) {}

  Shape links(String name) {
    return new Shape(name, List.of(vertexType, vertexType));
  }

  /** The source must be one of this builder's. */
  void pipe(Source source, Step... steps) {
    List<Type> registers =
        Lists.concat(
            List.of(vertexType, vertexType, vertexType, Type.NUMBER, Type.NUMBER),
            keys.types(List.of()));
    List<Step> needed = Stream.of(steps).map(keys::step).toList();
    stage.add(
        new Pipeline(Clause.NO_RULE, registers, source, needed),
        Lists.concat(NAMES, Collections.nCopies(keys.variables().size(), "key")));
  }

  /** Every recursion here follows a forest whose vertices are in a random order. */
  Source fired(int store, List<Binding> bindings) {
    stage.markShallow(store);
    return new Source.Fired(store, keys.bindings(bindings));
  }

  /** Adds a pipeline for each of the relation's sources. */
  void pipe(RelationStats stats, List<Binding> bindings, Step... steps) {
    stage.scan(stats, keys.bindings(bindings)).forEach(source -> pipe(source, steps));
  }

  /** Looks for a vertex in a table. A pipeline has room for two outcomes, numbered 0 and 1. */
  Step find(String table, int vertex, int outcome) {
    return new Step.Exists(read(table), List.of(vertex), found(outcome).index());
  }

  static Register found(int outcome) {
    return new Register(FOUND + outcome, Type.NUMBER);
  }

  static Step ifFound(int outcome) {
    return new Step.Filter(found(outcome));
  }

  static Step unlessFound(int outcome) {
    return new Step.Filter(Expressions.numeric(ScalarOperator.EQUAL, found(outcome), 0));
  }

  /** The rows of a table that has been needed. */
  RelationStats stats(String name) {
    return worklist.known(name).orElseThrow();
  }

  /** Makes a table one of the stage's inputs, and gives its id. */
  private long read(String name) {
    Table table = worklist.context().table(name);
    stage.read(table, name);
    return table.id();
  }

  static Step emit(int store, Integer... registers) {
    return new Step.Emit(store, List.of(registers));
  }

  /** Reads the columns, in order, into these registers. */
  static List<Binding> into(int... registers) {
    return IntStream.range(0, registers.length)
        .mapToObj(column -> new Binding(column, registers[column]))
        .toList();
  }

  Register vertex(int register) {
    return new Register(register, vertexType);
  }
}
