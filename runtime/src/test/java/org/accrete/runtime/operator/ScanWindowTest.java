package org.accrete.runtime.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunLimits;
import org.accrete.core.table.RunList;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.TableImage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanWindowTest {
  private static final int VECTOR_ROWS = 32;
  private static final int ROWS = 3_000;

  /** Snapshots are close together, far apart, or at both ends of all numbers. */
  @ParameterizedTest
  @CsvSource({"40, 1", "2000, 1", "40, 1000003", "2000, 1000003", "500, 4611686018427387904"})
  void aLookupFindsAllOfAKeysRowsThatHaveTheValue(int keys, long spacing) {
    Random random = new Random(keys);
    RunSchema schema = new RunSchema(List.of(Type.NUMBER, Type.NUMBER, Type.NUMBER), List.of(0));
    RunContext context =
        new RunContext(
            new NativeMemory(), new SymbolDictionary(), RunLimits.forVectorsOf(VECTOR_ROWS));
    long[][] stored = {
      random.longs(ROWS, 0, keys).toArray(),
      random.longs(ROWS, -6, 6).map(step -> step * spacing).toArray(),
      random.longs(ROWS).toArray()
    };
    RowCursor unsorted =
        RowCursor.of(new RowBlock(schema.types(), stored, ROWS, context.symbols()));
    Table table =
        new Table(
            1, schema.types(), new Route.Hashed(schema.key()), schema.key(), Statistics.EMPTY);
    ScanWindow window = new ScanWindow(table, List.of(1), VECTOR_ROWS, _ -> {});
    int scanned = 0;
    try (TableImage run = TableImage.sorted(unsorted, schema, RowMerge.SET, context)) {
      window.open(RunList.of(List.of(run.open(context.symbols()))), HashRange.ALL);
      for (int rows; (rows = window.next()) > 0; scanned += rows) {
        for (int row = 0; row < rows; row++) {
          assertFinds(window, rows, row, random.nextInt(-8, 8) * spacing);
        }
      }
    }
    assertEquals(ROWS, scanned);
  }

  private static void assertFinds(ScanWindow window, int rows, int row, long value) {
    long[][] columns = window.columns();
    ScanWindow.Lookup lookup = window.lookup(1);
    int[] first = new int[1];
    lookup.find(new long[] {columns[3][row]}, new long[] {value}, 1, first);
    List<Integer> found = new ArrayList<>();
    for (int match = first[0]; match != ScanWindow.Lookup.NONE; match = lookup.after(match)) {
      found.addFirst(match);
    }
    assertEquals(
        IntStream.range(0, rows)
            .filter(other -> columns[0][other] == columns[0][row] && columns[1][other] == value)
            .boxed()
            .toList(),
        found);
  }
}
