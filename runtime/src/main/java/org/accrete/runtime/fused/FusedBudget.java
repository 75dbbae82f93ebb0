package org.accrete.runtime.fused;

import org.accrete.core.columns.RowBlock;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.Reservation;

/**
 * What one attempt has left to spend. A query that proves large wastes its attempt, so the budget
 * comes to about as much time as two or three stages take when they have nothing to do.
 */
final class FusedBudget implements AutoCloseable {
  private static final int WORK_PER_ROW = 32;
  private static final int VALUES_PER_ROW = 32;
  private static final int KEY_VALUES_PER_ROW = 2;
  private static final int MOST_ROUND_TRIPS = 2_048;

  /** A fetched row counts once for each so many columns. */
  private static final int COLUMNS_PER_ROW = 6;

  private static final long MOST_HEAP_BYTES = 32 << 20;
  private static final long HEAP_STEP_BYTES = 1 << 20;

  private final Reservation heap;
  private final int rows;
  private long fetchedRows;
  private long keyValues;
  private long work;
  private long values;
  private long heapBytes;
  private int roundTrips;

  FusedBudget(int rows, HeapBudget heapBudget) {
    this.rows = rows;
    heap = heapBudget.lease();
  }

  /** How many more rows of this width may be fetched. */
  int rowsLeft(int width) {
    return (int) (rows - fetchedRows) / weight(width);
  }

  void fetched(int count, int width) {
    fetchedRows += (long) count * weight(width);
    if (fetchedRows > rows) {
      throw readsTooMuch();
    }
  }

  /** Keys cost as much to send and to look for as rows do, even if they have none. */
  void askedFor(RowBlock keys) {
    keyValues += (long) keys.rows() * keys.types().size() + keys.textBytes() / Long.BYTES;
    if (keyValues > (long) rows * KEY_VALUES_PER_ROW) {
      throw readsTooMuch();
    }
  }

  static GivenUp readsTooMuch() {
    return GivenUp.because("it reads too many rows");
  }

  void worked(int amount) {
    work += amount;
    require(work <= (long) rows * WORK_PER_ROW, "it joins too many rows");
  }

  /** Counts values that enter a store or wait for a fetch, or, if negative, cease to wait. */
  void hold(long more) {
    values += more;
    require(values <= (long) rows * VALUES_PER_ROW, "it derives too many rows");
  }

  void beginRoundTrip() {
    require(++roundTrips <= MOST_ROUND_TRIPS, "its recursion is too deep");
  }

  void takeHeap(long bytes) {
    heapBytes += bytes;
    require(
        heapBytes <= heap.bytes()
            || (heapBytes <= MOST_HEAP_BYTES && heap.tryResize(heapBytes + HEAP_STEP_BYTES)),
        "its symbols and rules take too much of the heap");
  }

  long work() {
    return work;
  }

  int roundTrips() {
    return roundTrips;
  }

  private static int weight(int width) {
    return Math.max(1, Math.ceilDiv(width, COLUMNS_PER_ROW));
  }

  private static void require(boolean holds, String reason) {
    if (!holds) {
      throw GivenUp.because(reason);
    }
  }

  @Override
  public void close() {
    heap.close();
  }
}
