package org.accrete.runtime.partition;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Window;
import org.accrete.core.rows.SortKey;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunLimits;
import org.accrete.core.table.TableFile;
import org.accrete.core.table.TableImage;
import org.accrete.runtime.exchange.Channel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scans the floats from -32 to 31, which lie in order in two runs, in blocks of eight. */
class TableScanTest {
  private static final List<Binding> BINDINGS = List.of(new Binding(0, 3));
  private static final Expression VALUE = new Expression.Register(3, Type.FLOAT);

  @ParameterizedTest
  @CsvSource({
    "EQUAL, true, -9, -16, -8",
    "EQUAL, false, 40, 0, 0",
    "NOT_EQUAL, true, 0, -32, 32",
    "LESS, true, -8, -32, -8",
    "LESS, false, 7, 8, 32",
    "LESS_OR_EQUAL, true, -8, -32, 0",
    "LESS_OR_EQUAL, false, 7, 0, 32",
    "GREATER, true, -9, -8, 32",
    "GREATER, false, 8, -32, 8",
    "GREATER_OR_EQUAL, true, -9, -16, 32",
    "GREATER_OR_EQUAL, false, 8, -32, 16"
  })
  void itReadsOnlyTheBlocksInWhichARowMayPass(
      ScalarOperator operator, boolean valueFirst, int constant, int from, int to) {
    Step test =
        valueFirst
            ? filter(operator, VALUE, constant(constant))
            : filter(operator, constant(constant), VALUE);
    assertArrayEquals(floats(from, to), scan(test));
  }

  @Test
  void aFilterSkipsNothingIfAnEarlierStepCouldFail() {
    Expression inverse =
        new Expression.Apply(ScalarOperator.DIVIDE, List.of(constant(1), VALUE), Type.FLOAT);
    Step mayFail = filter(ScalarOperator.LESS, inverse, constant(1));
    Step selective = filter(ScalarOperator.EQUAL, VALUE, constant(20));
    assertArrayEquals(floats(-32, 32), scan(mayFail, selective));
    assertArrayEquals(floats(16, 24), scan(selective, mayFail));
  }

  @ParameterizedTest
  @CsvSource({"true, 1, 24, 32", "true, 5, -8, 32", "false, 2, -32, -16", "false, 9, -32, 32"})
  void aScanForTheFirstRowsReadsOnlySoManyBlocks(boolean descending, int limit, int from, int to) {
    assertArrayEquals(
        floats(from, to), scanForTop(descending, limit, new Step.Compute(0, constant(0))));
  }

  @Test
  void aScanForTheFirstRowsReadsAllIfSomeMayBeDroppedOrGrouped() {
    Step selective = filter(ScalarOperator.NOT_EQUAL, VALUE, constant(31));
    assertArrayEquals(
        floats(-32, 32), scanForTop(true, 1, new Step.Compute(0, constant(0)), selective));
    assertArrayEquals(floats(-32, 32), scanForTop(true, 1, new Step.Compute(0, VALUE)));
  }

  /** The steps give register 0, which is the group and the weight. */
  private static long[] scanForTop(boolean descending, int limit, Step... steps) {
    Window.RunningTotal window =
        new Window.RunningTotal(1, List.of(new SortKey(1, descending)), limit, true);
    Channel channel =
        new Channel(
            List.of(),
            new Route.Anywhere(),
            Store.Merge.COLLECT,
            0,
            false,
            true,
            Optional.of(window));
    List<Step> all = new ArrayList<>(List.of(steps));
    all.add(new Step.Emit(0, List.of(0, 3, 0)));
    return scan(ScanBounds.of(BINDINGS, all, List.of(channel), runs()));
  }

  private static List<TableFile> runs() {
    return List.of(run(-32, 0), run(0, 32));
  }

  private static long[] scan(Step... steps) {
    return scan(ScanBounds.of(BINDINGS, List.of(steps)));
  }

  private static long[] scan(ScanBounds bounds) {
    TableScan scan = new TableScan(new Source.Scan(1, false, BINDINGS), List.of(), bounds, runs());
    LongStream.Builder values = LongStream.builder();
    long[][] block = new long[1][5];
    for (int position = 0, count; position < scan.size(); position += count) {
      count = scan.read(position, block[0].length, block);
      Arrays.stream(block[0], 0, count).forEach(values);
    }
    return values.build().toArray();
  }

  private static TableFile run(int from, int to) {
    RunContext context =
        new RunContext(new NativeMemory(), new SymbolDictionary(), RunLimits.forVectorsOf(4));
    RowBlock rows =
        new RowBlock(
            List.of(Type.FLOAT), new long[][] {floats(from, to)}, to - from, context.symbols());
    return TableImage.unordered(RowCursor.of(rows), rows.types(), context).open(context.symbols());
  }

  private static long[] floats(int from, int to) {
    return IntStream.range(from, to).mapToLong(Values::ofFloat).toArray();
  }

  private static Expression constant(int value) {
    return new Expression.Constant(Values.ofFloat(value), Type.FLOAT);
  }

  private static Step filter(ScalarOperator operator, Expression left, Expression right) {
    return new Step.Filter(new Expression.Apply(operator, List.of(left, right), Type.NUMBER));
  }
}
