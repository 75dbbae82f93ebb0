package org.accrete.core.table;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.RowList;

/**
 * Some rows of a {@link SortedRunBuffer}, in order of their bins, each column in as few bytes as it
 * needs.
 */
final class BinnedRun {
  static final int BIN_BITS = 9;

  /** So that a full run is never among the small blocks that are never paged out. */
  private static final int LEAST_ROW_BYTES = 2;

  final MemoryBlock bytes;
  private final PackedField[] fields;
  private final PackedField.Accessor[] columns;
  private final char[] starts = new char[(1 << BIN_BITS) + 1];

  /** Packs a sort buffer whose buckets are bins, and which has been sorted. */
  BinnedRun(CountingSortBuffer sortBuffer, List<ValueRange> bounds, Memory memory) {
    int rows = sortBuffer.size();
    fields = new PackedField[bounds.size()];
    long offset = 0;
    for (int column = 0; column < fields.length; column++) {
      int width = ColumnCodec.width(bounds.get(column).span());
      long base = width == Long.BYTES ? 0 : bounds.get(column).least;
      fields[column] = new PackedField(offset, width, rows, base, width);
      offset += (long) width * rows;
    }
    bytes = memory.allocate(blockBytes(rows, offset), block -> pack(sortBuffer, block));
    columns = accessors(bytes);
    noteStarts(sortBuffer);
  }

  /** A run with what {@link #writeLayout} wrote, whose {@link #bytes} have yet to be filled. */
  BinnedRun(ByteBuffer layout, int columnCount, int rows, Memory memory) {
    fields = new PackedField[columnCount];
    long offset = 0;
    for (int column = 0; column < fields.length; column++) {
      int width = layout.get();
      fields[column] = new PackedField(offset, width, rows, layout.getLong(), width);
      offset += (long) width * rows;
    }
    byte[] packedStarts = new byte[layout.getInt()];
    layout.get(packedStarts);
    BitSet unary = BitSet.valueOf(packedStarts);
    for (int bin = 0, bit = -1; bin < starts.length; bin++) {
      bit = unary.nextSetBit(bit + 1);
      starts[bin] = (char) (bit - bin);
    }
    bytes = memory.allocate(blockBytes(rows, offset));
    columns = accessors(bytes);
  }

  /** Writes all but its {@link #bytes}. The bins' sizes are in unary. */
  void writeLayout(ByteSink out) {
    for (PackedField field : fields) {
      out.putByte(field.width()).putLong(field.base());
    }
    BitSet unary = new BitSet();
    for (int bin = 0; bin < starts.length; bin++) {
      unary.set(starts[bin] + bin);
    }
    byte[] packedStarts = unary.toByteArray();
    out.putInt(packedStarts.length).put(packedStarts);
  }

  private static long blockBytes(int rows, long packedBytes) {
    return Math.max((long) rows * LEAST_ROW_BYTES, packedBytes) + Long.BYTES;
  }

  private PackedField.Accessor[] accessors(MemoryBlock block) {
    return Stream.of(fields)
        .map(field -> new PackedField.Accessor(field, block))
        .toArray(PackedField.Accessor[]::new);
  }

  private void pack(CountingSortBuffer sortBuffer, MemoryBlock block) {
    int rows = sortBuffer.size();
    long[] values = new long[RowList.BLOCK_ROWS];
    for (int column = 0; column < fields.length; column++) {
      PackedField.Accessor packed = new PackedField.Accessor(fields[column], block);
      sortBuffer.prefetch(column);
      for (int first = 0; first < rows; first += values.length) {
        int count = Math.min(values.length, rows - first);
        sortBuffer.readSorted(column, first, count, values);
        packed.write(first, values, count);
      }
    }
  }

  private void noteStarts(CountingSortBuffer sortBuffer) {
    for (int bin = 1; bin < starts.length; bin++) {
      starts[bin] = (char) sortBuffer.end(bin - 1);
    }
  }

  int rows() {
    return starts[starts.length - 1];
  }

  /** A bin's first row. The bin after the last starts where the run ends. */
  int start(int bin) {
    return starts[bin];
  }

  void read(int column, int firstRow, int count, long[] out, int outStart) {
    columns[column].read(firstRow, count, out, outStart);
  }

  /** Begins to bring rows into the processor's cache. */
  void prefetch(int firstRow, int count) {
    for (PackedField.Accessor column : columns) {
      column.prefetch(firstRow, count);
    }
  }
}
