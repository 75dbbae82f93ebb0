package org.accrete.workloads;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.accrete.core.rows.RowSource;

/** A small generated data set, with its rows as lists. */
record GeneratedSample(List<RowSource> sources) {
  static GeneratedSample of(String kind, long seed, long rows, Map<String, String> options) {
    return new GeneratedSample(new GeneratorSpec(kind, seed, rows, options).sources());
  }

  static List<List<Long>> split(RowSource source, int split) {
    List<List<Long>> rows = new ArrayList<>();
    source.read(
        split,
        block ->
            IntStream.range(0, block.rows())
                .forEach(
                    row -> rows.add(Arrays.stream(block.columns()).map(c -> c[row]).toList())));
    return rows;
  }

  List<List<Long>> rows(String relation) {
    return sources.stream()
        .filter(source -> source.schema().relation().equals(relation))
        .flatMap(source ->
            IntStream.range(0, source.splits()).boxed().flatMap(i -> split(source, i).stream()))
        .toList();
  }
}
