package org.accrete.runtime.state;

import java.util.List;
import org.accrete.core.plan.KeyedProbe;
import org.accrete.core.table.KeyColumns;
import org.accrete.core.table.RunList;
import org.accrete.core.table.TableFile;

/**
 * Numbers a store's keys as one partition of an index numbers its groups. A stage's inputs never
 * change, so every node that opens the partition gives a key the same number. For one thread.
 */
public final class IndexKeys {
  private final RunList index;
  private final KeyedProbe probe;
  private final KeyColumns hashed;
  private final long[][] inKeyOrder;

  public IndexKeys(RunList index, KeyedProbe probe) {
    this.index = index;
    this.probe = probe;
    List<Integer> key = probe.table().key();
    hashed = KeyColumns.leading(key.stream().map(probe.table().types()::get).toList(), key.size());
    inKeyOrder = new long[key.size()][];
  }

  /** Every key's number is below this. */
  int count() {
    return index.groups();
  }

  /** See {@link RunList#keysInARange}. */
  int keysInARange() {
    return index.keysInARange();
  }

  /** Gives the number of each of the store's rows, or {@link TableFile#ABSENT}. */
  void find(long[][] columns, int count, long[] hashes, int[] numbers) {
    for (int i = 0; i < inKeyOrder.length; i++) {
      inKeyOrder[i] = columns[probe.storeColumns().get(i)];
    }
    hashed.hashAll(inKeyOrder, count, hashes);
    index.find(inKeyOrder, hashes, count, numbers);
  }

  /** Reads one of the store's key columns. */
  void gather(int column, int[] numbers, int count, long[] out) {
    index.gatherKey(
        probe.table().key().get(probe.storeColumns().indexOf(column)), numbers, count, out);
  }

  /** Whether the numbers are in the order of a run whose key is these columns of the store. */
  boolean areInOrderOf(List<Integer> key) {
    return index.runs().size() == 1 && probe.storeColumns().equals(key);
  }

  /** See {@link TableFile#expectAllKeys}. */
  void expectAll() {
    index.runs().forEach(TableFile::expectAllKeys);
  }

  /** The same keys, for another thread. */
  IndexKeys reopen() {
    return new IndexKeys(index.reopen(), probe);
  }
}
