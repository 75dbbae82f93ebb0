package org.accrete.runtime.pass;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;

/** Batches of rows off the heap, each for one partition. Their columns are copied whole. */
final class BatchBuffer implements AutoCloseable {
  private static final int VECTORS_OF_A_PAGE = 16;

  private final Memory memory;
  private final int width;
  private final int pageRows;
  private final List<NativeArray> pages = new ArrayList<>();

  /** For each batch, its partition, its rows, and its place among the rows of all pages. */
  private int[] targets = new int[1];

  private int[] counts = new int[1];
  private int[] places = new int[1];
  private int batches;
  private int end;

  BatchBuffer(Memory memory, int width, int vectorRows) {
    this.memory = memory;
    this.width = width;
    pageRows = VECTORS_OF_A_PAGE * vectorRows;
  }

  /** Adds at most a vector of rows. */
  void add(int partition, long[][] rows, int first, int count) {
    if (batches == targets.length) {
      targets = Arrays.copyOf(targets, 2 * batches);
      counts = Arrays.copyOf(counts, 2 * batches);
      places = Arrays.copyOf(places, 2 * batches);
    }
    int place = end % pageRows + count > pageRows ? Math.ceilDiv(end, pageRows) * pageRows : end;
    if (place / pageRows == pages.size()) {
      pages.add(new NativeArray(memory));
    }
    NativeArray page = pages.get(place / pageRows);
    // Most runs are short, so the first page grows as it is filled.
    page.reserve(width * (place < pageRows ? place + count : pageRows));
    for (int column = 0; column < width; column++) {
      page.write(place % pageRows * width + column * count, rows[column], first, count);
    }
    targets[batches] = partition;
    counts[batches] = count;
    places[batches++] = place;
    end = place + count;
  }

  /** About how many rows it has. */
  int rows() {
    return end;
  }

  /** About what it has taken, at the most, since it was last closed. */
  long bytes() {
    return (long) pages.size() * pageRows * width * Long.BYTES;
  }

  /** The batches by partition. {@code ends} is told where each partition's end among them. */
  int[] inOrder(int[] ends) {
    int[] order = new int[batches];
    SelectionVectors.sort(targets, batches, order, ends);
    return order;
  }

  int rowsOf(int batch) {
    return counts[batch];
  }

  /**
   * Copies so many of a batch's rows, from the {@code first}, to the columns from {@code at} on.
   */
  void read(int batch, int first, int count, long[][] into, int at) {
    NativeArray page = pages.get(places[batch] / pageRows);
    int start = places[batch] % pageRows * width + first;
    for (int column = 0; column < width; column++) {
      page.read(start + column * counts[batch], count, into[column], at);
    }
  }

  /** Forgets the batches, and keeps the memory. */
  void clear() {
    batches = 0;
    end = 0;
  }

  /** It may be used again. */
  @Override
  public void close() {
    clear();
    pages.forEach(NativeArray::close);
    pages.clear();
  }
}
