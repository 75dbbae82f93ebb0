package org.accrete.runtime.exchange;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.ObjIntConsumer;

/**
 * Lets the workers of one node send their rows of one stage and epoch together, in one frame for
 * each receiver. Safe for any thread.
 *
 * <p>A worker <i>calls</i> a departure. Every worker that holds rows then <i>boards</i> its frames
 * at the end of its next step, and the last one sends them all. Nobody blocks, and the frames that
 * wait here already count as in transit.
 */
public final class Departures {
  private final List<Runnable> wakers;
  private final AtomicLongArray heldRows;

  /** The same as {@link #awaited}, for reading without the lock. */
  private final AtomicIntegerArray called;

  private final BitSet awaited = new BitSet();
  private Map<Integer, List<byte[]>> boarded = new TreeMap<>();

  /** {@code wakers} has one entry for each worker. */
  public Departures(List<Runnable> wakers) {
    this.wakers = wakers;
    heldRows = new AtomicLongArray(wakers.size());
    called = new AtomicIntegerArray(wakers.size());
  }

  /** Notes how many rows the worker has taken since it last boarded. */
  public void hold(int worker, long rows) {
    heldRows.lazySet(worker, rows);
  }

  /** How many rows all the workers hold. */
  public long heldRows() {
    long rows = 0;
    for (int worker = 0; worker < heldRows.length(); worker++) {
      rows += heldRows.get(worker);
    }
    return rows;
  }

  public boolean awaits(int worker) {
    return called.get(worker) != 0;
  }

  /** Begins a departure, or has the caller join the one that has begun. */
  public synchronized void call(int caller) {
    boolean begins = awaited.isEmpty();
    for (int worker = 0; worker < wakers.size(); worker++) {
      if (worker == caller || (begins && heldRows.get(worker) > 0)) {
        awaited.set(worker);
        called.set(worker, 1);
        if (worker != caller) {
          wakers.get(worker).run();
        }
      }
    }
  }

  /** Takes the worker's frames by member. If no other worker is awaited, all are posted. */
  void board(int worker, Map<Integer, byte[]> frames, ObjIntConsumer<byte[]> post) {
    Map<Integer, List<byte[]>> leaving;
    synchronized (this) {
      frames.forEach(
          (member, frame) -> boarded.computeIfAbsent(member, _ -> new ArrayList<>()).add(frame));
      heldRows.set(worker, 0);
      called.set(worker, 0);
      awaited.clear(worker);
      if (!awaited.isEmpty() || boarded.isEmpty()) {
        return;
      }
      leaving = boarded;
      boarded = new TreeMap<>();
    }
    leaving.forEach((member, parts) -> post.accept(FrameCodec.join(parts), member));
  }
}
