package org.accrete.control.planning;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * Tells a slow plan that the heap is full, before any thread fails for want of it.
 *
 * <p>What a plan keeps cannot be counted. But the collector clears every soft reference before it
 * throws an {@link OutOfMemoryError}, and keeps one that is in use until about then. So the loss of
 * the reserve is the warning, and its bytes let the node go on until the plan has stopped.
 *
 * <p>Anybody may have filled the heap. What the plan kept is the difference between the live bytes
 * before and after its stack unwinds, but no more than its thread has allocated. Before a plan is
 * blamed, the heap must also have grown just when the plan allocated.
 */
final class HeapReserve {
  private static final int BYTES = (int) Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 12);

  private final Lock measuring = new ReentrantLock();
  private Reference<byte[]> reserve = new SoftReference<>(null);

  /** Returns a test of whether the heap has been full since this call. */
  synchronized BooleanSupplier watch() {
    if (reserve.get() == null) {
      try {
        reserve = new SoftReference<>(new byte[BYTES]);
      } catch (OutOfMemoryError _) {
        return () -> true;
      }
    }
    Reference<byte[]> watched = reserve;
    return () -> watched.get() == null;
  }

  /**
   * Measures what one run of a plan keeps. Plans take turns, so that none is blamed for another.
   */
  final class Measurement {
    private long allocatedBefore = allocatedBytes();
    private boolean begun;
    private long bytesWithPlan;
    private boolean follows;
    private long sampledOwnBytes;
    private long sampledLiveBytes;

    /** By how much the heap has grown while the plan allocated as much. */
    private long grownBytes;

    /**
     * For each check of a run that may be the last. Whenever the plan's allocations have doubled,
     * sees whether the heap has grown with them, until that is beyond doubt.
     */
    void followGrowth() {
      if (!follows) {
        follows = true;
        sampledLiveBytes = liveBytesBesideTheReserve();
      } else if (grownBytes <= BYTES && ownBytes() > Math.max(BYTES, 2 * sampledOwnBytes)) {
        sample(liveBytesBesideTheReserve());
      }
    }

    private void sample(long liveBytes) {
      long own = ownBytes();
      grownBytes += Math.max(0, Math.min(liveBytes - sampledLiveBytes, own - sampledOwnBytes));
      sampledOwnBytes = own;
      sampledLiveBytes = liveBytes;
    }

    private long ownBytes() {
      return allocatedBytes() - allocatedBefore;
    }

    /** As {@link HeapReserve#watch}. The reserve that it may allocate is not the plan's. */
    BooleanSupplier watch() {
      long before = allocatedBytes();
      BooleanSupplier isFull = HeapReserve.this.watch();
      allocatedBefore += allocatedBytes() - before;
      return isFull;
    }

    @SuppressWarnings("LockNotBeforeTry") // Held while the stack unwinds, until close().
    void beforeUnwinding() {
      if (!begun) {
        measuring.lock();
        begun = true;
        bytesWithPlan = liveBytes();
      }
    }

    boolean planKeptMoreThanTheReserve() {
      sample(bytesWithPlan);
      return grownBytes > BYTES && bytesWithPlan - liveBytes() > BYTES;
    }

    void close() {
      if (begun) {
        measuring.unlock();
      }
    }
  }

  private synchronized long liveBytesBesideTheReserve() {
    return liveBytes() - (reserve.refersTo(null) ? 0 : BYTES);
  }

  /** Whether a plan that keeps no more than the reserve would fit now. */
  static boolean hasRoom() {
    return Runtime.getRuntime().maxMemory() - liveBytes() > 2L * BYTES;
  }

  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }

  private static long liveBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
