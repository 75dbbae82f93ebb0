package org.accrete.control.planning;

import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.util.function.BooleanSupplier;

/**
 * Tells a slow plan that the heap is full, before any thread fails for want of it.
 *
 * <p>What a plan keeps cannot be counted. But the collector clears every soft reference before it
 * throws an {@link OutOfMemoryError}, and keeps one that is in use until about then. So the loss of
 * the reserve is the warning, and its bytes let the node go on until the plan has stopped.
 */
final class HeapReserve {
  private static final int BYTES = (int) Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 12);

  private Reference<byte[]> reserve = new SoftReference<>(null);

  /** Returns a test of whether the heap has been full since this call. */
  synchronized BooleanSupplier watch() {
    if (reserve.get() == null) {
      reserve = new SoftReference<>(new byte[BYTES]);
    }
    Reference<byte[]> watched = reserve;
    return () -> watched.get() == null;
  }
}
