package org.accrete.workloads.direct;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.RowSource;

/** An algorithm's input. */
record InputRelations(List<RowSource> sources) {
  RowSource get(String relation) {
    return sources.stream()
        .filter(source -> source.schema().relation().equals(relation))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the data has no relation " + relation));
  }

  /** Reads a relation on every core. */
  static void scan(RowSource source, Consumer<RowBlock> blocks) {
    IntStream.range(0, source.splits()).parallel().forEach(split -> source.read(split, blocks));
  }
}
