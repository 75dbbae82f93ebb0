package org.accrete.runtime.state;

import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.accrete.core.table.TableFile;
import org.jspecify.annotations.Nullable;

/**
 * Facts of a key and a value, each with a number that never changes.
 *
 * <p>They start in a hash table, at 25 to 35 bytes each. If memory fills as they come to cover an
 * index with the same key, later ones are {@link DenseFacts} beside that index; only keys that it
 * lacks still go to the hash table. The numbers are those of the facts hashed before that switch,
 * then one for each key of the index, and then those of the facts hashed since.
 */
final class KeyedFacts implements AutoCloseable {
  private static final int INDEX_KEYS_PER_FACT = 16;

  private final List<Type> types;
  private final int valueColumn;
  private final ScratchBuffers scratch;
  private final Rows rows;
  private final RowHashIndex index;
  private final Optional<DenseKeys> denseKeys;
  private @Nullable DenseFacts dense;

  /** The range of numbers that is dense. Until the switch it is empty, and after all others. */
  private int denseStart = Integer.MAX_VALUE;

  private int denseCount;
  private int[] groups = {};
  private int[] subset = {};
  private int[] subsetRows = {};
  private long[][] subsetKeys = {};

  KeyedFacts(List<Type> types, Optional<DenseKeys> denseKeys, ScratchBuffers scratch) {
    this.types = types;
    this.denseKeys = denseKeys;
    this.scratch = scratch;
    valueColumn = types.size() - 1;
    rows = new Rows(scratch.memory, types.size());
    index = new RowHashIndex(rows, valueColumn, scratch);
  }

  int width() {
    return types.size();
  }

  /** Every fact's number is below this. */
  int numbers() {
    return rows.size() + denseCount;
  }

  boolean isDense() {
    return dense != null;
  }

  boolean exists(int fact) {
    return dense == null || !isDense(fact) || dense.contains(fact - denseStart);
  }

  /** As {@link RowHashIndex#find}. Only for facts that have no {@link DenseKeys}. */
  void find(long[][] keys, int count, int[] found) {
    index.find(keys, count, found);
  }

  /** As {@link RowHashIndex#findOrAdd}, but new facts are in no particular order. */
  int findOrAdd(long[][] keys, int count, int[] found) {
    if (dense == null && denseKeys.isPresent() && isWorthSwitching(denseKeys.get())) {
      switchTo(denseKeys.get());
    }
    return dense == null
        ? index.findOrAdd(keys, count, found)
        : findOrAdd(dense, keys, count, found);
  }

  /**
   * The hash table is quicker. So it stays while it has under a vector of vectors (a million
   * facts), while memory is ample, and once it has half of the index's keys and could only double.
   */
  private boolean isWorthSwitching(DenseKeys indexKeys) {
    int keys = indexKeys.file().groups();
    long fewest =
        Math.max((long) scratch.vectorRows * scratch.vectorRows, keys / INDEX_KEYS_PER_FACT);
    return rows.size() >= fewest
        && rows.size() < keys / 2
        && !scratch.memory.pager().isKnownToBeAmple();
  }

  private void switchTo(DenseKeys indexKeys) {
    DenseFacts fresh = new DenseFacts(indexKeys, types, scratch);
    dense = fresh;
    fresh.allocate();
    denseStart = rows.size();
    denseCount = fresh.capacity();
    groups = new int[scratch.vectorRows];
    subset = new int[scratch.vectorRows];
    subsetRows = new int[scratch.vectorRows];
    subsetKeys = new long[valueColumn][scratch.vectorRows];
  }

  private int findOrAdd(DenseFacts beside, long[][] keys, int count, int[] found) {
    index.find(keys, count, found);
    beside.locate(keys, count, groups);
    int unindexed = 0;
    for (int i = 0; i < count; i++) {
      subset[unindexed] = i;
      unindexed += (found[i] & groups[i]) >>> 31;
    }
    int added = unindexed == 0 ? 0 : addToHashTable(keys, unindexed, found);

    for (int i = 0; i < count; i++) {
      if (found[i] != RowHashIndex.ABSENT) {
        found[i] += found[i] < denseStart ? 0 : denseCount;
      } else {
        found[i] = denseStart + groups[i];
        if (!beside.contains(groups[i])) {
          beside.add(groups[i]);
          scratch.chosen[added++] = i;
        }
      }
    }
    return added;
  }

  /** Adds the {@link #subset} of keys that are neither in the hash table nor in the index. */
  private int addToHashTable(long[][] keys, int count, int[] found) {
    for (int column = 0; column < valueColumn; column++) {
      SelectionVectors.gather(keys[column], subset, count, subsetKeys[column]);
    }
    int added = index.findOrAdd(subsetKeys, count, subsetRows);
    for (int i = 0; i < count; i++) {
      found[subset[i]] = subsetRows[i];
    }
    for (int i = 0; i < added; i++) {
      scratch.chosen[i] = subset[scratch.chosen[i]];
    }
    return added;
  }

  long value(int fact) {
    return dense != null && isDense(fact)
        ? dense.value(fact - denseStart)
        : rows.get(row(fact), valueColumn);
  }

  void setValue(int fact, long value) {
    if (dense != null && isDense(fact)) {
      dense.setValue(fact - denseStart, value);
    } else {
      rows.set(row(fact), valueColumn, value);
    }
  }

  /** Reads one column of the facts named. */
  void gather(int column, int[] facts, int count, long[] out) {
    if (dense == null) {
      rows.gather(column, facts, count, out);
      return;
    }
    for (int i = 0; i < count; i++) {
      groups[i] = isDense(facts[i]) ? facts[i] - denseStart : 0;
    }
    dense.gather(dense.index(), column, groups, count, out);
    for (int i = 0; i < count; i++) {
      if (!isDense(facts[i])) {
        out[i] = rows.get(row(facts[i]), column);
      }
    }
  }

  /** All the facts, for one thread to read while they do not change. */
  RowList list() {
    return dense == null ? rows : new AllFacts(rows, dense);
  }

  boolean isDense(int fact) {
    return Integer.compareUnsigned(fact - denseStart, denseCount) < 0;
  }

  private int row(int fact) {
    return fact < denseStart ? fact : fact - denseCount;
  }

  @Override
  public void close() {
    rows.close();
    index.close();
    if (dense != null) {
      dense.close();
    }
  }

  /** The hashed facts and then the dense ones. It is quick to read in order. */
  private static final class AllFacts implements RowList {
    private final Rows hashed;
    private final DenseFacts dense;

    private @Nullable TableFile reader;

    /** The dense facts that were last read, and how many come before them. */
    private int[] block = {};

    private int before;

    AllFacts(Rows hashed, DenseFacts dense) {
      this.hashed = hashed;
      this.dense = dense;
    }

    @Override
    public int size() {
      return hashed.size() + dense.size();
    }

    @Override
    public int width() {
      return hashed.width();
    }

    @Override
    public long bytes() {
      // What they would take as rows, which is what a checkpoint of them is compared with.
      return (long) size() * width() * Long.BYTES;
    }

    @Override
    public void read(int column, int firstRow, int count, long[] out) {
      int fromHashed = Math.clamp(hashed.size() - firstRow, 0, count);
      if (fromHashed < count) {
        seek(firstRow + fromHashed - hashed.size(), count - fromHashed);
        reader = reader == null ? dense.index().reopen() : reader;
        dense.gather(reader, column, block, block.length, out);
        System.arraycopy(out, 0, out, fromHashed, block.length);
      }
      if (fromHashed > 0) {
        hashed.read(column, firstRow, fromHashed, out);
      }
    }

    private void seek(int first, int count) {
      if (first == before && count == block.length) {
        return;
      }
      boolean isAhead = block.length > 0 && first >= before + block.length;
      int next = isAhead ? block[block.length - 1] + 1 : 0;
      for (int passed = isAhead ? before + block.length : 0; passed < first; passed++) {
        next = dense.next(next) + 1;
      }
      block = new int[count];
      before = first;
      for (int i = 0; i < count; i++) {
        block[i] = dense.next(next);
        next = block[i] + 1;
      }
    }
  }
}
