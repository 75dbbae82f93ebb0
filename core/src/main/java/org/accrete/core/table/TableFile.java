package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.Arrays;
import java.util.List;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.jspecify.annotations.Nullable;

/**
 * Reads one part of a table where it lies, touching only the columns and keys asked for. See {@link
 * TableHeader} for the layout. For one thread at a time.
 *
 * <p>Every method that reads verifies the blocks that it uses, and may throw {@link CorruptBlock}.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing is read after an exception.
public final class TableFile {
  /** What {@link #find} gives for a key that is not there. */
  public static final int ABSENT = -1;

  private final Part part;
  private final MemorySegment file;
  private final BlockVerifier verifier;
  private final TableHeader header;
  private final SymbolDictionary symbols;
  private final VerifiedField[] columns;
  private final @Nullable RunLengthColumn[] runs;
  private final OffsetLine bucketLine;
  private final OffsetLine startLine;
  private final VerifiedField buckets;
  private final VerifiedField starts;
  private final FileSymbolReader listed;
  private final int[] key;
  private final boolean[] isKey;
  private final boolean[] isSymbol;
  private final boolean oneRowEach;
  private final long[] bucketBounds = new long[2];

  private TableFile(
      Part part, MemorySegment file, BlockVerifier verifier, SymbolDictionary symbols) {
    this.part = part;
    this.file = file;
    this.verifier = verifier;
    this.symbols = symbols;
    header = TableHeader.read(file, verifier);
    int arity = header.types().size();
    columns = new VerifiedField[arity];
    runs = new RunLengthColumn[arity];
    isKey = new boolean[arity];
    isSymbol = new boolean[arity];
    for (int column = 0; column < arity; column++) {
      columns[column] = new VerifiedField(header.columns().get(column), file, verifier);
      PackedField runEnds = header.runEnds().get(column);
      if (runEnds.count() > 0) {
        VerifiedField ends = new VerifiedField(runEnds, file, verifier);
        runs[column] = new RunLengthColumn(columns[column], ends, runEnds.count());
        // Only a scan can read runs, and any other way of reading must fail.
        columns[column] = new VerifiedField(PackedField.EMPTY, file, verifier);
      }
      isKey[column] = header.key().contains(column);
      isSymbol[column] = header.types().get(column) == Type.SYMBOL;
    }
    bucketLine = TableHeader.bucketLine(header.groups(), header.bucketBits());
    startLine = TableHeader.startLine(header.rows(), header.groups());
    buckets = new VerifiedField(header.buckets(), file, verifier);
    starts = new VerifiedField(header.starts(), file, verifier);
    listed = new FileSymbolReader(file, verifier, header.symbolStarts(), symbols);
    key = header.key().stream().mapToInt(Integer::intValue).toArray();
    oneRowEach = header.groups() == header.rows();
  }

  /** Opens the part's bytes, which must be native memory. Symbols are read into the dictionary. */
  public static TableFile open(Part part, MemorySegment file, SymbolDictionary symbols) {
    if (!file.isNative()) {
      throw new IllegalArgumentException("a table file must be in native memory");
    }
    return new TableFile(part, file, new BlockVerifier(part, file), symbols);
  }

  /** Another reader of the same bytes, for another thread. */
  public TableFile reopen() {
    return new TableFile(part, file, verifier, symbols);
  }

  /** A reader of a copy in memory, which is verified whole and so needs no further checks. */
  public TableFile copyTo(MemorySegment memory) {
    memory.copyFrom(file);
    return new TableFile(part, memory, BlockVerifier.ofCopy(part, memory), symbols);
  }

  public long bytes() {
    return part.bytes();
  }

  public int rows() {
    return header.rows();
  }

  /** The number of distinct keys. */
  public int groups() {
    return header.groups();
  }

  public List<Type> types() {
    return header.types();
  }

  public boolean isKey(int column) {
    return isKey[column];
  }

  /** A group's first row. The group after the last starts at {@link #rows}. */
  public int start(int group) {
    return oneRowEach ? group : startLine.at(group) + (int) starts.get(group);
  }

  /** The first rows of several groups. It is quicker than asking for each. */
  public void starts(int[] groups, int count, long[] out) {
    if (!oneRowEach) {
      starts.gather(groups, count, out);
    }
    for (int i = 0; i < count; i++) {
      out[i] = oneRowEach ? groups[i] : startLine.at(groups[i]) + (int) out[i];
    }
    Reference.reachabilityFence(file);
  }

  /** Every column of consecutive rows. */
  public RowBlock read(int fromRow, int count) {
    long[][] values = new long[columns.length][count];
    for (int column = 0; column < columns.length; column++) {
      read(column, fromRow, count, values[column]);
    }
    return new RowBlock(types(), values, count, symbols);
  }

  /** One column of consecutive rows. */
  public void read(int column, int fromRow, int count, long[] out) {
    RunLengthColumn inRuns = runs[column];
    if (inRuns != null) {
      inRuns.scan(fromRow, count, out);
    } else if (!isKey[column] || oneRowEach) {
      columns[column].read(fromRow, count, out, 0);
    } else {
      repeatKeys(column, fromRow, count, out);
    }
    translate(column, out, 0, count);
  }

  /** A key is stored once for its whole group. */
  private void repeatKeys(int column, int fromRow, int count, long[] out) {
    int first = groupOf(fromRow);
    int touched = count == 0 ? 0 : groupOf(fromRow + count - 1) + 1 - first;
    long[] keys = new long[touched];
    long[] ends = new long[touched];
    columns[column].read(first, touched, keys, 0);
    starts.read(first + 1, touched, ends, 0);
    for (int i = 0, done = 0; i < touched; i++) {
      int end = Math.min(count, startLine.at(first + 1 + i) + (int) ends[i] - fromRow);
      Arrays.fill(out, done, end, keys[i]);
      done = end;
    }
  }

  /** Consecutive values as stored: by group for a key column, and by row for any other. */
  public void readStored(int column, int from, int count, long[] out, int outStart) {
    columns[column].read(from, count, out, outStart);
    translate(column, out, outStart, count);
  }

  /** Scattered values as stored: by group for a key column, and by row for any other. */
  public void gather(int column, int[] positions, int count, long[] out) {
    columns[column].gather(positions, count, out);
    translate(column, out, 0, count);
  }

  /**
   * Finds each key's group, or {@link #ABSENT}. It works in passes without branches, so that the
   * processor overlaps their cache misses and has nothing to mispredict. Only the few keys that the
   * passes leave in doubt are searched for one by one.
   *
   * @param keys one array for each key column, in the table's key order
   */
  public void find(long[][] keys, long[] hashes, int count, int[] groups) {
    if (key.length == 0 || header.groups() == 0) {
      Arrays.fill(groups, 0, count, header.groups() == 0 ? ABSENT : 0);
      return;
    }
    int bits = header.bucketBits();
    int last = header.groups() - 1;
    for (int i = 0; i < count; i++) {
      int bucket = KeyColumns.bucket(hashes[i], bits);
      groups[i] = Math.clamp(bucketLine.at(bucket) + buckets.peek(bucket), 0, last);
    }
    columns[key[0]].touch(groups, 0, count);
    if (!isSymbol[key[0]]) {
      pickLikely(keys[0], count, groups);
    }
    for (int i = 0; i < count; i++) {
      if (!mayHaveKey(groups[i], keys, i) || !hasKey(groups[i], keys, i)) {
        groups[i] = search(KeyColumns.bucket(hashes[i], bits), keys, i);
      }
    }
    Reference.reachabilityFence(file);
  }

  /** Moves each position on to whichever of the next few groups starts with the right value. */
  private void pickLikely(long[] wanted, int count, int[] groups) {
    VerifiedField field = columns[key[0]];
    int last = header.groups() - 1;
    for (int i = 0; i < count; i++) {
      int first = groups[i];
      int second = Math.min(last, first + 1);
      int third = Math.min(last, first + 2);
      int fourth = Math.min(last, first + 3);
      groups[i] =
          Math.max(
              Math.max(first, second & isEqual(field.peek(second), wanted[i])),
              Math.max(
                  third & isEqual(field.peek(third), wanted[i]),
                  fourth & isEqual(field.peek(fourth), wanted[i])));
    }
  }

  /** All ones if so, and otherwise zero. */
  private static int isEqual(long left, long right) {
    long difference = left ^ right;
    return (int) ((difference | -difference) >>> 63) - 1;
  }

  private int search(int bucket, long[][] keys, int i) {
    buckets.read(bucket, 2, bucketBounds, 0);
    int first = bucketLine.at(bucket) + (int) bucketBounds[0];
    int end = bucketLine.at(bucket + 1) + (int) bucketBounds[1];
    for (int group = first; group < end; group++) {
      if (mayHaveKey(group, keys, i) && hasKey(group, keys, i)) {
        return group;
      }
    }
    columns[key[0]].verify(first, end - first);
    return ABSENT;
  }

  /** Spares verifying the groups one by one. A refusal counts only once they are verified. */
  private boolean mayHaveKey(int group, long[][] keys, int i) {
    return isSymbol[key[0]] || columns[key[0]].peek(group) == keys[0][i];
  }

  private boolean hasKey(int group, long[][] keys, int i) {
    if (value(key[0], group) != keys[0][i]) {
      return false;
    }
    for (int k = 1; k < key.length; k++) {
      if (value(key[k], group) != keys[k][i]) {
        return false;
      }
    }
    return true;
  }

  private int groupOf(int row) {
    int low = 0;
    for (int high = header.groups() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (start(middle) <= row) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private long value(int column, int position) {
    long stored = columns[column].get(position);
    return isSymbol[column] ? listed.id((int) stored) : stored;
  }

  private void translate(int column, long[] values, int start, int count) {
    if (isSymbol[column]) {
      listed.translate(values, start, count);
    }
    Reference.reachabilityFence(file);
  }
}
