package org.accrete.runtime.fused;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.FusedPlan;
import org.accrete.core.plan.Store;
import org.accrete.runtime.state.RowHashIndex;
import org.accrete.runtime.state.ScratchBuffers;

/**
 * The keys of one index that a query has asked for, and the rows that wait for them.
 *
 * <p>Invariant: a row goes on to its probe only once every stored row of its key is in the store.
 * So a negation or a count never takes a row that is on its way for one that does not exist.
 */
final class FetchedKeys implements AutoCloseable {
  /** Rows for a continuation, with the number of each one's key. */
  @SuppressWarnings("ArrayRecordComponent")
  record Waiting(int continuation, long[][] columns, int[] keys) {
    int rows() {
      return keys.length;
    }

    long values() {
      return (long) keys.length * columns.length;
    }

    private Waiting select(int[] rows, int count) {
      long[][] some = new long[columns.length][count];
      int[] theirKeys = new int[count];
      SelectionVectors.gather(columns, rows, count, some);
      Arrays.setAll(theirKeys, i -> keys[rows[i]]);
      return new Waiting(continuation, some, theirKeys);
    }
  }

  final FusedPlan.ByKey fetch;
  private final List<Type> types;
  private final SymbolDictionary symbols;
  private final Rows keys;
  private final RowHashIndex index;
  private final BitSet arrived = new BitSet();
  private final Consumer<Waiting> ready;
  private List<Waiting> waiting = new ArrayList<>();
  private int taken;
  private boolean hasNews;

  FetchedKeys(
      FusedPlan.ByKey fetch,
      Store store,
      ScratchBuffers scratch,
      SymbolDictionary symbols,
      Consumer<Waiting> ready) {
    this.fetch = fetch;
    this.symbols = symbols;
    this.ready = ready;
    types = fetch.key().stream().map(fetch.columns()::indexOf).map(store.types()::get).toList();
    keys = new Rows(scratch.memory, types.size());
    index = new RowHashIndex(keys, types.size(), scratch);
  }

  /** Takes at most a vector of rows, whose keys are in the columns named. */
  void add(int continuation, long[][] columns, int count, List<Integer> key) {
    long[][] copy = new long[columns.length][];
    Arrays.setAll(copy, column -> Arrays.copyOf(columns[column], count));
    long[][] keyColumns = new long[key.size()][];
    Arrays.setAll(keyColumns, column -> copy[key.get(column)]);
    int[] numbers = new int[count];
    index.findOrAdd(keyColumns, count, numbers);
    sort(new Waiting(continuation, copy, numbers));
  }

  /** The numbers of the keys that have been asked for since the last call. */
  int[] takeNew() {
    int[] fresh = new int[keys.size() - taken];
    for (int i = 0; i < fresh.length; i++) {
      fresh[i] = taken++;
    }
    return fresh;
  }

  RowBlock block(int[] numbers) {
    long[][] columns = new long[types.size()][numbers.length];
    for (int column = 0; column < columns.length; column++) {
      keys.gather(column, numbers, numbers.length, columns[column]);
    }
    return new RowBlock(types, columns, numbers.length, symbols);
  }

  /** All the rows of these keys are in the store. */
  void arrived(int[] numbers) {
    for (int number : numbers) {
      arrived.set(number);
    }
    hasNews = true;
  }

  /** Passes on the rows that need wait no longer, and says how many it looked at. */
  int release() {
    if (!hasNews) {
      return 0;
    }
    hasNews = false;
    List<Waiting> before = waiting;
    waiting = new ArrayList<>();
    int rows = 0;
    for (Waiting batch : before) {
      sort(batch);
      rows += batch.rows();
    }
    return rows;
  }

  boolean isAwaited() {
    return !waiting.isEmpty();
  }

  private void sort(Waiting batch) {
    int[] going = new int[batch.rows()];
    int[] staying = new int[batch.rows()];
    int goes = 0;
    for (int row = 0; row < batch.rows(); row++) {
      if (arrived.get(batch.keys[row])) {
        going[goes++] = row;
      } else {
        staying[row - goes] = row;
      }
    }
    if (goes > 0) {
      ready.accept(goes == batch.rows() ? batch : batch.select(going, goes));
    }
    if (goes < batch.rows()) {
      waiting.add(goes == 0 ? batch : batch.select(staying, batch.rows() - goes));
    }
  }

  @Override
  public void close() {
    keys.close();
    index.close();
  }
}
