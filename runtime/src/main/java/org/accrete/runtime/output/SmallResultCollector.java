package org.accrete.runtime.output;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Store;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.WrittenRun;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.port.StageDecisions.WrittenTable;
import org.accrete.runtime.port.StageOrder;

/**
 * Seals a small answer on the leader, as one part for each relation. Two synced files for every
 * partition would otherwise be half of a lookup's time.
 *
 * <p>The rows ride on the wave that confirms the fixpoint. No worker has anything left to do by
 * then, so they are final. The partitions are never told, and after a fault carry on as from any
 * other moment of the stage.
 */
public record SmallResultCollector(PartStorage parts, Memory memory, int fewRows) {
  /** Wider rows would swell the wave. They are left out, and the stage is sealed as usual. */
  private static final int MOST_TEXT_BYTES_PER_ROW = 1024;

  /** Whether the stage seals nothing but such answers, and has few rows in them. */
  public boolean isSmallResult(List<Store> stores, List<Long> rowsByStore) {
    return sealed(stores).allMatch(store -> stores.get(store).mayBeGathered())
        && sealed(stores).mapToLong(rowsByStore::get).sum() <= fewRows;
  }

  /**
   * One partition's rows. If they have grown many, the stage no longer {@link #isSmallResult}
   * anyway.
   */
  public static StageOutput collectRows(
      List<Store> stores, Partition from, int fewRows, SymbolDictionary symbols) {
    List<StageOutput.InlineRows> inlineRows = new ArrayList<>();
    for (int store : sealed(stores).toArray()) {
      RowList facts = from.stores().get(store).facts();
      if (facts.size() > 0 && facts.size() <= fewRows) {
        long[][] columns = new long[facts.width()][facts.size()];
        facts.read(0, facts.size(), columns);
        RowBlock block =
            new RowBlock(stores.get(store).readTypes(), columns, facts.size(), symbols);
        boolean fits = block.textBytes() <= (long) MOST_TEXT_BYTES_PER_ROW * block.rows();
        inlineRows.add(new StageOutput.InlineRows(store, fits ? block.encode() : new byte[0]));
      }
    }
    return new StageOutput(Map.of(), inlineRows, new LinkedHashSet<>(from.errors()));
  }

  /** Completes once every table is durable. Fails if any rows were left out. */
  public CompletableFuture<StageOutput> publish(
      StageOrder order, int partitions, StageOutput collected) {
    if (collected.inlineRows().stream().anyMatch(rows -> rows.block().length == 0)) {
      return CompletableFuture.failedFuture(new IllegalArgumentException("the rows are too wide"));
    }
    PartPublisher publisher =
        new PartPublisher(
            parts,
            Runnable::run,
            new SealQueue(() -> Long.MAX_VALUE, Integer.MAX_VALUE),
            fewRows,
            List.of());
    int partition = Math.floorMod(order.id(), partitions);
    Map<Integer, WrittenTable> written = new ConcurrentSkipListMap<>();
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (int index : sealed(order.plan().stores()).toArray()) {
      Store store = order.plan().stores().get(index);
      List<StageOutput.InlineRows> own =
          collected.inlineRows().stream().filter(each -> each.store() == index).toList();
      CompletableFuture<WrittenTable> result =
          own.isEmpty()
              ? PartPublisher.NOTHING
              : publisher.publish(
                  order.firstTable() + index,
                  partition,
                  0,
                  0,
                  output -> seal(store, own, partition, output));
      results.add(result.thenAccept(table -> written.put(index, table)));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
        .thenApply(_ -> new StageOutput(written, List.of(), collected.errors()));
  }

  private WrittenRun seal(
      Store store,
      List<StageOutput.InlineRows> inlineRows,
      int partition,
      Consumer<MemorySegment> output) {
    SymbolDictionary symbols = new SymbolDictionary();
    try (Rows rows = new Rows(memory, store.readTypes().size())) {
      for (StageOutput.InlineRows each : inlineRows) {
        RowBlock block = RowBlock.decode(each.block(), symbols);
        rows.append(block.columns(), block.rows());
      }
      return new PartBuilder(new RunContext(memory, symbols)).seal(store, rows, partition, output);
    }
  }

  private static IntStream sealed(List<Store> stores) {
    return IntStream.range(0, stores.size()).filter(store -> stores.get(store).seal().isPresent());
  }
}
