package org.accrete.engine.worker;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.accrete.base.memory.Memory;
import org.accrete.engine.exchange.Backlog;
import org.accrete.engine.exchange.Batch;
import org.accrete.engine.exchange.Inbox;
import org.accrete.engine.partition.Partition;
import org.accrete.engine.store.Pending;
import org.jspecify.annotations.Nullable;

/** The work that waits for one partition's next {@link Visit}: batches, and pending facts. */
final class Waiting implements AutoCloseable {
  final Holding holding;
  private final Memory memory;
  private final int chunkBytes;
  private final Map<Integer, Backlog> byLane = new TreeMap<>();
  private long arrearsRows;

  Waiting(Holding holding, Memory memory, int chunkBytes) {
    this.holding = holding;
    this.memory = memory;
    this.chunkBytes = chunkBytes;
  }

  static long pending(Partition partition) {
    return partition.origins().stream().mapToLong(Pending::count).sum();
  }

  Backlog backlog(int lane) {
    return byLane.computeIfAbsent(
        lane, _ -> new Backlog(holding.partition.number(), memory, chunkBytes));
  }

  @Nullable Batch poll(int lane) {
    Batch batch = backlog(lane).poll();
    arrearsRows -= batch != null && lane == Inbox.STORES ? batch.rows() : 0;
    return batch;
  }

  /** The rows that could be dealt with now. */
  long rows(boolean mayFire, IntPredicate laneMayMove) {
    long rows = mayFire ? pending(holding.partition) : 0;
    for (Map.Entry<Integer, Backlog> lane : byLane.entrySet()) {
      rows += laneMayMove.test(lane.getKey()) ? lane.getValue().rows() : 0;
    }
    return rows;
  }

  long rows() {
    return rows(true, _ -> true);
  }

  /** Takes the rows that now wait for the stores to be arrears. */
  void noteArrears() {
    arrearsRows = backlog(Inbox.STORES).rows();
  }

  boolean hasArrears() {
    return arrearsRows > 0;
  }

  @Override
  public void close() {
    byLane.values().forEach(Backlog::close);
  }
}
