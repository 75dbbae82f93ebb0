package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Pager;

/**
 * Reads one part of a table where it lies, touching only the columns and keys asked for. For one
 * thread at a time. Calls that take many positions cost far less for each.
 *
 * <p>Every method that reads verifies the bytes that it uses, and may throw {@link CorruptBlock}.
 */
public sealed interface TableFile permits Run, LegacyFile {
  /** What {@link #find} gives for a key that is not there. */
  int ABSENT = -1;

  /** Opens the part's bytes, which must be native memory. Symbols are read into the dictionary. */
  static TableFile open(Part part, MemorySegment file, SymbolDictionary symbols) {
    return open(part, file, symbols, Pager.NONE);
  }

  /** The same for a file that may be on disk. Scans tell the pager what they will read next. */
  static TableFile open(Part part, MemorySegment file, SymbolDictionary symbols, Pager pager) {
    if (!file.isNative()) {
      throw new IllegalArgumentException("a table file must be in native memory");
    }
    if (pager.isReadingDisk()) {
      pager.readAhead(file.asSlice(Math.max(0, file.byteSize() - Footer.BYTES)));
    }
    Footer footer = Footer.of(part, file);
    return footer.isOfRun()
        ? new Run(part, new LineReader(part, file, footer, pager), symbols)
        : new LegacyFile(part, file, footer, symbols);
  }

  /** Another reader of the same bytes, for another thread. */
  TableFile reopen();

  /**
   * Lets this reader borrow memory, into which it copies the columns that it probes often. It gives
   * back what it has, so the last call must be with {@link Pager#NONE}.
   */
  default void cacheIn(Pager pager) {}

  /** About every key will be probed, so what finds their rows is worth caching at once. */
  default void expectAllKeys() {}

  /**
   * Says whether probes should ask for just the pages that they need, many at once. That costs a
   * system call for each, so it is for a file that does not stay in the page cache.
   */
  default void readByPage(boolean byPage) {}

  /** Every column of just these rows is about to be read, in order. */
  default void expectRows(int fromRow, int count) {}

  /**
   * So many files like this are read side by side. From now on it asks for its pages itself, within
   * its share of the memory for reading ahead.
   */
  default void shareReadAhead(int files) {}

  /** How many keys this reader has looked up. */
  default long probes() {
    return 0;
  }

  long bytes();

  int rows();

  /** The number of distinct keys. */
  int groups();

  RunSchema schema();

  SymbolDictionary symbols();

  /** Whether the rows are in the {@link RowOrder}. If not, the key is empty. */
  boolean isOrdered();

  /** Whether an earlier release wrote it. If so, it has no key and can only be scanned. */
  default boolean isLegacy() {
    return this instanceof LegacyFile;
  }

  default List<Type> types() {
    return schema().types();
  }

  boolean isKey(int column);

  int blockRows();

  /** Bounds that hold for a column of these rows. They are those of whole blocks. */
  Statistics.ColumnBounds bounds(int column, int fromRow, int toRow);

  /** A group's first row. The group after the last starts at {@link #rows}. */
  int start(int group);

  /** Where several groups start and end. */
  void ranges(int[] groups, int count, long[] firstRows, long[] endRows);

  /** Every column of consecutive rows. */
  default RowBlock read(int fromRow, int count) {
    long[][] values = new long[schema().width()][count];
    for (int column = 0; column < values.length; column++) {
      read(column, fromRow, count, values[column]);
    }
    return new RowBlock(types(), values, count, symbols());
  }

  /** One column of consecutive rows. */
  default void read(int column, int fromRow, int count, long[] out) {
    read(column, fromRow, count, out, 0);
  }

  void read(int column, int fromRow, int count, long[] out, int outStart);

  /** Consecutive values as stored: by group for a key column, and by row for any other. */
  void readStored(int column, int from, int count, long[] out, int outStart);

  /** Scattered values as stored: by group for a key column, and by row for any other. */
  void gather(int column, int[] positions, int count, long[] out);

  /**
   * Finds each key's group, or {@link #ABSENT}.
   *
   * @param keys one array for each key column, in the table's key order
   * @param hashes their routing hashes
   */
  void find(long[][] keys, long[] hashes, int count, int[] groups);

  /** The first group whose key's hash is not below this one, or else {@link #groups}. */
  int firstGroupFrom(long hash);

  /** The rows whose keys' hashes are in the range. */
  default RowCursor cursor(HashRange range) {
    return RangeCursor.of(this, IntStream.range(0, schema().width()).boxed().toList(), range);
  }
}
