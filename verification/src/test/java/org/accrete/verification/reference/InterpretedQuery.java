package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.planner.ClusteringPlanner;
import org.accrete.compiler.planner.GatheredRecursion;
import org.accrete.compiler.planner.LogicalPlanCache;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.TopologicalRecursion;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.context.Saving;
import org.accrete.compiler.planner.context.StoredNames;
import org.accrete.compiler.planner.order.SortPlanner;
import org.accrete.compiler.planner.worklist.SemijoinReduction;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Hub;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;

/** Plays the part of a cluster: asks the planner for stages, and has them interpreted. */
final class InterpretedQuery {
  private static final int MOST_STAGES = 5_000;

  private final int partitions;
  private final PlannerThresholds thresholds;
  private final Random random;
  private final Map<Long, InterpretedTable> tables = new HashMap<>();
  final Map<String, List<Table>> stored = new HashMap<>();
  private final Map<String, List<RowBlock>> supplied = new HashMap<>();
  private final Map<String, Table> sealed = new TreeMap<>();
  private final Set<EvaluationError> errors = new HashSet<>();
  private final List<Hub> hubs = new ArrayList<>();
  final Map<String, Long> observedRows = new HashMap<>();
  private long mostDerivedRows;

  /** Whether a recursion that is given up may also start again in another order. */
  boolean reorders = true;

  /** So many stages are given up, for hubs and observed sizes that are picked at random. */
  int replannings;

  /** Happens after each stage, as other queries and operators do. */
  Runnable betweenStages = () -> {};

  BiConsumer<NextAction, LogicalPlanCache> onPlan = (_, _) -> {};

  /** The stages of the last run. */
  final List<StagePlan> stages = new ArrayList<>();

  long joined;

  Optional<Saving> saving = Optional.empty();

  InterpretedQuery(int partitions, PlannerThresholds thresholds, Random random) {
    this.partitions = partitions;
    this.thresholds = thresholds;
    this.random = random;
  }

  /** Adds a loaded table, in which some rows come twice. */
  void load(String relation, List<Type> types, List<List<Value>> rows) {
    List<List<List<Value>>> parts =
        Stream.<List<List<Value>>>generate(ArrayList::new).limit(partitions).toList();
    for (List<Value> row : rows) {
      do {
        parts.get(random.nextInt(partitions)).add(row);
      } while (random.nextInt(20) == 0);
    }
    Table table =
        register(InterpretedTable.of(tables.size(), types, new Route.Anywhere(), List.of(), parts));
    List<Table> segments = stored.computeIfAbsent(relation, _ -> new ArrayList<>());
    long first =
        segments.isEmpty() ? table.id() : segments.getFirst().span().orElseThrow().relation();
    segments.add(table.spanning(new Table.Span(first, table.id(), table.id())));
  }

  /** As {@link #load}, and then clusters the table by this column, as the end of a load does. */
  void loadClustered(String relation, List<Type> types, List<List<Value>> rows, int key) {
    load(relation, types, rows);
    List<Table> segments = Objects.requireNonNull(stored.get(relation));
    Table blocks = segments.removeLast();
    InterpretedQuery clustering = new InterpretedQuery(partitions, thresholds, random);
    clustering.tables.putAll(tables);
    clustering.stored.put(
        StoredNames.toCluster(relation),
        List.of(Objects.requireNonNull(tables.get(blocks.id())).table()));
    clustering.stored.put(StoredNames.rest(relation), segments);
    while (ClusteringPlanner.next(relation, key, clustering.context())
        instanceof NextAction.Run run) {
      clustering.interpret(run.stage());
    }
    tables.putAll(clustering.tables);
    clustering
        .sealed
        .values()
        .forEach(table -> segments.add(table.spanning(blocks.span().orElseThrow())));
  }

  /** The segments with some neighbours made one, as a merge does. */
  List<Table> compacted(List<Table> segments, int from, int to) {
    Table union = Table.union(segments.subList(from, to));
    InterpretedTable rows = InterpretedTable.union(union, tables);
    var parts = IntStream.range(0, partitions).mapToObj(each -> rows.scan(each, false)).toList();
    Table merged =
        register(
            InterpretedTable.of(tables.size(), union.types(), union.route(), union.key(), parts));
    List<Table> fewer = new ArrayList<>(segments);
    fewer.subList(from, to).clear();
    fewer.add(
        from,
        merged.spanning(
            segments
                .get(from)
                .span()
                .orElseThrow()
                .through(segments.get(to - 1).span().orElseThrow())));
    return fewer;
  }

  void supply(String relation, List<Type> types, List<List<Value>> rows) {
    supplied.put(relation, List.of(RowBlocks.of(types, rows)));
  }

  /** A query that has not begun, and whose tables this one will never see. */
  InterpretedQuery anotherOverTheSameTables(Random order) {
    InterpretedQuery other = new InterpretedQuery(partitions, thresholds, order);
    other.tables.putAll(tables);
    other.stored.putAll(stored);
    other.supplied.putAll(supplied);
    other.sealed.putAll(sealed);
    other.forget();
    return other;
  }

  Map<Long, InterpretedTable> tables() {
    return tables;
  }

  PlanningContext context() {
    return new PlanningContext(
        partitions,
        1,
        stored,
        supplied,
        sealed,
        errors,
        hubs,
        observedRows,
        mostDerivedRows,
        thresholds,
        saving);
  }

  /** Or a component's relation, such as {@code reach.joined0}, could be taken for the planner's. */
  private static void requireNamesThatNoUserCouldWrite(Program program, StagePlan stage) {
    stage.stores().stream()
        .flatMap(store -> store.seal().stream())
        .map(Seal::name)
        .filter(name -> name.matches("[\\w?.]+") && program.find(name).isEmpty())
        .forEach(name -> {
          throw new AssertionError("the planner made up the name " + name);
        });
  }

  static void requireOrder(Relation output, List<List<Value>> rows) {
    assertEquals(SortedRows.of(rows, output.ordering()), rows, "the order of " + output.name());
  }

  /** Runs the query to its end, losing so many derived tables along the way. */
  NextAction run(Program program, int losses) {
    int lost = 0;
    LogicalPlanCache logicalPlan = new LogicalPlanCache();
    for (stages.clear(); stages.size() < MOST_STAGES; ) {
      NextAction next = Planner.next(program, context(), logicalPlan);
      onPlan.accept(next, logicalPlan);
      if (!(next instanceof NextAction.Run(StagePlan stage, _, List<String> spent, _))) {
        if (next instanceof NextAction.Done(Map<String, Table> answers, _, _)) {
          program.outputs().stream()
              .filter(output -> SortPlanner.isSorted(output) || saving.isEmpty())
              .forEach(output ->
                  requireOrder(
                      output,
                      Objects.requireNonNull(
                              tables.get(Objects.requireNonNull(answers.get(output.name())).id()))
                          .rows()));
        }
        return next;
      }
      stages.add(stage);
      requireNamesThatNoUserCouldWrite(program, stage);
      spent.forEach(sealed::remove);
      interpret(stage);
      betweenStages.run();
      if (lost < losses && !sealed.isEmpty() && random.nextBoolean()) {
        sealed.remove(List.copyOf(sealed.keySet()).get(random.nextInt(sealed.size())));
        lost++;
      }
    }
    throw new AssertionError(
        "the planner never finishes: "
            + stages.reversed().stream().limit(6).map(StagePlan::title).toList());
  }

  /** As if another query had built a cached table anew: its rows lie otherwise. */
  void rebuild(String name, Random order) {
    InterpretedTable old = Objects.requireNonNull(tables.get(context().table(name).id()));
    List<List<List<Value>>> parts = new ArrayList<>();
    for (int partition = 0; partition < partitions; partition++) {
      parts.add(new ArrayList<>(old.scan(partition, false)));
      Collections.shuffle(parts.getLast(), order);
    }
    Table table = old.table();
    if (name.matches(".*\\.join of [\\w ]*")) {
      // A view's name does not say how it is partitioned.
      parts.forEach(List::clear);
      old.rows().forEach(row -> parts.get(order.nextInt(partitions)).add(row));
      parts.forEach(part -> Collections.shuffle(part, order));
      table = new Table(0, table.types(), new Route.Anywhere(), List.of(), table.statistics());
    }
    sealed.put(
        name,
        register(
            InterpretedTable.of(tables.size(), table.types(), table.route(), table.key(), parts)
                .madeBy(old.table().derivation().orElseThrow())));
  }

  void drop(String name) {
    sealed.remove(name);
  }

  List<String> cached() {
    return sealed.keySet().stream().filter(name -> context().table(name).isCached()).toList();
  }

  /** Ends the query, leaving the data set and what was kept for later queries. */
  void forget() {
    sealed.values().removeIf(table -> !table.isCached());
    errors.clear();
    hubs.clear();
    observedRows.clear();
    mostDerivedRows = 0;
    joined = 0;
  }

  Map<String, Set<List<Value>>> rows(NextAction.Done done) {
    Map<String, Set<List<Value>>> answers = new TreeMap<>();
    done.answers()
        .forEach((relation, table) -> {
          List<List<Value>> rows = Objects.requireNonNull(tables.get(table.id())).rows();
          assertEquals(Set.copyOf(rows).size(), rows.size(), relation + " repeats a row");
          answers.put(relation, Set.copyOf(rows));
        });
    return answers;
  }

  void interpret(StagePlan stage) {
    StageInterpreter interpreter = new StageInterpreter(stage, partitions, tables, random);
    interpreter.run();
    if (replannings > 0 && stage.recursive()) {
      replannings--;
      List<Hub> keys = interpreter.keys();
      Collections.shuffle(keys, random);
      hubs.addAll(keys.subList(0, Math.min(keys.size(), 1 + random.nextInt(12))));
      stage.stores().forEach(store -> observedRows.put(store.name(), 1L << random.nextInt(20)));
      UnaryOperator<String> observation =
          replannings % 2 == 0
              ? TopologicalRecursion::observationOf
              : GatheredRecursion::observationOf;
      // A refresh is never planned again for these reasons. Some other attempts are left alone too.
      if (reorders && saving.isEmpty() && replannings % 4 != 1) {
        stage.stores().forEach(store -> observedRows.put(observation.apply(store.name()), 1L));
      }
      return;
    }
    if (replannings > 0 && interpreter.joined > 0 && random.nextInt(4) == 0) {
      replannings--;
      stage
          .pipelines()
          .forEach(each ->
              observedRows.put(SemijoinReduction.observationOf(each.rule()), interpreter.joined));
      return;
    }
    errors.addAll(interpreter.errors);
    joined += interpreter.joined;
    for (int index = 0; index < stage.stores().size(); index++) {
      int at = index;
      Store store = stage.stores().get(at);
      List<List<List<Value>>> parts =
          IntStream.range(0, partitions).mapToObj(each -> interpreter.rows(at, each)).toList();
      store
          .seal()
          .ifPresent(seal -> {
            Table table = register(InterpretedTable.seal(tables.size(), store, seal, parts));
            assertNull(sealed.put(seal.name(), table), seal.name() + " is sealed twice");
            if (!(seal.role() instanceof Seal.Cached)) {
              mostDerivedRows = Math.max(mostDerivedRows, table.statistics().rows());
            }
          });
    }
  }

  private Table register(InterpretedTable table) {
    tables.put(table.table().id(), table);
    return table.table();
  }
}
