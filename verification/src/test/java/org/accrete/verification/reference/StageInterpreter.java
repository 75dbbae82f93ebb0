package org.accrete.verification.reference;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.program.Literal;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.EliminationOrder;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Hub;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Relabelling;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;

/**
 * What a stage means, without the engine: one row at a time, in a random order, with probes that
 * see only their own partition. A wrong answer here is the planner's fault.
 */
final class StageInterpreter {
  private static final Value ZERO = Value.of(0);

  private final StagePlan plan;
  private final int partitions;
  private final Map<Long, InterpretedTable> tables;
  private final Random random;
  private final SymbolDictionary symbols = new SymbolDictionary();
  private final List<Runnable> waiting = new ArrayList<>();
  private final List<Runnable> centres = new ArrayList<>();
  private final Map<Place, Map<List<Value>, List<Value>>> facts = new HashMap<>();
  private final Map<List<Object>, Map<List<Value>, List<List<Value>>>> indexes = new HashMap<>();
  private final Map<List<Object>, Integer> indexedCounts = new HashMap<>();
  private final Map<Place, Map<List<Value>, Set<Value>>> witnesses = new HashMap<>();
  private final Map<Place, Map<List<Value>, Map<Value, Long>>> slices = new HashMap<>();
  private final Map<Place, InterpretedCountdown> countdowns = new HashMap<>();
  private final Set<List<Object>> accumulated = new HashSet<>();
  final Set<EvaluationError> errors = new HashSet<>();
  long joined;

  private record Place(int store, int partition) {}

  StageInterpreter(StagePlan plan, int partitions, Map<Long, InterpretedTable> all, Random random) {
    this.plan = plan;
    this.partitions = partitions;
    this.random = random;
    tables = new HashMap<>();
    plan.inputs().forEach(input -> tables.put(input.id(), InterpretedTable.union(input, all)));
  }

  void run() {
    plan.pipelines().forEach(this::start);
    int leastWaiting = centres.isEmpty() ? 0 : 1 << random.nextInt(8);
    while (!waiting.isEmpty() || !centres.isEmpty()) {
      List<Runnable> next = waiting.size() < leastWaiting && !centres.isEmpty() ? centres : waiting;
      Collections.swap(next, random.nextInt(next.size()), next.size() - 1);
      next.removeLast().run();
    }
    countdowns.values().forEach(each -> each.unfinished().ifPresent(errors::add));
  }

  List<List<Value>> rows(int store, int partition) {
    return List.copyOf(facts.getOrDefault(new Place(store, partition), Map.of()).values());
  }

  private void start(Pipeline pipeline) {
    int anywhere = random.nextInt(partitions);
    for (int partition = 0; partition < partitions; partition++) {
      for (List<Value> row : read(pipeline.source(), partition, anywhere)) {
        enter(pipeline, partition, row);
      }
      if (pipeline.source() instanceof Source.Centres source) {
        addCentres(pipeline, source, new Place(source.store(), partition));
      }
    }
  }

  private void addCentres(Pipeline pipeline, Source.Centres source, Place place) {
    for (List<Value> row : table(source.table()).scan(place.partition(), true)) {
      List<Value> key = pick(row, source.key());
      List<Value> offer =
          Stream.concat(key.stream(), Stream.of(Value.of(Relabelling.FIRST_CELL + centres.size())))
              .toList();
      centres.add(() -> {
        if (!facts.getOrDefault(place, Map.of()).containsKey(key)) {
          enter(pipeline, place.partition(), offer);
        }
      });
    }
  }

  private List<List<Value>> read(Source source, int partition, int ofLiterals) {
    return switch (source) {
      case Source.Scan scan -> table(scan.table()).scan(partition, scan.keysOnly());
      case Source.Literal literal when partition == ofLiterals ->
          RowBlocks.rows(RowBlock.decode(literal.block(), symbols));
      case Source.Cells cells -> InterpretedCells.read(cells, partition, this::table);
      case Source.Contacts contacts -> InterpretedCells.read(contacts, partition, this::table);
      case Source.Literal _, Source.Fired _, Source.Centres _ -> List.of();
    };
  }

  private void enter(Pipeline pipeline, int partition, List<Value> row) {
    List<Value> blank = Collections.nCopies(pipeline.registers().size(), ZERO);
    proceed(pipeline, 0, partition, bind(blank, pipeline.source().bindings(), row));
  }

  private void proceed(Pipeline pipeline, int at, int partition, List<Value> row) {
    if (at == pipeline.steps().size()) {
      return;
    }
    if (pipeline.steps().get(at) instanceof Step.Exchange(Route route)) {
      for (int target : targets(route, row, pipeline.registers(), partition)) {
        waiting.add(() -> proceed(pipeline, at + 1, target, row));
      }
      return;
    }
    if (pipeline.steps().get(at) instanceof Step.Accumulate step) {
      accumulate(pipeline, step, partition, row);
      return;
    }
    attempt(pipeline, pipeline.steps().get(at), partition, row)
        .forEach(each -> proceed(pipeline, at + 1, partition, each));
  }

  /**
   * Removes repeats only among the rows of one key of the scanned table, which is the least that
   * the engine may do. As in {@link InterpretedTable}, a part is the values themselves, numbered.
   */
  private void accumulate(Pipeline pipeline, Step.Accumulate step, int partition, List<Value> row) {
    Reduction reduction =
        plan.stores().get(step.store()).seal().flatMap(Seal::reduction).orElse(null);
    if (reduction == null) {
      apply(new Step.Emit(step.store(), step.registers()), partition, row);
      return;
    }
    Source.Scan scan = (Source.Scan) pipeline.source();
    Map<Integer, Value> key = new HashMap<>();
    scan.bindings().forEach(binding -> key.put(binding.column(), row.get(binding.register())));
    key.keySet().retainAll(table(scan.table()).table().key());
    List<Value> derived = pick(row, step.registers());
    if (!accumulated.add(List.of(step.store(), scan.table(), partition, key, derived))) {
      return;
    }

    List<Value> part = new ArrayList<>(derived.subList(0, reduction.groupColumns()));
    part.addAll(Collections.nCopies(reduction.partialColumns() - 1, Value.of(accumulated.size())));
    part.add(Value.of(reduction.addsValues() ? derived.getLast().encode(symbols) : 0));
    apply(
        new Step.Emit(step.store(), IntStream.range(0, part.size()).boxed().toList()),
        partition,
        part);
  }

  private List<List<Value>> attempt(Pipeline pipeline, Step step, int partition, List<Value> row) {
    try {
      return step instanceof Step.Aggregate aggregate
          ? aggregate(pipeline, aggregate, partition, row)
          : apply(step, partition, row);
    } catch (UndefinedValue _) {
      errors.add(new EvaluationError(pipeline.rule(), EvaluationError.Kind.OVERFLOW));
      return List.of();
    }
  }

  private static List<List<Value>> seek(
      Collection<List<Value>> group, Binding equal, List<Value> row) {
    return group.stream()
        .filter(each -> each.get(equal.column()).equals(row.get(equal.register())))
        .toList();
  }

  /** A store only gains keys, so those that its index lacks are its last. */
  private List<List<Value>> probe(Place place, List<Integer> columns, List<Value> wanted) {
    Map<List<Value>, List<Value>> held = facts.getOrDefault(place, new LinkedHashMap<>());
    var index = indexes.computeIfAbsent(List.of(place, columns), _ -> new HashMap<>());
    int indexed =
        Objects.requireNonNullElse(indexedCounts.put(List.of(place, columns), held.size()), 0);
    for (var fact :
        ((LinkedHashMap<List<Value>, List<Value>>) held)
            .reversed().entrySet().stream().limit(held.size() - indexed).toList().reversed()) {
      index
          .computeIfAbsent(pick(fact.getValue(), columns), _ -> new ArrayList<>())
          .add(fact.getKey());
    }
    return index.getOrDefault(wanted, List.of()).stream().map(held::get).toList();
  }

  private List<List<Value>> apply(Step step, int partition, List<Value> row) {
    return switch (step) {
      case Step.Probe(long table, var key, var bindings) ->
          join(row, bindings, table(table).find(partition, pick(row, key)));
      case Step.ProbeStore(int store, int lookup, var key, var bindings) ->
          join(
              row,
              bindings,
              probe(
                  new Place(store, partition),
                  plan.stores().get(store).lookups().get(lookup),
                  pick(row, key)));
      case Step.Seek(long table, var key, Binding equal, var bindings) ->
          join(row, bindings, seek(table(table).find(partition, pick(row, key)), equal, row));
      case Step.AntiSeek(long table, var key, Binding equal) ->
          seek(table(table).find(partition, pick(row, key)), equal, row).isEmpty()
              ? List.of(row)
              : List.of();
      case Step.Exists(long table, var key, int register) -> {
        boolean found = !table(table).find(partition, pick(row, key)).isEmpty();
        yield List.of(with(row, register, Arithmetic.truth(found)));
      }
      case Step.Count(long table, var key, int register) ->
          List.of(
              with(row, register, Value.of(table(table).find(partition, pick(row, key)).size())));
      case Step.Select(int choice, var options, int register) ->
          List.of(with(row, register, row.get(options.get((int) row.get(choice).encode(symbols)))));
      case Step.ProbeOneOf(int choice, var probes) ->
          apply(probes.get((int) row.get(choice).encode(symbols)), partition, row);
      case Step.Compute(int register, var value) ->
          List.of(with(row, register, evaluate(value, row)));
      case Step.PartitionNumber(int register) -> List.of(with(row, register, Value.of(partition)));
      case Step.DropBeaten _ -> List.of(row);
      case Step.Filter(var test) -> evaluate(test, row).equals(ZERO) ? List.of() : List.of(row);
      case Step.Range(int register, int from, int to, int stride) -> {
        Optional<Value> by = Optional.of(stride).filter(at -> at >= 0).map(row::get);
        yield Ranges.values(row.get(from), row.get(to), by, new StepBudget(Long.MAX_VALUE)).stream()
            .map(value -> with(row, register, value))
            .toList();
      }
      case Step.Emit(int store, var registers) -> {
        Store target = plan.stores().get(store);
        List<Value> fact = pick(row, registers);
        for (int home : targets(target.route(), fact, target.types(), partition)) {
          waiting.add(() -> merge(new Place(store, home), fact));
        }
        yield List.of(row);
      }
      case Step.Exchange _, Step.Aggregate _, Step.Accumulate _ ->
          throw new IllegalArgumentException("not a simple step");
    };
  }

  private List<List<Value>> aggregate(
      Pipeline pipeline, Step.Aggregate step, int partition, List<Value> outer) {
    List<List<Value>> rows = List.of(outer);
    for (Step inner : step.steps()) {
      rows =
          rows.stream().flatMap(row -> attempt(pipeline, inner, partition, row).stream()).toList();
    }
    return Aggregates.of(
            Literal.Aggregate.Function.valueOf(step.function().name()),
            0,
            pipeline.registers().get(step.value()),
            rows.stream().map(row -> row.get(step.value())).toList())
        .map(result -> with(outer, step.register(), result))
        .stream()
        .toList();
  }

  private List<List<Value>> join(List<Value> row, List<Binding> bindings, List<List<Value>> found) {
    joined += found.size();
    return found.stream().map(each -> bind(row, bindings, each)).toList();
  }

  private void merge(Place place, List<Value> emitted) {
    Store store = plan.stores().get(place.store());
    if (store.countdown().isPresent()) {
      countdowns
          .computeIfAbsent(place, _ -> new InterpretedCountdown(store))
          .add(emitted)
          .ifPresent(result -> {
            facts.computeIfAbsent(place, _ -> new LinkedHashMap<>()).put(result, result);
            waiting.add(() -> fire(place, result));
          });
      return;
    }
    Store.Merge merge = plan.stores().get(place.store()).merge();
    List<Value> arrived = merge == Store.Merge.TOTAL ? total(place, emitted) : emitted;
    boolean whole = merge == Store.Merge.SET || merge == Store.Merge.COLLECT;
    List<Value> key = whole ? arrived : arrived.subList(0, arrived.size() - 1);
    List<Value> fact = merge == Store.Merge.COUNT ? count(place, key, arrived) : arrived;
    Map<List<Value>, List<Value>> held = facts.computeIfAbsent(place, _ -> new LinkedHashMap<>());
    List<Value> old = held.get(key);
    int better = merge == Store.Merge.MIN ? -1 : 1;
    if (merge == Store.Merge.LINK) {
      held.put(key, old == null ? fact : link(place, old, fact));
      return;
    }
    if (merge == Store.Merge.FIRST && old != null) {
      if (!old.equals(fact)) {
        merge(
            new Place(place.store() + 1, place.partition()),
            Stream.of(old.getLast(), fact.getLast()).sorted().toList());
      }
      return;
    }
    if (old == null
        || (!whole && Integer.signum(fact.getLast().compareTo(old.getLast())) == better)) {
      held.put(key, fact);
      waiting.add(() -> fire(place, fact));
    }
  }

  /** Fires the pair if the parents differ, and gives the one that is kept. */
  private int compareForElimination(Value left, Value right) {
    int byRank = Long.compareUnsigned(rank(left), rank(right));
    return byRank != 0 ? byRank : left.compareTo(right);
  }

  private long rank(Value vertex) {
    Type type =
        vertex instanceof Value.Symbol
            ? Type.SYMBOL
            : vertex instanceof Value.Real ? Type.FLOAT : Type.NUMBER;
    Value rank = evaluate(EliminationOrder.rank(new Expression.Register(0, type)), List.of(vertex));
    return ((Value.Whole) rank).value().longValue();
  }

  /** Returns the fact that is kept. */
  private List<Value> link(Place place, List<Value> held, List<Value> offered) {
    List<Value> pair =
        Stream.of(held.getLast(), offered.getLast()).sorted(this::compareForElimination).toList();
    if (!held.equals(offered)) {
      List<Value> keys = held.subList(0, held.size() - 2);
      waiting.add(() -> fire(place, Stream.concat(keys.stream(), pair.stream()).toList()));
    }
    return pair.getLast().equals(held.getLast()) ? held : offered;
  }

  private List<Value> count(Place place, List<Value> key, List<Value> arrived) {
    Set<Value> seen =
        witnesses
            .computeIfAbsent(place, _ -> new HashMap<>())
            .computeIfAbsent(key, _ -> new LinkedHashSet<>());
    seen.add(arrived.getLast());
    return with(arrived, key.size(), Value.of(seen.size()));
  }

  private List<Value> total(Place place, List<Value> report) {
    List<Value> key = report.subList(0, report.size() - 2);
    Map<Value, Long> counts =
        slices
            .computeIfAbsent(place, _ -> new HashMap<>())
            .computeIfAbsent(key, _ -> new HashMap<>());
    counts.merge(report.get(key.size()), report.getLast().encode(symbols), Math::max);
    long sum = counts.values().stream().mapToLong(Long::longValue).sum();
    return with(report.subList(0, key.size() + 1), key.size(), Value.of(sum));
  }

  /** The keys under which the stores hold facts, each of which might have been taken for a hub. */
  List<Hub> keys() {
    List<Hub> keys = new ArrayList<>();
    for (int index = 0; index < plan.stores().size(); index++) {
      Store store = plan.stores().get(index);
      List<Integer> key =
          switch (store.route()) {
            case Route.Hashed hashed -> hashed.key();
            case Route.Sliced sliced -> sliced.key();
            case Route.Everywhere _, Route.Anywhere _ -> List.of();
          };
      for (int partition = 0; partition < partitions; partition++) {
        for (List<Value> fact : rows(index, partition)) {
          long hash = hash(pick(fact, key), pick(store.types(), key));
          keys.add(new Hub(store.name(), key, hash, 1 + random.nextInt(3), 0));
        }
      }
    }
    return keys;
  }

  private void fire(Place place, List<Value> fact) {
    for (Pipeline pipeline : plan.pipelines()) {
      if (pipeline.source() instanceof Source.Fired fired && fired.store() == place.store()) {
        enter(pipeline, place.partition(), fact);
      }
    }
  }

  private List<Integer> targets(Route route, List<Value> row, List<Type> types, int here) {
    List<Integer> all = IntStream.range(0, partitions).boxed().toList();
    return switch (route) {
      case Route.Anywhere _ -> List.of(here);
      case Route.Everywhere _ -> all;
      case Route.Hashed(var key) -> home(key, row, types);
      case Route.Sliced(var key, var hubs, var spread) -> {
        if (!hubs.contains(hash(pick(row, key), pick(types, key)))) {
          yield home(key, row, types);
        }
        yield spread.isEmpty() ? all : home(spread, row, types);
      }
    };
  }

  private List<Integer> home(List<Integer> key, List<Value> row, List<Type> types) {
    return List.of(Hashing.partition(hash(pick(row, key), pick(types, key)), partitions));
  }

  private long hash(List<Value> values, List<Type> types) {
    long[] bits = values.stream().mapToLong(value -> value.encode(symbols)).toArray();
    return Hashing.key(bits, types, IntStream.range(0, bits.length).boxed().toList());
  }

  private Value evaluate(Expression expression, List<Value> row) {
    return switch (expression) {
      case Expression.Register(int index, _) -> row.get(index);
      case Expression.Constant(long bits, Type type) -> Value.decode(type, bits, symbols);
      case Expression.Text(String text) -> Value.of(text);
      case Expression.Apply(var operator, var operands, _) when operator == ScalarOperator.IF ->
          evaluate(operands.get(evaluate(operands.getFirst(), row).equals(ZERO) ? 2 : 1), row);
      case Expression.Apply(var operator, var operands, _)
          when operator == ScalarOperator.SORT_PREFIX -> {
        long bits = evaluate(operands.getFirst(), row).encode(symbols);
        Type type = operands.getFirst().type();
        yield Value.of(
            type == Type.SYMBOL
                ? Arrays.copyOf(symbols.bytes(bits), 1)[0] & 0xFF
                : type.sortable(bits));
      }
      case Expression.RangeOf(var operands, var splitters, var labels) -> {
        Long[] key =
            evaluate(operands, row).stream().map(each -> each.encode(symbols)).toArray(Long[]::new);
        yield Value.of(
            labels.get(
                (int)
                    splitters.stream()
                        .filter(each -> Arrays.compare(each.toArray(Long[]::new), key) <= 0)
                        .count()));
      }
      case Expression.Apply(var operator, var operands, Type type) ->
          Arithmetic.apply(operator, type, evaluate(operands, row));
      case Expression.Hash(var operands) ->
          Value.of(hash(evaluate(operands, row), operands.stream().map(Expression::type).toList()));
      case Expression.OrElse(var operand, var fallback) ->
          attempt(operand, row).orElseGet(() -> evaluate(fallback, row));
      case Expression.ErrorCode(var operand) -> Arithmetic.truth(attempt(operand, row).isEmpty());
      case Expression.Raise(var code, var operand) -> {
        if (!evaluate(code, row).equals(ZERO)) {
          throw new UndefinedValue();
        }
        yield evaluate(operand, row);
      }
    };
  }

  private List<Value> evaluate(List<Expression> expressions, List<Value> row) {
    return expressions.stream().map(each -> evaluate(each, row)).toList();
  }

  private Optional<Value> attempt(Expression expression, List<Value> row) {
    try {
      return Optional.of(evaluate(expression, row));
    } catch (UndefinedValue _) {
      return Optional.empty();
    }
  }

  private InterpretedTable table(long id) {
    return Objects.requireNonNull(tables.get(id), "a table that is not among the inputs");
  }

  private static List<Value> bind(List<Value> row, List<Binding> bindings, List<Value> found) {
    List<Value> bound = new ArrayList<>(row);
    bindings.forEach(binding -> bound.set(binding.register(), found.get(binding.column())));
    return bound;
  }

  private static List<Value> with(List<Value> row, int register, Value value) {
    return bind(row, List.of(new Binding(0, register)), List.of(value));
  }

  static <T> List<T> pick(List<T> row, List<Integer> positions) {
    return positions.stream().map(row::get).toList();
  }
}
