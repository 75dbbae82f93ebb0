package org.accrete.control.query;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.data.DatasetManager;
import org.accrete.control.state.DatasetEntry;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.IoDirective;
import org.accrete.core.rows.RelationSchema;

/** A request's program and facts, checked. Making one can take a while. */
record CompiledQuery(Program program, Map<String, List<RowBlock>> supplied) {

  /** A block of a few bytes can decode to millions of values. */
  private static final long MOST_SUPPLIED_VALUES = 2 << 20;

  /** Rough sizes on the heap, with their terms and positions. */
  private static final int BYTES_PER_LITERAL = 400;

  private static final int BYTES_PER_FACT = 120;

  static CompiledQuery of(QueryRequest request) {
    if (request.facts().values().stream().flatMap(List::stream).mapToLong(RowBlock::valuesIn).sum()
        > MOST_SUPPLIED_VALUES) {
      throw Refusal.badRequest(
          "a query's facts may hold "
              + MOST_SUPPLIED_VALUES
              + " values; load larger relations into a data set");
    }
    Program program;
    try {
      program = Compiler.compile(request.programName(), request.program());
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
    return new CompiledQuery(program, supplied);
  }

  /** About what this takes on the leader's heap. */
  long heapBytes() {
    long literals = program.rules().stream().mapToLong(rule -> 1L + rule.body().size()).sum();
    long values =
        supplied.values().stream()
            .flatMap(List::stream)
            .mapToLong(block -> (long) block.rows() * block.types().size())
            .sum();
    return literals * BYTES_PER_LITERAL
        + (long) program.facts().size() * BYTES_PER_FACT
        + values * Long.BYTES;
  }

  List<RelationSchema> outputs() {
    return program.outputs().stream().map(output -> schema(output, output.readTypes())).toList();
  }

  /**
   * The stored tables of each input that is not supplied. Refuses one that comes from nowhere.
   *
   * @param usual where to look unless an {@code .input} names a data set
   */
  Map<String, List<Long>> bind(
      Optional<DatasetEntry> usual, Function<String, DatasetEntry> datasets) {
    Map<String, List<Long>> tables = new TreeMap<>();
    for (Relation input : program.inputs()) {
      String name = input.name();
      if (supplied.containsKey(name)) {
        continue;
      }
      Set<Long> found = new LinkedHashSet<>();
      for (IoDirective directive : input.inputs()) {
        if (directive.namesDataset()) {
          DatasetEntry dataset = datasets.apply(directive.parameters().getOrDefault("dataset", ""));
          found.addAll(
              tablesOf(
                  input,
                  Optional.of(dataset),
                  directive.parameters().getOrDefault("relation", name)));
        }
      }
      boolean factsWillDo =
          usual.flatMap(dataset -> dataset.find(name)).isEmpty()
              && !program.factsOf(name).isEmpty();
      if (input.inputs().stream().anyMatch(IoDirective::namesDataset)) {
        tables.put(name, List.copyOf(found));
      } else if (!factsWillDo) {
        tables.put(name, tablesOf(input, usual, name));
      }
    }
    return tables;
  }

  private List<Long> tablesOf(Relation input, Optional<DatasetEntry> dataset, String name) {
    String derived =
        program.rules().stream().anyMatch(rule -> rule.head().relation().equals(name))
            ? ". If its rules give all of its rows, declare it in their file, with no .input"
            : "";
    DatasetEntry.StoredRelation stored =
        dataset
            .flatMap(found -> found.find(name))
            .orElseThrow(() ->
                Refusal.badRequest(
                    "the program reads %s, but %s; load it, or give its rows with -F or --fact%s"
                        .formatted(
                            name,
                            dataset
                                .map(found -> "data set " + found.name() + " has no such relation")
                                .orElse("no data set was named"),
                            derived)));
    DatasetManager.checkSchema(
        dataset.orElseThrow().name(), stored.schema(), schema(input, input.types()));
    return stored.tables();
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

  private static RelationSchema schema(Relation relation, List<Type> types) {
    List<String> columns = relation.columns().stream().map(Relation.Column::name).toList();
    return new RelationSchema(relation.name(), columns, types);
  }
}
