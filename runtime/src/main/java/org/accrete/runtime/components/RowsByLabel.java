package org.accrete.runtime.components;

import java.util.Arrays;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.RowList;
import org.accrete.core.query.Cancellation;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RunContext;

/**
 * Labels a stretch of vertices, and brings those of one component together, so that a run stores
 * their label once. They keep their order within the component.
 *
 * <p>Rows are dealt into buckets by the low bits of their label's place, and each bucket is then
 * sorted by counting, in the processor's cache. A bucket that is too large for that is sorted in
 * several loads, so no component can be too large. The order depends only on the rows and the
 * limits.
 */
final class RowsByLabel implements AutoCloseable {
  private static final int MOST_BUCKETS = 512;

  /** These are in the batches of the limits. */
  private static final int BATCHES_PER_LOAD = 4;

  private static final int PAGES_PER_BATCH = 128;
  private static final int BATCHES_PER_BUCKET = 2;
  private static final int FEWEST_BATCHES_PER_STRETCH = 32;

  /** With so many rows for each, the labels take little room, and a longer stretch only memory. */
  private static final int ROWS_PER_LABEL = 16;

  private final ComponentLabels labels;
  private final int keyWidth;
  private final int stretchRows;
  private final int bucketBits;
  private final int pageRows;

  /** The pages that are full, in the order in which they were filled. */
  private final NativeArray[] keys;

  private final NativeArray places;
  private int pages;

  /** Each bucket's full pages are a list. */
  private final int[] nextPages;

  private final int[] firstPages;
  private final int[] lastPages;

  /** Each bucket's last page, which is not full. */
  private final long[][] openKeys;

  private final int[] openPlaces;
  private final int[] openRows;

  private final long[][] loadedKeys;
  private final int[] loadedPlaces;
  private final int[] order;
  private final int[] starts;

  private final long[][] block;
  private final int[] found = new int[RowList.BLOCK_ROWS];

  /** For so many rows in all, which have so many columns before their component. */
  RowsByLabel(ComponentLabels labels, int keyWidth, long rows, RunContext context) {
    this.labels = labels;
    this.keyWidth = keyWidth;
    int batchRows = context.limits().batchRows();
    stretchRows = stretchRows(labels, rows, batchRows);
    bucketBits = bitsFor(Math.ceilDiv(stretchRows, BATCHES_PER_BUCKET * batchRows));
    pageRows = Math.max(2, batchRows / PAGES_PER_BATCH);
    keys = new NativeArray[keyWidth];
    Arrays.setAll(keys, _ -> new NativeArray(context.memory()));
    places = new NativeArray(context.memory());
    nextPages = new int[stretchRows / pageRows];
    firstPages = new int[1 << bucketBits];
    lastPages = new int[1 << bucketBits];
    openKeys = new long[keyWidth][pageRows << bucketBits];
    openPlaces = new int[pageRows << bucketBits];
    openRows = new int[1 << bucketBits];
    int loadRows = Math.min(stretchRows + pageRows, BATCHES_PER_LOAD * batchRows);
    loadedKeys = new long[keyWidth][loadRows];
    loadedPlaces = new int[loadRows];
    order = new int[loadRows];
    starts = new int[1 << bitsFor(Math.min(loadRows, (labels.count() >> bucketBits) + 1))];
    block = new long[keyWidth + 1][RowList.BLOCK_ROWS];
  }

  /** The memory that it takes off the heap. */
  static long bytesFor(ComponentLabels labels, int keyWidth, long rows, RunContext context) {
    return stretchRows(labels, rows, context.limits().batchRows())
        * ((long) keyWidth * Long.BYTES + Integer.BYTES);
  }

  private static int stretchRows(ComponentLabels labels, long rows, int batchRows) {
    int wanted =
        Math.clamp(
            (long) ROWS_PER_LABEL * labels.count(),
            FEWEST_BATCHES_PER_STRETCH * batchRows,
            MOST_BUCKETS * BATCHES_PER_BUCKET * batchRows);
    return Math.clamp(rows, 1, wanted);
  }

  private static int bitsFor(int values) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(values - 1);
  }

  /** The last column is a component. Rows whose component has no label are dropped. */
  void label(RowCursor rows, RowList.Sink labelled) {
    Arrays.stream(keys).forEach(column -> column.reserve(stretchRows));
    places.reserveInts(stretchRows);
    while (rows.remaining() > 0) {
      pages = 0;
      Arrays.fill(firstPages, -1);
      Arrays.fill(openRows, 0);
      rows.drainTo(this::deal, stretchRows);
      for (int bucket = 0; bucket < openRows.length; bucket++) {
        empty(bucket, labelled);
      }
    }
  }

  private void deal(long[][] columns, int count) {
    labels.find(columns[keyWidth], count, found);
    long[] vertices = columns[0];
    long[] openVertices = openKeys[0];
    for (int i = 0; i < count; i++) {
      int place = found[i];
      if (place >= 0) {
        int bucket = place & (openRows.length - 1);
        int filled = openRows[bucket]++;
        int at = bucket * pageRows + filled;
        openPlaces[at] = place;
        openVertices[at] = vertices[i];
        for (int column = 1; column < keyWidth; column++) {
          openKeys[column][at] = columns[column][i];
        }
        if (filled + 1 == pageRows) {
          closePage(bucket);
        }
      }
    }
  }

  private void closePage(int bucket) {
    int page = pages++;
    for (int column = 0; column < keyWidth; column++) {
      keys[column].write(page * pageRows, openKeys[column], bucket * pageRows, pageRows);
    }
    for (int i = 0; i < pageRows; i++) {
      places.setInt(page * pageRows + i, openPlaces[bucket * pageRows + i]);
    }
    if (firstPages[bucket] < 0) {
      firstPages[bucket] = page;
    } else {
      nextPages[lastPages[bucket]] = page;
    }
    lastPages[bucket] = page;
    nextPages[page] = -1;
    openRows[bucket] = 0;
  }

  private void empty(int bucket, RowList.Sink labelled) {
    int loaded = 0;
    for (int page = firstPages[bucket]; page >= 0; page = nextPages[page]) {
      for (int column = 0; column < keyWidth; column++) {
        keys[column].read(page * pageRows, pageRows, loadedKeys[column], loaded);
      }
      for (int i = 0; i < pageRows; i++) {
        loadedPlaces[loaded + i] = places.getInt(page * pageRows + i);
      }
      loaded += pageRows;
      if (loaded + pageRows > loadedPlaces.length) {
        sortAndLabel(loaded, labelled);
        loaded = 0;
      }
    }
    int open = openRows[bucket];
    for (int column = 0; column < keyWidth; column++) {
      System.arraycopy(openKeys[column], bucket * pageRows, loadedKeys[column], loaded, open);
    }
    System.arraycopy(openPlaces, bucket * pageRows, loadedPlaces, loaded, open);
    sortAndLabel(loaded + open, labelled);
  }

  private void sortAndLabel(int loaded, RowList.Sink labelled) {
    Cancellation.check();
    sort(loaded);
    for (int from = 0; from < loaded; from += RowList.BLOCK_ROWS) {
      int count = Math.min(RowList.BLOCK_ROWS, loaded - from);
      for (int column = 0; column < keyWidth; column++) {
        gather(loadedKeys[column], from, count, block[column]);
      }
      for (int i = 0; i < count; i++) {
        found[i] = loadedPlaces[order[from + i]];
      }
      labels.gather(found, count, block[keyWidth]);
      labelled.add(block, count);
    }
  }

  /** If the labels outnumber the counters, some share one, and their rows stay mixed. */
  private void sort(int loaded) {
    int mask = starts.length - 1;
    Arrays.fill(starts, 0);
    for (int i = 0; i < loaded; i++) {
      starts[(loadedPlaces[i] >> bucketBits) & mask]++;
    }
    for (int counter = 0, before = 0; counter < starts.length; counter++) {
      int counted = starts[counter];
      starts[counter] = before;
      before += counted;
    }
    for (int i = 0; i < loaded; i++) {
      order[starts[(loadedPlaces[i] >> bucketBits) & mask]++] = i;
    }
  }

  private void gather(long[] values, int from, int count, long[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = values[order[from + i]];
    }
  }

  @Override
  public void close() {
    Arrays.stream(keys).forEach(NativeArray::close);
    places.close();
  }
}
