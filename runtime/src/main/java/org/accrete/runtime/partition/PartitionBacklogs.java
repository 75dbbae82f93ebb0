package org.accrete.runtime.partition;

import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.accrete.core.memory.Memory;
import org.accrete.runtime.exchange.Batch;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.state.Backlog;
import org.accrete.runtime.state.ScratchBuffers;

/**
 * A partition's {@link Backlog}s, one for each channel. The first are its stores', whose rows wait
 * to be merged. The rest belong to exchanges, and their rows wait to be fired.
 */
public final class PartitionBacklogs implements AutoCloseable {
  /** Takes at most a vector of rows for one of the partition's stores. */
  interface StoreSink {
    void merge(int store, long[][] columns, int count);
  }

  private final List<Backlog> byChannel;
  private final Backlog[] ofStores;

  PartitionBacklogs(FragmentedPlan fragmentedPlan, Memory memory, ScratchBuffers scratch) {
    byChannel =
        fragmentedPlan.channels().stream()
            .map(channel -> new Backlog(channel.types(), memory, scratch))
            .toList();
    ofStores = byChannel.subList(0, fragmentedPlan.plan().stores().size()).toArray(Backlog[]::new);
  }

  /** Keeps a batch as it is, to be merged or joined onward later. */
  public void append(Batch batch) {
    byChannel.get(batch.channel()).add(batch.rows(), batch.columns());
  }

  public long rowsToMerge() {
    return sumOverStores(Backlog::waiting);
  }

  public long bytesToMerge() {
    return sumOverStores(Backlog::bytes);
  }

  List<Backlog> byChannel() {
    return byChannel;
  }

  /** Merges about so many of the rows that wait for the stores, and says how many. */
  int mergeInto(StoreSink stores, int budgetRows) {
    int rows = 0;
    for (int number = 0; number < ofStores.length; number++) {
      int store = number;
      while (rows < budgetRows && ofStores[store].waiting() > 0) {
        rows += ofStores[store].take((columns, count) -> stores.merge(store, columns, count));
      }
    }
    return rows;
  }

  /** Of all channels. */
  long waitingRows() {
    return byChannel.stream().mapToLong(Backlog::waiting).sum();
  }

  /** Of all channels. */
  public long bytes() {
    return byChannel.stream().mapToLong(Backlog::bytes).sum();
  }

  /** For each store, how many of the rows in its backlog's checkpoint have been merged since. */
  List<Long> mergedSinceSaved() {
    return Stream.of(ofStores).map(Backlog::savedAndTaken).toList();
  }

  /** Drops the restored rows that {@link #mergedSinceSaved} counted, which the stores have. */
  void discardMerged(List<Long> rowsByStore) {
    for (int store = 0; store < ofStores.length; store++) {
      ofStores[store].discard(rowsByStore.get(store));
    }
  }

  private long sumOverStores(ToLongFunction<Backlog> measure) {
    long sum = 0;
    for (Backlog backlog : ofStores) {
      sum += measure.applyAsLong(backlog);
    }
    return sum;
  }

  @Override
  public void close() {
    byChannel.forEach(Backlog::close);
  }
}
