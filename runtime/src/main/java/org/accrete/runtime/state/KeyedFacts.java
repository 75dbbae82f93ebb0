package org.accrete.runtime.state;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.jspecify.annotations.Nullable;

/**
 * Facts of a key, a stamp and perhaps a value, each with a number that only an eviction changes.
 *
 * <p>If an index has the same key, then that index is the hash table and holds the keys. A fact's
 * number is its key's group in the index, and the rest of it is in {@link FactSlots}. Keys that the
 * index lacks, such as the leaves of a graph, are hashed, and numbered after all of the index's.
 *
 * <p>A recovery may change stamps while another thread seals the values beside them, and a spilled
 * block cannot be read during a write. So both hold this object's lock, for a vector at a time.
 */
final class KeyedFacts implements AutoCloseable {
  private final int keyWidth;
  private final ScratchBuffers scratch;
  private final @Nullable IndexKeys indexKeys;
  private final int indexed;
  private FactSlots slots;

  /** By slot. It is kept only once a checkpoint has been asked for. */
  private final DirtyBitmap dirtySlots;

  private boolean tracksChanges;

  private Rows rows;
  private RowHashIndex hashIndex;
  private final boolean stamped;
  private NativeArray rowStamps;
  private final DirtyBitmap dirtyRows;

  private int[] subset = {};
  private int[] subsetRows = {};
  private long[][] subsetKeys = {};

  /** A fact has a value if it is wider than its key. Only facts that fire need be stamped. */
  KeyedFacts(
      int width, int keyWidth, boolean stamped, Optional<IndexKeys> index, ScratchBuffers scratch) {
    this.keyWidth = keyWidth;
    this.stamped = stamped;
    this.scratch = scratch;
    indexKeys =
        index.filter(keys -> keys.count() > 0 && keys.count() <= Rows.MAX_ROWS).orElse(null);
    indexed = indexKeys == null ? 0 : indexKeys.count();
    slots =
        new FactSlots(
            scratch.factMemory,
            scratch.memory,
            indexed,
            indexKeys == null ? 0 : indexKeys.keysInARange());
    dirtySlots = new DirtyBitmap(scratch.memory);
    rows = new Rows(scratch.factMemory, width);
    hashIndex = new RowHashIndex(rows, keyWidth, scratch);
    rowStamps = new NativeArray(scratch.factMemory);
    dirtyRows = new DirtyBitmap(scratch.memory);
  }

  int width() {
    return rows.width();
  }

  int keyWidth() {
    return keyWidth;
  }

  /** The numbers below this are the index's groups. */
  int indexedKeys() {
    return indexed;
  }

  /** As {@link RowHashIndex#find}. Only for facts that have no index. */
  void find(long[][] keys, int count, int[] found) {
    hashIndex.find(keys, count, found);
  }

  /** As {@link RowHashIndex#findOrAdd}, but new facts are in no particular order. */
  int findOrAdd(long[][] keys, int count, int[] found) {
    if (indexKeys == null) {
      return findOrAddRows(keys, count, found);
    }
    indexKeys.find(keys, count, scratch.hashes, found);
    int added = addUnindexed(keys, count, found);
    return added + addIndexed(found, count, added);
  }

  /**
   * Makes facts of those numbers that are the index's groups. Says how many are new, and lists
   * their places in {@code scratch.chosen} from {@code start} on.
   */
  int addIndexed(int[] facts, int count, int start) {
    makeRoom(count);
    prefetch(facts, count);
    if (tracksChanges && slots.isDense()) {
      dirtySlots.prefetch(groupsOrZero(facts, count), count);
    }
    return slots.addAll(facts, count, scratch.chosen, start, scratch.located) - start;
  }

  private int addUnindexed(long[][] keys, int count, int[] found) {
    reserveSubset(count);
    int missing = 0;
    for (int i = 0; i < count; i++) {
      subset[missing] = i;
      missing += found[i] >>> 31;
    }
    if (missing == 0) {
      return 0;
    }
    SelectionVectors.gather(keys, subset, missing, subsetKeys);
    int added = findOrAddRows(subsetKeys, missing, subsetRows);
    for (int i = 0; i < missing; i++) {
      found[subset[i]] = indexed + subsetRows[i];
    }
    for (int i = 0; i < added; i++) {
      scratch.chosen[i] = subset[scratch.chosen[i]];
    }
    return added;
  }

  private int findOrAddRows(long[][] keys, int count, int[] found) {
    int added = hashIndex.findOrAdd(keys, count, found);
    dirtyRows.reserve(rows.size());
    rowStamps.reserveInts(stamped ? rows.size() : 0);
    return added;
  }

  /** Most keys of the index will get facts, so their slots may as well be dense from the start. */
  void expectAllKeys() {
    makeRoom(indexed);
  }

  /** Growing moves every fact, so a checkpoint that is under way then saves them all. */
  private void makeRoom(int more) {
    if (slots.hasRoomFor(more)) {
      return;
    }
    FactSlots grown = slots.grown(more);
    slots.close();
    slots = grown;
    if (tracksChanges) {
      markAllSlots();
      dirtySlots.restartPass(slots.capacity());
    }
  }

  private void reserveSubset(int count) {
    if (subset.length < count) {
      int length = Math.max(count, Math.min(4 * count, scratch.vectorRows));
      subset = new int[length];
      subsetRows = new int[length];
      subsetKeys = new long[keyWidth][length];
    }
  }

  private int[] groupsOrZero(int[] facts, int count) {
    reserveSubset(count);
    for (int i = 0; i < count; i++) {
      subset[i] = facts[i] & ((facts[i] - indexed) >> 31);
    }
    return subset;
  }

  boolean exists(int fact) {
    return fact >= indexed
        ? fact - indexed < rows.size()
        : slots.size() > 0 && slots.isUsed(slots.slotOf(fact));
  }

  long value(int fact) {
    return fact < indexed ? slots.value(slots.slotOf(fact)) : rows.get(fact - indexed, keyWidth);
  }

  void setValue(int fact, long value) {
    if (fact < indexed) {
      slots.setValue(slots.slotOf(fact), value);
    } else {
      rows.set(fact - indexed, keyWidth, value);
    }
  }

  /**
   * Lower for older facts, if it is asked of each as it comes. Hashed facts are numbered that way.
   */
  int age(int fact) {
    return fact < indexed ? slots.age(slots.slotOf(fact)) : fact;
  }

  int stamp(int fact) {
    return fact < indexed ? slots.stamp(slots.slotOf(fact)) : rowStamps.getInt(fact - indexed);
  }

  void setStamp(int fact, int stamp) {
    if (fact < indexed) {
      slots.setStamp(slots.slotOf(fact), stamp);
    } else {
      rowStamps.setInt(fact - indexed, stamp);
    }
  }

  /** Overlaps the cache misses of the chosen facts' stamps. A slot's came with its value. */
  void prefetchStamps(int[] facts, int[] chosen, int count) {
    if (stamped && indexed == 0) {
      rowStamps.prefetchInts(facts, chosen, count);
    }
  }

  /** Reads one column of the facts named. */
  void gather(int column, int[] facts, int count, long[] out) {
    if (indexKeys == null) {
      rows.gather(column, facts, count, out);
    } else if (column < keyWidth) {
      indexKeys.gather(column, groupsOrZero(facts, count), count, out);
      for (int i = 0; rows.size() > 0 && i < count; i++) {
        if (facts[i] >= indexed) {
          out[i] = rows.get(facts[i] - indexed, column);
        }
      }
    } else {
      SlotVector at = scratch.located;
      locate(facts, count, false).ifPresent(arrays -> arrays.gatherValues(at, count, out));
      for (int stray = 0; stray < at.strayCount; stray++) {
        out[at.strays[stray]] = value(facts[at.strays[stray]]);
      }
    }
  }

  void gatherStamps(int[] facts, int count, long[] out) {
    SlotVector at = scratch.located;
    locate(facts, count, false).ifPresent(arrays -> arrays.gatherStamps(at, count, out));
    for (int stray = 0; stray < at.strayCount; stray++) {
      out[at.strays[stray]] = stamp(facts[at.strays[stray]]);
    }
  }

  /** Gives stamped facts that all differ their values and stamps, and marks none as changed. */
  void setEach(int[] facts, long[] values, long[] stamps, int count) {
    SlotVector at = scratch.located;
    locate(facts, count, true).ifPresent(arrays -> arrays.replace(at, count, values, stamps));
    for (int stray = 0; stray < at.strayCount; stray++) {
      int i = at.strays[stray];
      setValue(facts[i], values[i]);
      setStamp(facts[i], (int) stamps[i]);
    }
  }

  /** As {@link FactSlots#locate}, into the scratch. With no slots, all the facts are strays. */
  private Optional<SlotArrays> locate(int[] facts, int count, boolean forWriting) {
    if (slots.capacity() > 0) {
      return Optional.of(slots.locate(facts, count, forWriting, scratch.located));
    }
    scratch.located.makeAllStrays(count);
    return Optional.empty();
  }

  /** Overlaps the cache misses of these facts' stamps, and of the values that lie beside them. */
  void prefetch(int[] facts, int count) {
    if (indexed > 0) {
      slots.prefetch(groupsOrZero(facts, count), count);
    } else {
      reserveSubset(count);
      for (int i = 0; i < count; i++) {
        subset[i] = i;
      }
      prefetchStamps(facts, subset, count);
    }
  }

  /**
   * Replaces one stamp by another, in those of the facts that have it. Moves them to the front, and
   * says how many they are.
   */
  synchronized int restamp(int[] facts, int count, int expected, int stamp) {
    SlotVector at = scratch.located;
    locate(facts, count, true).ifPresent(arrays -> arrays.restamp(at, count, expected, stamp));
    restampStrays(facts, expected, stamp);
    long[] hadIt = at.words;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      facts[kept] = facts[i];
      kept += (int) hadIt[i];
    }
    return kept;
  }

  private void restampStrays(int[] facts, int expected, int stamp) {
    SlotVector at = scratch.located;
    for (int stray = 0; stray < at.strayCount; stray++) {
      int i = at.strays[stray];
      int row = facts[i] - indexed;
      boolean hasIt = (row >= 0 ? rowStamps.getInt(row) : stamp(facts[i])) == expected;
      at.words[i] = hasIt ? 1 : 0;
      if (hasIt && row >= 0) {
        rowStamps.setInt(row, stamp);
      } else if (hasIt) {
        setStamp(facts[i], stamp);
      }
    }
  }

  /** As {@link #replace(int, long, int)}, for facts that all differ. */
  void replaceEach(int[] facts, long[] values, int count, int stamp) {
    SlotVector at = scratch.located;
    locate(facts, count, true).ifPresent(arrays -> arrays.replace(at, count, values, stamp));
    for (int stray = 0; stray < at.strayCount; stray++) {
      replace(facts[at.strays[stray]], values[at.strays[stray]], stamp);
    }
    if (tracksChanges && indexed > 0) {
      changed(facts, count);
    }
  }

  /**
   * Gives a stamped fact a new value and stamp, which the next checkpoint saves. Returns the old
   * stamp.
   */
  int replace(int fact, long value, int stamp) {
    if (fact >= indexed) {
      int old = rowStamps.getInt(fact - indexed);
      rows.set(fact - indexed, keyWidth, value);
      rowStamps.setInt(fact - indexed, stamp);
      dirtyRows.mark(fact - indexed);
      return old;
    }
    FactSlots beside = slots;
    int slot = beside.slotOf(fact);
    int old = beside.stamp(slot);
    beside.setValue(slot, value);
    beside.setStamp(slot, stamp);
    if (tracksChanges) {
      dirtySlots.mark(slot);
    }
    return old;
  }

  /** Each fact has one of so many places, until a fact is added. Many places may be empty. */
  int places() {
    return slots.capacity() + rows.size();
  }

  /** Lists the facts in {@code count} places from this one on, and says how many there are. */
  int list(int from, int count, int[] facts) {
    int firstRow = slots.capacity();
    int listed = slots.list(from, Math.min(from + count, firstRow), facts, 0);
    for (int place = Math.max(from, firstRow); place < from + count; place++) {
      facts[listed++] = indexed + place - firstRow;
    }
    return listed;
  }

  /** See {@link StoreState#freeze}. */
  void freeze() {
    slots.share();
  }

  /** All the facts, for one thread to read while they do not change. */
  RowList all() {
    return indexed == 0
        ? rows
        : new IndexedFactList(requireNonNull(indexKeys), keyWidth, slots, rows, rows.size(), this);
  }

  /** The next checkpoint must save the fact. */
  void changed(int fact) {
    if (fact >= indexed) {
      dirtyRows.mark(fact - indexed);
    } else if (tracksChanges) {
      dirtySlots.mark(slots.slotOf(fact));
    }
  }

  void changed(int[] facts, int count) {
    boolean marksTogether = tracksChanges && indexed > 0 && slots.isDense();
    if (marksTogether) {
      reserveSubset(count);
      int listed = 0;
      for (int i = 0; i < count; i++) {
        subset[listed] = facts[i];
        listed += (facts[i] - indexed) >>> 31;
      }
      dirtySlots.mark(subset, listed);
    }
    int first = tracksChanges && !marksTogether ? 0 : indexed;
    for (int i = 0; i < count; i++) {
      if (facts[i] >= first) {
        changed(facts[i]);
      }
    }
  }

  /** Only as long as no fact is added. */
  FactSlots slots() {
    return slots;
  }

  /** If the slots are saved as an image, only their later changes count. */
  void allChanged(boolean hasImage) {
    if (hasImage) {
      tracksChanges = true;
      dirtySlots.close();
      dirtySlots.reserve(slots.capacity());
    } else {
      markAllSlots();
    }
    for (int row = 0; row < rows.size(); row++) {
      dirtyRows.mark(row);
    }
  }

  private void markAllSlots() {
    tracksChanges = true;
    long[] isFree = new long[Math.min(slots.capacity(), RowList.BLOCK_ROWS)];
    for (int from = 0; from < slots.capacity(); from += isFree.length) {
      int count = Math.min(isFree.length, slots.capacity() - from);
      slots.markFree(from, count, isFree);
      dirtySlots.markUnless(from, count, isFree);
    }
  }

  /** Starts a pass over at least the facts that have changed so far, and are in no image. */
  void beginChanges(boolean hasImage) {
    if (!tracksChanges) {
      markAllSlots();
    }
    dirtySlots.beginPass(hasImage ? 0 : slots.capacity());
    dirtyRows.beginPass(rows.size());
  }

  /** Gives the pass's next facts, which are all indexed or all hashed; none once it is over. */
  int takeChanges(int[] facts) {
    int count = dirtySlots.take(facts);
    for (int i = 0; i < count; i++) {
      facts[i] = slots.keyOf(facts[i]);
    }
    if (count == 0) {
      count = dirtyRows.take(facts);
      for (int i = 0; i < count; i++) {
        facts[i] += indexed;
      }
    }
    return count;
  }

  /**
   * Keeps only the facts for whose stamp {@code generationOf} is negative, in their order, and
   * counts them as changed. The sink gets the others, each followed by that generation. Only for
   * facts that have no index. Returns all the facts as they were.
   *
   * @param followed so many numbers of facts that are kept, which are brought up to date
   */
  HashedRows evict(IntUnaryOperator generationOf, RowList.Sink sink, int[] followed, int count) {
    HashedRows old = new HashedRows(rows, hashIndex);
    rows = new Rows(scratch.factMemory, old.rows().width());
    hashIndex = new RowHashIndex(rows, keyWidth, scratch);
    dirtyRows.close();
    try (NativeArray oldStamps = rowStamps) {
      rowStamps = new NativeArray(scratch.factMemory);
      long[][] columns = scratch.columns(width() + 1);
      int[] evicted = new int[scratch.vectorRows];
      int[] kept = new int[scratch.vectorRows];
      for (int row = 0; row < old.rows().size(); ) {
        int out = 0;
        int in = 0;
        for (int end = Math.min(old.rows().size(), row + kept.length); row < end; row++) {
          int generation = stamped ? generationOf.applyAsInt(oldStamps.getInt(row)) : 0;
          columns[width()][out] = generation;
          evicted[out] = row;
          kept[in] = row;
          out += ~generation >>> 31;
          in += generation >>> 31;
        }
        sink.add(old.gather(evicted, out, columns), out);
        keep(old.gather(kept, in, columns), kept, in, oldStamps);
      }
      hashIndex.find(old.gather(followed, count, columns), count, followed);
    } catch (RuntimeException e) {
      old.close();
      throw e;
    }
    return old;
  }

  private void keep(long[][] columns, int[] oldNumbers, int count, NativeArray oldStamps) {
    findOrAddRows(columns, count, scratch.rows);
    for (int i = 0; i < count; i++) {
      replace(scratch.rows[i], columns[keyWidth][i], oldStamps.getInt(oldNumbers[i]));
    }
  }

  @Override
  public void close() {
    slots.close();
    dirtySlots.close();
    rows.close();
    hashIndex.close();
    rowStamps.close();
    dirtyRows.close();
  }
}
