package org.accrete.control.query;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.stage.StateEstimate;
import org.accrete.control.state.Catalogue;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;

/**
 * What a stage will store.
 *
 * @param expected the planner's estimate
 * @param leastBytes that its sealed tables must take on disk, in one copy. Only rows that pass from
 *     a scan to a store with no join or filter on the way are that certain, and a flood's cells.
 */
record StageSize(StateEstimate expected, long leastBytes) {
  /** Leaves room for the error of a count of distinct values, and for better packing. */
  private static final double SAFETY_FACTOR = 0.6;

  static StageSize of(NextAction.Run next, Catalogue state) {
    StagePlan plan = next.stage();
    Map<Integer, Double> leastByStore = new HashMap<>();
    for (Pipeline pipeline : plan.pipelines()) {
      if (pipeline.source().underlying() instanceof Source.Scan scan) {
        for (int store : storesThatKeepAll(pipeline, plan)) {
          leastByStore.merge(store, leastBytes(scan, plan, state), Math::max);
        }
      }
    }
    double least = leastByStore.values().stream().mapToDouble(bytes -> bytes).sum();
    return new StageSize(next.state(), (long) least);
  }

  /** A flood gives a cell to each key of its index. */
  private static List<Integer> storesThatKeepAll(Pipeline pipeline, StagePlan plan) {
    return switch (pipeline.source()) {
      case Source.Centres centres -> List.of(centres.store());
      case Source.Scan scan ->
          unconditionalEmits(pipeline).stream()
              .filter(emit -> keepsAll(scan, emit, plan))
              .map(Step.Emit::store)
              .toList();
      default -> List.of();
    };
  }

  private static List<Step.Emit> unconditionalEmits(Pipeline pipeline) {
    return pipeline.steps().stream()
        .takeWhile(step ->
            step instanceof Step.Emit
                || step instanceof Step.Exchange
                || step instanceof Step.Compute
                || step instanceof Step.PartitionNumber)
        .flatMap(step -> step instanceof Step.Emit emit ? Stream.of(emit) : Stream.empty())
        .toList();
  }

  /** Whether the store's table will have every scanned value. */
  private static boolean keepsAll(Source.Scan scan, Step.Emit emit, StagePlan plan) {
    Store store = plan.stores().get(emit.store());
    return (store.merge() == Store.Merge.SET || store.merge() == Store.Merge.COLLECT)
        && store.seal().filter(Seal::onlyMerges).isPresent()
        && scan.bindings().stream().allMatch(each -> emit.registers().contains(each.register()));
  }

  /** Loaded rows may repeat, so only the values of one column are sure to be there. */
  private static double leastBytes(Source.Scan scan, StagePlan plan, Catalogue state) {
    Table table =
        plan.inputs().stream().filter(in -> in.id() == scan.table()).findAny().orElseThrow();
    Statistics statistics = table.statistics();
    if (statistics.sketches().isEmpty() || statistics.rows() == 0) {
      return 0;
    }
    List<Integer> columns = scan.bindings().stream().map(Binding::column).distinct().toList();
    long rows = columns.stream().mapToLong(statistics::distinct).max().orElse(0);
    long storedBytes = state.parts(table).stream().mapToLong(Part::bytes).sum();
    double unreadBytes =
        IntStream.range(0, table.types().size())
            .filter(column -> !columns.contains(column))
            .mapToDouble(column -> mostBytesPerValue(table, column))
            .sum();
    double readBytes = (double) storedBytes / statistics.rows() - unreadBytes;
    return SAFETY_FACTOR
        * rows
        * (unreadBytes == 0 ? readBytes : Math.max(readBytes, ColumnCodec.width(rows)));
  }

  private static double mostBytesPerValue(Table table, int column) {
    List<Statistics.ColumnBounds> bounds = table.statistics().bounds();
    return table.types().get(column) == Type.NUMBER && column < bounds.size()
        ? ColumnCodec.width(bounds.get(column).greatest() - bounds.get(column).least())
        : Double.POSITIVE_INFINITY;
  }
}
