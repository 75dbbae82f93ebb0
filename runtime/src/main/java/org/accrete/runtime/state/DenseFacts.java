package org.accrete.runtime.state;

import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.table.KeyColumns;
import org.accrete.core.table.TableFile;

/**
 * At most one value for each key of an index, in an array beside those keys. The index is the hash
 * table and holds the keys, so a fact takes four bytes and a bit; eight, once any value needs them.
 * Facts are numbered as the index numbers its groups.
 */
final class DenseFacts implements AutoCloseable {
  private final DenseKeys keys;
  private final KeyColumns hashed;
  private final ScratchBuffers scratch;
  private final NativeArray present;
  private NativeArray values;
  private boolean wide;
  private int size;

  DenseFacts(DenseKeys keys, List<Type> types, ScratchBuffers scratch) {
    this.keys = keys;
    this.scratch = scratch;
    hashed = new KeyColumns(types, keys.storeColumns());
    present = new NativeArray(scratch.memory);
    values = new NativeArray(scratch.memory);
  }

  /** Separate from the constructor, so that its owner frees whatever a refusal leaves. */
  void allocate() {
    present.reserve(Math.ceilDiv(capacity(), Long.SIZE));
    values.reserveInts(capacity());
  }

  int capacity() {
    return keys.file().groups();
  }

  int size() {
    return size;
  }

  /** Gives each key's number, whether it has a fact or not, or {@link TableFile#ABSENT}. */
  void locate(long[][] columns, int count, int[] groups) {
    hashed.hashAll(columns, count, scratch.hashes);
    long[][] inKeyOrder =
        keys.storeColumns().stream().map(column -> columns[column]).toArray(long[][]::new);
    keys.file().find(inKeyOrder, scratch.hashes, count, groups);
  }

  boolean contains(int fact) {
    return (present.get(fact >>> 6) >>> fact & 1) != 0;
  }

  void add(int fact) {
    present.set(fact >>> 6, present.get(fact >>> 6) | 1L << fact);
    size++;
  }

  /** The first fact from this number on. There must be one. */
  int next(int from) {
    int word = from >>> 6;
    long bits = present.get(word) & -1L << from;
    while (bits == 0) {
      bits = present.get(++word);
    }
    return word << 6 | Long.numberOfTrailingZeros(bits);
  }

  long value(int fact) {
    return wide ? values.get(fact) : values.getInt(fact);
  }

  void setValue(int fact, long value) {
    if (!wide && value != (int) value) {
      widen();
    }
    if (wide) {
      values.set(fact, value);
    } else {
      values.setInt(fact, (int) value);
    }
  }

  TableFile index() {
    return keys.file();
  }

  /** Reads one of the store's columns, with the calling thread's reader of the {@link #index}. */
  void gather(TableFile reader, int column, int[] facts, int count, long[] out) {
    int inKey = keys.storeColumns().indexOf(column);
    if (inKey >= 0) {
      reader.gather(keys.tableColumns().get(inKey), facts, count, out);
      return;
    }
    for (int i = 0; i < count; i++) {
      out[i] = value(facts[i]);
    }
  }

  private void widen() {
    NativeArray longs = new NativeArray(scratch.memory);
    longs.reserve(capacity());
    try (NativeArray ints = values) {
      values = longs;
      for (int fact = 0; fact < capacity(); fact++) {
        longs.set(fact, ints.getInt(fact));
      }
    }
    wide = true;
  }

  @Override
  public void close() {
    present.close();
    values.close();
  }
}
