package org.accrete.runtime.output;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.core.plan.Store;
import org.accrete.core.storage.PartRecipe;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunWriter;
import org.accrete.core.table.TableFile;
import org.accrete.core.table.WrittenRun;
import org.accrete.runtime.components.BroadcastTables;
import org.accrete.runtime.components.CellScan;
import org.accrete.runtime.port.StageOrder;

/**
 * Makes a backup's copy of one partition of a {@linkplain Seal.Method#STREAMED streamed} store, as
 * its owner did.
 */
public record StreamedPart(
    StageOrder order,
    int store,
    int partition,
    int partitions,
    BroadcastTables broadcast,
    RunContext context)
    implements PartRecipe {
  @Override
  public List<Part> inputs() {
    return order.plan().streamedTo(store).stream()
        .flatMap(source ->
            Stream.of(Optional.of(source.table()), source.index(), source.labelsOfCells())
                .flatMap(Optional::stream))
        .flatMap(this::partsOf)
        .toList();
  }

  @Override
  public WrittenRun write(Map<Part, MemorySegment> inputs, Consumer<MemorySegment> output) {
    Function<Long, List<TableFile>> files =
        table ->
            partsOf(table)
                .map(part ->
                    TableFile.open(
                        part,
                        Objects.requireNonNull(inputs.get(part)),
                        context.symbols(),
                        context.memory().pager()))
                .toList();
    if (!broadcast.areReady() || !broadcast.hold()) {
      throw new IllegalStateException("this node lacks the broadcast tables");
    }
    try {
      Store target = order.plan().stores().get(store);
      List<CellScan> scans =
          order.plan().streamedTo(store).stream()
              .map(source -> new CellScan(source, files, broadcast))
              .toList();
      return new PartBuilder(context).stream(target, scans, RunWriter::withoutStatistics, output);
    } finally {
      broadcast.release();
    }
  }

  private Stream<Part> partsOf(long table) {
    return Objects.requireNonNull(order.inputs().get(table)).stream()
        .filter(part -> part.partitionAmong(partitions) == partition);
  }
}
