package org.accrete.core.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.accrete.core.memory.Memory;

/**
 * Rows off the heap in pages, each column of a page by itself. Only the first page starts small.
 */
final class ColumnPages implements AutoCloseable {
  final int width;
  final int pageRows;

  /** Whether the rows are a copy that is read once, and may be destroyed by that. */
  final boolean isScratch;

  private final Memory memory;
  private final List<NarrowArray[]> pages = new ArrayList<>();
  private long rows;
  private long bytes;

  ColumnPages(int width, int pageRows, Memory memory) {
    this(width, pageRows, memory, false);
  }

  private ColumnPages(int width, int pageRows, Memory memory, boolean isScratch) {
    this.isScratch = isScratch;
    this.width = width;
    this.pageRows = pageRows;
    this.memory = memory;
  }

  ColumnPages newScratch() {
    return new ColumnPages(width, pageRows, memory, true);
  }

  long rows() {
    return rows;
  }

  /** What the rows took when they were appended. */
  long bytes() {
    return bytes;
  }

  int pages() {
    return pages.size();
  }

  int rowsIn(int page) {
    return (int) Math.min(pageRows, rows - (long) page * pageRows);
  }

  NarrowArray column(int page, int column) {
    return pages.get(page)[column];
  }

  void read(int column, int firstRow, int count, long[] out) {
    Objects.checkFromIndexSize(firstRow, count, rows);
    for (int done = 0, some; done < count; done += some) {
      int at = (firstRow + done) % pageRows;
      some = Math.min(count - done, pageRows - at);
      column((firstRow + done) / pageRows, column).read(at, some, out, done);
    }
  }

  void append(long[][] columns, int count) {
    for (int done = 0, some; done < count; done += some, rows += some) {
      int page = (int) (rows / pageRows);
      int at = (int) (rows % pageRows);
      if (page == pages.size()) {
        NarrowArray[] arrays = new NarrowArray[width];
        Arrays.setAll(
            arrays,
            column ->
                new NarrowArray(
                    memory,
                    page == 0 ? NarrowArray.LEAST_WIDTH : column(page - 1, column).width()));
        pages.add(arrays);
      }
      some = Math.min(count - done, pageRows - at);
      int room = page > 0 ? pageRows : Math.min(pageRows, 1 << KeyColumns.bitsFor(at + some));
      for (int column = 0; column < width; column++) {
        NarrowArray values = column(page, column);
        bytes -= (long) at * values.width();
        values.append(columns[column], done, some, room);
        bytes += (long) (at + some) * values.width();
      }
    }
  }

  @Override
  public void close() {
    pages.stream().flatMap(Arrays::stream).forEach(NarrowArray::close);
    pages.clear();
    rows = 0;
    bytes = 0;
  }
}
