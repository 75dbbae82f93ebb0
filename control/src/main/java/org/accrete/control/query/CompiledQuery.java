package org.accrete.control.query;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.accrete.compiler.ProgramCache;
import org.accrete.compiler.link.Links;
import org.accrete.compiler.planner.ClusteringPlanner;
import org.accrete.compiler.planner.LogicalPlanCache;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.QueryInputs;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Recipe;
import org.accrete.control.api.Refusal;
import org.accrete.control.data.DatasetManager;
import org.accrete.control.data.StoredInputs;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.IoDirective;
import org.accrete.core.rows.RelationSchema;

/**
 * A request's program and facts, checked. Making one can take a while.
 *
 * @param links those of its text, if it saves its outputs
 * @param withFacts the relations for which the program's text has facts
 */
record CompiledQuery(
    Program program, Map<String, List<RowBlock>> supplied, Links links, Set<String> withFacts) {

  /** A block of a few bytes can decode to millions of values. */
  private static final long MOST_SUPPLIED_VALUES = 2 << 20;

  /**
   * A query's stored inputs.
   *
   * @param tables by the program's name for the relation
   * @param read those on which its answer depends
   * @param unbound see {@link QueryInputs}
   */
  record Binding(Map<String, List<Long>> tables, List<Recipe.Input> read, List<String> unbound) {}

  /** A stored relation that an input is read from. */
  record Source(String dataset, DatasetEntry.StoredRelation stored) {
    Recipe.Input input() {
      return new Recipe.Input(dataset, stored.name(), stored.version());
    }
  }

  CompiledQuery(Program program, Map<String, List<RowBlock>> supplied, Links links) {
    this(
        program,
        supplied,
        links,
        program.facts().stream().map(Fact::relation).collect(Collectors.toSet()));
  }

  static CompiledQuery of(QueryRequest request, ProgramCache programs) {
    if (request.facts().values().stream().flatMap(List::stream).mapToLong(RowBlock::valuesIn).sum()
        > MOST_SUPPLIED_VALUES) {
      throw Refusal.badRequest(
          "a query's facts may hold "
              + MOST_SUPPLIED_VALUES
              + " values; load larger relations into a data set");
    }
    Program program;
    try {
      program = programs.compile(request.programName(), request.program());
    } catch (ProgramError error) {
      throw Refusal.badRequest(String.valueOf(error.getMessage()));
    }
    SymbolDictionary symbols = new SymbolDictionary();
    Map<String, List<RowBlock>> supplied = new TreeMap<>();
    request
        .facts()
        .forEach((name, blocks) -> {
          Relation relation =
              program.find(name).orElseThrow(() -> misfit(name, "the program does not declare it"));
          supplied.put(name, blocks.stream().map(b -> decode(relation, b, symbols)).toList());
        });
    return new CompiledQuery(
        program,
        supplied,
        request.saveAs().isPresent() ? RecipeLookups.linksOf(request) : Links.NONE);
  }

  /**
   * For binding: an input on which nothing depends is taken to be supplied, so it may be missing.
   */
  CompiledQuery withoutUnreadInputs() {
    Set<String> needed = program.neededRelations();
    Set<String> described = program.describedBy(needed);
    Map<String, List<RowBlock>> given = new TreeMap<>(supplied);
    program.inputs().stream()
        .map(Relation::name)
        .filter(name -> !needed.contains(name) && !described.contains(name))
        .forEach(name -> given.putIfAbsent(name, List.of()));
    return new CompiledQuery(program, given, links);
  }

  /** Asks the planner, which can take a while. */
  NextAction next(QueryRequest request, PlanningContext context, LogicalPlanCache cache) {
    if (!request.clusterKeys().isEmpty()) {
      Map.Entry<String, Integer> key = request.clusterKeys().entrySet().iterator().next();
      return ClusteringPlanner.next(key.getKey(), key.getValue(), context);
    }
    return Planner.next(program, context, cache);
  }

  /** About what this takes on the leader's heap. */
  long heapBytes() {

    long values =
        supplied.values().stream()
            .flatMap(List::stream)
            .mapToLong(block -> (long) block.rows() * block.types().size())
            .sum();
    return program.heapBytes() + values * Long.BYTES;
  }

  List<RelationSchema> outputs() {
    return program.outputs().stream().map(output -> schema(output, output.readTypes())).toList();
  }

  /**
   * The stored tables of each input that is not supplied. Refuses one that comes from nowhere.
   *
   * @param usual where to look unless an {@code .input} names a data set
   */
  Binding bind(
      Optional<DatasetEntry> usual, Function<String, DatasetEntry> datasets, Catalogue state) {
    StoredInputs tables = new StoredInputs(Map.of(), state);
    Set<Recipe.Input> read = new LinkedHashSet<>();
    List<String> unbound = new ArrayList<>();
    Set<String> needed = program.neededRelations();
    for (Relation input : program.inputs()) {
      List<Source> sources = sourcesOf(input, usual, datasets);
      sources.forEach(each -> tables.add(input.name(), each.stored()));
      if (needed.contains(input.name())) {
        sources.forEach(each -> read.add(each.input()));
        if (sources.isEmpty() && !supplied.containsKey(input.name())) {
          unbound.add(input.name());
        }
      }
    }
    return new Binding(tables.ids(), List.copyOf(read), unbound);
  }

  /** None if the input is supplied. */
  List<Source> sourcesOf(
      Relation input, Optional<DatasetEntry> usual, Function<String, DatasetEntry> datasets) {
    String name = input.name();
    if (supplied.containsKey(name)) {
      return List.of();
    }
    List<Source> named =
        input.inputs().stream()
            .filter(IoDirective::namesDataset)
            .map(IoDirective::parameters)
            .map(given ->
                source(
                    input,
                    Optional.of(datasets.apply(given.getOrDefault("dataset", ""))),
                    given.getOrDefault("relation", name)))
            .toList();
    boolean factsWillDo =
        usual.flatMap(dataset -> dataset.find(name)).isEmpty() && withFacts.contains(name);
    return !named.isEmpty() || factsWillDo ? named : List.of(source(input, usual, name));
  }

  private Source source(Relation input, Optional<DatasetEntry> dataset, String name) {
    DatasetEntry.StoredRelation stored =
        dataset.flatMap(found -> found.find(name)).orElseThrow(() -> missing(dataset, name));
    DatasetManager.checkSchema(
        dataset.orElseThrow().name(), stored.schema(), schema(input, input.types()));
    return new Source(dataset.orElseThrow().name(), stored);
  }

  private Refusal missing(Optional<DatasetEntry> dataset, String name) {
    return Refusal.badRequest(
        "the program reads %s, but %s; load it, or give its rows with -F or --fact%s"
            .formatted(
                name,
                dataset
                    .map(found -> "data set " + found.name() + " has no such relation")
                    .orElse("no data set was named"),
                program.rules().stream().anyMatch(rule -> rule.head().relation().equals(name))
                    ? ". If its rules give all of its rows, declare it in their file, with no"
                        + " .input"
                    : ""));
  }

  private static RowBlock decode(Relation relation, byte[] bytes, SymbolDictionary symbols) {
    RowBlock block;
    try {
      block = RowBlock.decodeInput(bytes, symbols).normalizeZeros();
    } catch (IllegalArgumentException garbled) {
      throw misfit(relation.name(), String.valueOf(garbled.getMessage()));
    }
    if (!block.types().equals(relation.types())) {
      throw misfit(
          relation.name(),
          "they do not fit " + DatasetManager.declaration(schema(relation, relation.types())));
    }
    return block;
  }

  private static Refusal misfit(String relation, String problem) {
    return Refusal.badRequest("facts were given for " + relation + ", but " + problem);
  }

  static RelationSchema schema(Relation relation, List<Type> types) {
    List<String> columns = relation.columns().stream().map(Relation.Column::name).toList();
    return new RelationSchema(relation.name(), columns, types);
  }
}
