package org.accrete.engine.sealing;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.columns.Symbols;
import org.accrete.base.memory.Memory;
import org.accrete.base.memory.RowList;
import org.accrete.base.memory.Rows;
import org.accrete.base.table.TableImage;
import org.accrete.engine.partition.Partition;
import org.accrete.engine.port.Decisions.Written;
import org.accrete.engine.port.Parts;
import org.accrete.engine.port.StageOrder;
import org.accrete.language.plan.Store;

/**
 * Seals a small answer on the leader, as one part for each relation. Two synced files for every
 * partition would otherwise be half of a lookup's time.
 *
 * <p>The rows ride on the wave that confirms the fixpoint. No worker has anything left to do by
 * then, so they are final. The partitions are never told, and after a fault carry on as from any
 * other moment of the stage.
 */
public record Gatherer(Parts parts, Memory memory, int fewRows) {
  /** Whether the stage seals nothing but such answers, and has few rows in them. */
  public boolean suits(List<Store> stores, List<Long> rowsByStore) {
    return sealed(stores).allMatch(store -> stores.get(store).mayBeGathered())
        && sealed(stores).mapToLong(rowsByStore::get).sum() <= fewRows;
  }

  /** One partition's rows. If they have grown many, the stage no longer {@link #suits} anyway. */
  public static Harvest pick(List<Store> stores, Partition from, int fewRows, Symbols symbols) {
    List<Harvest.Loose> loose = new ArrayList<>();
    for (int store : sealed(stores).toArray()) {
      RowList facts = from.stores().get(store).facts();
      if (facts.size() > 0 && facts.size() <= fewRows) {
        long[][] columns = new long[facts.width()][facts.size()];
        facts.read(0, facts.size(), columns);
        RowBlock block =
            new RowBlock(stores.get(store).readTypes(), columns, facts.size(), symbols);
        loose.add(new Harvest.Loose(store, block.encode()));
      }
    }
    return new Harvest(Map.of(), loose, new LinkedHashSet<>(from.faults()));
  }

  /** Completes once every table is durable. */
  public CompletableFuture<Harvest> publish(StageOrder order, int partitions, Harvest picked) {
    Publisher publisher = new Publisher(parts, Runnable::run, fewRows, () -> true);
    int partition = Math.floorMod(order.id(), partitions);
    Map<Integer, Written> written = new ConcurrentSkipListMap<>();
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (int index : sealed(order.plan().stores()).toArray()) {
      Store store = order.plan().stores().get(index);
      List<Harvest.Loose> own =
          picked.loose().stream().filter(each -> each.store() == index).toList();
      CompletableFuture<Written> result =
          own.isEmpty()
              ? Publisher.NOTHING
              : publisher.publish(
                  order.firstTable() + index, partition, 0, () -> seal(store, own, partition));
      results.add(result.thenAccept(table -> written.put(index, table)));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
        .thenApply(_ -> new Harvest(written, List.of(), picked.faults()));
  }

  private TableImage seal(Store store, List<Harvest.Loose> loose, int partition) {
    Symbols symbols = new Symbols();
    try (Rows rows = new Rows(memory, store.readTypes().size())) {
      for (Harvest.Loose each : loose) {
        RowBlock block = RowBlock.decode(each.block(), symbols);
        rows.append(block.columns(), block.rows());
      }
      return new Sealer(memory, symbols).seal(store, rows, partition);
    }
  }

  private static IntStream sealed(List<Store> stores) {
    return IntStream.range(0, stores.size()).filter(store -> stores.get(store).seal().isPresent());
  }
}
