package org.accrete.runtime.state;

import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.table.KeyColumns;

/**
 * Gathers rows, and gives them back in passes, each roughly in the order of their keys' hashes.
 * That is the order of an index and of the state beside it, so a pass meets each page once and in
 * turn. In arrival order every row would miss the processor's table of pages several times.
 *
 * <p>A row is written once, to the <em>bin</em> for its range of hashes. A bin is a stack of small
 * chunks, of which only the top one may have room. The bins are emptied in turn, round and round,
 * and a pass lasts for as many rows as there were when it began.
 */
final class HashOrderedBuffer implements AutoCloseable {
  /** Order within a vector gains nothing, and more bins' tops would not stay in the cache. */
  private static final int MOST_BINS = 128;

  private static final int VECTORS_OF_KEYS_PER_BIN = 16;
  private static final int CHUNKS_PER_VECTOR = 16;

  private final KeyColumns key;
  private final int width;
  private final ScratchBuffers scratch;
  private final int chunkBits;

  /** A row's values are adjacent. Chunk 0 is never used, so that 0 can stand for none. */
  private final NativeArray chunks;

  /** For each chunk, where its bin ended before it, or else the next chunk that is free. */
  private final NativeArray links;

  /** For each bin, the number after its last row's, or 0 if it is empty. */
  private final int[] ends;

  private int lastChunk;
  private int freeChunk;
  private int size;

  /** The bin that the pass has reached. */
  private int position;

  private int leftInPass;

  private long leastHash = Long.MAX_VALUE;
  private long greatestHash;

  /** For an index of so many keys. */
  HashOrderedBuffer(List<Type> types, int keyWidth, int keys, ScratchBuffers scratch) {
    this.scratch = scratch;
    key = KeyColumns.leading(types, keyWidth);
    width = types.size();
    chunkBits = KeyColumns.bitsFor(Math.max(2, scratch.vectorRows / CHUNKS_PER_VECTOR));
    chunks = new NativeArray(scratch.memory);
    links = new NativeArray(scratch.memory);
    ends = new int[Math.clamp(keys / VECTORS_OF_KEYS_PER_BIN / scratch.vectorRows, 1, MOST_BINS)];
  }

  int size() {
    return size;
  }

  boolean isInPass() {
    return leftInPass > 0;
  }

  void add(long[][] columns, int count) {
    // Each bin may begin one chunk that it does not fill.
    int mostChunks = lastChunk + 1 + (count >> chunkBits) + ends.length;
    chunks.reserve(Math.toIntExact(((long) mostChunks << chunkBits) * width));
    links.reserveInts(mostChunks);
    int[] places = scratch.rows;
    findBins(columns, count, places);
    replaceBinsByPlaces(places, count);
    for (int column = 0; column < width; column++) {
      chunks.scatter(places, count, columns[column]);
      for (int i = 0; i < count; i++) {
        places[i]++;
      }
    }
    size += count;
  }

  /** The bins divide the range of the hashes so far, which soon is the partition's. */
  private void findBins(long[][] columns, int count, int[] bins) {
    long[] hashes = scratch.hashes;
    key.hashAll(columns, count, hashes);
    long least = leastHash;
    long greatest = greatestHash;
    for (int i = 0; i < count; i++) {
      hashes[i] >>>= Integer.SIZE;
      least = Math.min(least, hashes[i]);
      greatest = Math.max(greatest, hashes[i]);
    }
    leastHash = least;
    greatestHash = greatest;
    long scale = ((long) ends.length << Integer.SIZE) / (greatest - least + 1);
    for (int i = 0; i < count; i++) {
      bins[i] = (int) (((hashes[i] - least) * scale) >>> Integer.SIZE);
    }
  }

  private void replaceBinsByPlaces(int[] bins, int count) {
    int inChunk = (1 << chunkBits) - 1;
    for (int i = 0; i < count; i++) {
      int row = ends[bins[i]];
      if ((row & inChunk) == 0) {
        row = pushChunk(row);
      }
      ends[bins[i]] = row + 1;
      bins[i] = row * width;
    }
  }

  /** For a bin that ends here. Returns the new chunk's first row. */
  private int pushChunk(int end) {
    int chunk = freeChunk == 0 ? ++lastChunk : freeChunk;
    freeChunk = links.getInt(chunk);
    links.setInt(chunk, end);
    return chunk << chunkBits;
  }

  /** Removes at most a vector of rows, and says how many. */
  int take(long[][] columns) {
    leftInPass = isInPass() ? leftInPass : size;
    int count = Math.min(scratch.vectorRows, size);
    int[] places = scratch.rows;
    for (int listed = 0; listed < count; ) {
      if (ends[position] == 0) {
        position = (position + 1) % ends.length;
      } else {
        listed += pop(count - listed, places, listed);
      }
    }
    for (int column = 0; column < width; column++) {
      chunks.gather(places, count, columns[column]);
      for (int i = 0; i < count; i++) {
        places[i]++;
      }
    }
    size -= count;
    leftInPass -= count;
    return count;
  }

  /** Lists and removes rows of the present bin's top chunk, and says how many. */
  private int pop(int most, int[] places, int at) {
    int end = ends[position];
    int chunk = (end - 1) >> chunkBits;
    int first = Math.max(end - most, chunk << chunkBits);
    for (int row = first; row < end; row++) {
      places[at + row - first] = row * width;
    }
    ends[position] = first;
    if (first == chunk << chunkBits) {
      ends[position] = links.getInt(chunk);
      links.setInt(chunk, freeChunk);
      freeChunk = chunk;
    }
    return end - first;
  }

  @Override
  public void close() {
    chunks.close();
    links.close();
  }
}
