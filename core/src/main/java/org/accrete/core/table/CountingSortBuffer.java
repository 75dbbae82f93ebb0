package org.accrete.core.table;

import java.util.Arrays;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.RowList;

/**
 * Rows that are being put in order of their buckets, by a counting sort. They lie column by column
 * and never move: sorting gives each <i>place</i> in the order a row's number.
 */
final class CountingSortBuffer implements AutoCloseable {
  private final NativeArray[] columns;
  private final NativeArray bucketOfRow;
  private final NativeArray rowOfPlace;

  /** Each bucket's count of rows, and after sorting the place where it ends. */
  private final NativeArray buckets;

  private int bucketCount;
  private int size;

  CountingSortBuffer(int width, Memory memory) {
    columns = new NativeArray[width];
    Arrays.setAll(columns, _ -> new NativeArray(memory));
    bucketOfRow = new NativeArray(memory);
    rowOfPlace = new NativeArray(memory);
    buckets = new NativeArray(memory);
  }

  /** Forgets the rows, and sets the number of buckets for the next. */
  void clear(int count) {
    buckets.clearInts(count);
    bucketCount = count;
    size = 0;
  }

  void reserve(int rows) {
    for (NativeArray column : columns) {
      column.reserve(rows);
    }
    bucketOfRow.reserveInts(rows);
  }

  int size() {
    return size;
  }

  /** Adds {@code values[..][from..from + count)}, for {@link #assign} to give buckets to. */
  void add(long[][] values, int from, int count) {
    for (int column = 0; column < columns.length; column++) {
      columns[column].write(size, values[column], from, count);
    }
    size += count;
  }

  /** Says which buckets the rows that were last added are in. */
  void assign(long[] bucketOfEach, int from, int count) {
    int first = size - count;
    for (int i = 0; i < count; i++) {
      int bucket = (int) bucketOfEach[from + i];
      bucketOfRow.setInt(first + i, bucket);
      buckets.increment(bucket);
    }
  }

  void sort() {
    rowOfPlace.reserveInts(size);
    startBuckets();
    for (int first = 0; first < size; first += RowList.BLOCK_ROWS) {
      place(first, Math.min(size, first + RowList.BLOCK_ROWS));
    }
  }

  private void startBuckets() {
    for (int bucket = 0, start = 0; bucket < bucketCount; bucket++) {
      int rows = buckets.getInt(bucket);
      buckets.setInt(bucket, start);
      start += rows;
    }
  }

  private void place(int firstRow, int endRow) {
    for (int row = firstRow; row < endRow; row++) {
      rowOfPlace.setInt(buckets.increment(bucketOfRow.getInt(row)), row);
    }
  }

  /** The place after a bucket's last. */
  int end(int bucket) {
    return buckets.getInt(bucket);
  }

  int rowAt(int place) {
    return rowOfPlace.getInt(place);
  }

  void swap(int place, int otherPlace) {
    int row = rowAt(place);
    rowOfPlace.setInt(place, rowAt(otherPlace));
    rowOfPlace.setInt(otherPlace, row);
  }

  /** The first place after {@code start} that differs from it in a column, or else {@code end}. */
  int endOfAlike(int column, int start, int end) {
    NativeArray values = columns[column];
    long value = values.get(rowAt(start));
    int place = start + 1;
    while (place < end && values.get(rowAt(place)) == value) {
      place++;
    }
    return place;
  }

  /** Whether two rows agree in the given columns. */
  boolean agree(int row, int otherRow, int[] which) {
    for (int column : which) {
      if (columns[column].get(row) != columns[column].get(otherRow)) {
        return false;
      }
    }
    return true;
  }

  /** Reads one column of consecutive rows. */
  void read(int column, int firstRow, int count, long[] out, int outStart) {
    columns[column].read(firstRow, count, out, outStart);
  }

  /** Reads a column in order, which costs less than missing the cache for each row later. */
  void prefetch(int column) {
    columns[column].prefetch(0, size);
  }

  /** Reads one column of consecutive places. */
  void readSorted(int column, int firstPlace, int count, long[] out) {
    NativeArray values = columns[column];
    for (int i = 0; i < count; i++) {
      out[i] = values.get(rowOfPlace.getInt(firstPlace + i));
    }
  }

  @Override
  public void close() {
    for (NativeArray column : columns) {
      column.close();
    }
    bucketOfRow.close();
    rowOfPlace.close();
    buckets.close();
    size = 0;
  }
}
