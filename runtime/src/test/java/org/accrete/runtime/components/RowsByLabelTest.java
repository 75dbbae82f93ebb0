package org.accrete.runtime.components;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunLimits;
import org.accrete.core.table.TableFile;
import org.accrete.core.table.TableImage;
import org.junit.jupiter.api.Test;

final class RowsByLabelTest {
  /** The components from 0 that have a label. As many again have none. */
  private static final int LABELS = 10_000;

  private record Row(long key, long vertex, long label) {}

  private final SymbolDictionary symbols = new SymbolDictionary();
  private final Random random = new Random(1);

  @Test
  void everyRowThatHasALabelComesOnceWhateverTheLimits() {
    List<LongUnaryOperator> shapes =
        List.of(
            _ -> random.nextInt(2 * LABELS),
            _ -> 7,
            _ -> LABELS,
            vertex -> vertex % 10 == 0 ? random.nextInt(LABELS) : 7);
    for (int vectorRows : List.of(2, 16, 1024)) {
      for (int rows : List.of(0, 1, 255, 256, 257, 40_000)) {
        for (LongUnaryOperator shape : shapes) {
          long[] components = LongStream.range(0, rows).map(shape).toArray();
          List<Row> labelled = label(components, RunLimits.forVectorsOf(vectorRows), false);
          labelled.sort(Comparator.comparingLong(Row::vertex));
          assertEquals(
              IntStream.range(0, rows)
                  .filter(vertex -> components[vertex] < LABELS)
                  .mapToObj(vertex -> new Row(-vertex, vertex, labelOf(components[vertex])))
                  .toList(),
              labelled);
        }
      }
    }
  }

  @Test
  void aComponentsRowsAreTogetherInTheirOrderHoweverTheLabelsCame() {
    long[] components = random.longs(150_000, 0, LABELS).toArray();

    List<Row> rows = label(components, RunLimits.DEFAULT, false);

    int runs = 1;
    for (int i = 1; i < rows.size(); i++) {
      boolean goesOn = rows.get(i).label() == rows.get(i - 1).label();
      runs += goesOn ? 0 : 1;
      assertTrue(!goesOn || rows.get(i).vertex() > rows.get(i - 1).vertex());
    }
    assertEquals(Arrays.stream(components).distinct().count(), runs);
    assertEquals(rows, label(components, RunLimits.DEFAULT, true));
  }

  private List<Row> label(long[] components, RunLimits limits, boolean greatestFirst) {
    long[] vertices = LongStream.range(0, components.length).toArray();
    long[] keys = Arrays.stream(vertices).map(vertex -> -vertex).toArray();
    List<TableFile> files = List.of(labels(0, LABELS / 2), labels(LABELS / 2, LABELS));
    RunContext context = new RunContext(new NativeMemory(), symbols, limits);
    List<Row> rows = new ArrayList<>();
    try (ComponentLabels labels = new ComponentLabels(context.memory())) {
      labels.add(greatestFirst ? files.reversed() : files);
      labels.finish();
      try (RowsByLabel byLabel = new RowsByLabel(labels, 2, components.length, context)) {
        byLabel.label(
            RowCursor.of(block(keys, vertices, components)),
            (columns, count) ->
                IntStream.range(0, count)
                    .forEach(i -> rows.add(new Row(columns[0][i], columns[1][i], columns[2][i]))));
      }
    }
    return rows;
  }

  private TableFile labels(int from, int to) {
    long[] components = LongStream.range(from, to).toArray();
    RowBlock rows =
        block(components, Arrays.stream(components).map(RowsByLabelTest::labelOf).toArray());
    return TableImage.unordered(rows, new NativeMemory()).open(symbols);
  }

  private static long labelOf(long component) {
    return 1 - 3 * component;
  }

  private RowBlock block(long[]... columns) {
    return new RowBlock(
        Collections.nCopies(columns.length, Type.NUMBER), columns, columns[0].length, symbols);
  }
}
