package org.accrete.control.query;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
import org.accrete.core.rows.Heading;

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

  List<Heading> outputs() {
    return program.outputs().stream().map(output -> heading(output, output.readTypes())).toList();
  }

  /** The data set's tables for each input not supplied. Refuses one that comes from nowhere. */
  Map<String, List<Long>> bind(Optional<DatasetEntry> dataset) {
    Map<String, List<Long>> tables = new TreeMap<>();
    for (Relation input : program.inputs()) {
      String name = input.name();
      if (supplied.containsKey(name)) {
        continue;
      }
      Optional<DatasetEntry.StoredRelation> stored = dataset.flatMap(found -> found.find(name));
      if (stored.isPresent()) {
        DatasetManager.checkSchema(
            dataset.orElseThrow().name(), stored.get().heading(), heading(input, input.types()));
        tables.put(name, stored.get().tables());
      } else if (program.factsOf(name).isEmpty()) {
        throw Refusal.badRequest(
            "the program reads %s, but %s; load it, or give its rows with -F or --fact"
                .formatted(
                    name,
                    dataset
                        .map(found -> "data set " + found.name() + " has no such relation")
                        .orElse("no data set was named")));
      }
    }
    return tables;
  }

  private static RowBlock decode(Relation relation, byte[] bytes, SymbolDictionary symbols) {
    RowBlock block;
    try {
      block = RowBlock.decodeInput(bytes, symbols);
    } catch (IllegalArgumentException garbled) {
      throw misfit(relation.name(), String.valueOf(garbled.getMessage()));
    }
    if (!block.types().equals(relation.types())) {
      throw misfit(
          relation.name(),
          "they do not fit " + DatasetManager.declaration(heading(relation, relation.types())));
    }
    return block;
  }

  private static Refusal misfit(String relation, String problem) {
    return Refusal.badRequest("facts were given for " + relation + ", but " + problem);
  }

  private static Heading heading(Relation relation, List<Type> types) {
    List<String> columns = relation.columns().stream().map(Relation.Column::name).toList();
    return new Heading(relation.name(), columns, types);
  }
}
