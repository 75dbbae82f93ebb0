package org.accrete.runtime.output;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Bounds the memory of the table files that a node is building or copying. Files are built faster
 * than the network takes them away, so without a bound all of a stage's files would be in memory at
 * once, beside the rows that they were made from. Safe for any thread.
 *
 * <p>One file may always go ahead, and a small one never waits. The queue holds at most one entry
 * for each store of each partition.
 *
 * <p>It also hands the files to the node's threads a few at a time, so that the runs of checkpoints
 * and the backups' merges do not wait for a whole seal.
 */
public final class SealQueue {
  private static final int MEMORY_DIVISOR = 3;
  private static final int SMALL_DIVISOR = 64;

  /** One file's claim on the memory. */
  final class Reservation {
    final CompletableFuture<Void> granted = new CompletableFuture<>();
    private long bytes;

    private Reservation(long bytes) {
      this.bytes = bytes;
    }

    /** Once it is granted, says what it now needs. Zero gives it up. */
    void resize(long needed) {
      synchronized (SealQueue.this) {
        reservedBytes += needed - bytes;
        bytes = needed;
      }
      grantWhatFits();
    }
  }

  private final LongSupplier roomBytes;
  private final Deque<Reservation> waiting = new ArrayDeque<>();
  private final Deque<Runnable> unstarted = new ArrayDeque<>();
  private int freeThreads;
  private long reservedBytes;

  public SealQueue(LongSupplier roomBytes, int threads) {
    this.roomBytes = roomBytes;
    freeThreads = threads;
  }

  /** Whether all its threads are building files, or some file waits for memory. */
  public synchronized boolean isBusy() {
    return freeThreads == 0 || !waiting.isEmpty();
  }

  /** Has the executor run the task once one of the queue's threads is free. */
  void execute(Executor compute, Runnable task) {
    Runnable inTurn =
        () -> {
          try {
            task.run();
          } finally {
            startNext(1);
          }
        };
    synchronized (this) {
      unstarted.add(() -> compute.execute(inTurn));
    }
    startNext(0);
  }

  private void startNext(int freedThreads) {
    Runnable start;
    synchronized (this) {
      freeThreads += freedThreads;
      if (freeThreads == 0 || unstarted.isEmpty()) {
        return;
      }
      freeThreads--;
      start = unstarted.removeFirst();
    }
    start.run();
  }

  Reservation reserve(long bytes) {
    Reservation reservation = new Reservation(bytes);
    synchronized (this) {
      if (isSmall(reservation)) {
        waiting.addFirst(reservation);
      } else {
        waiting.addLast(reservation);
      }
    }
    grantWhatFits();
    return reservation;
  }

  private void grantWhatFits() {
    List<Reservation> granted = new ArrayList<>();
    synchronized (this) {
      while (!waiting.isEmpty() && fits(waiting.getFirst())) {
        reservedBytes += waiting.getFirst().bytes;
        granted.add(waiting.removeFirst());
      }
    }
    granted.forEach(reservation -> reservation.granted.complete(null));
  }

  private boolean fits(Reservation next) {
    return reservedBytes == 0
        || isSmall(next)
        || reservedBytes + next.bytes <= roomBytes.getAsLong() / MEMORY_DIVISOR;
  }

  private boolean isSmall(Reservation reservation) {
    return reservation.bytes <= roomBytes.getAsLong() / SMALL_DIVISOR;
  }
}
