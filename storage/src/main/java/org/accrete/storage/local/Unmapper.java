package org.accrete.storage.local;

import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Gets back the space of files that were deleted while mapped.
 *
 * <p>Only the collector can prove that nobody reads a mapping any more, and a node that keeps its
 * data off the heap may not collect for hours. So it is asked to, less and less often while that
 * frees nothing.
 */
final class Unmapper {
  private static final long MOST_WASTED_BYTES = 64 << 20;
  private static final int MOST_WASTED_DIVISOR = 64;

  /** A mapping also takes one of the kernel's limited slots. */
  private static final long LEAST_BYTES_PER_MAPPING = 16 << 10;

  private static final int LONGEST_PAUSE_SECONDS = 120;

  private record Mapping(WeakReference<MemorySegment.Scope> scope, long bytes) {}

  private final long worthwhileBytes;
  private final Map<String, Mapping> live = new HashMap<>();
  private final List<Mapping> orphans = new ArrayList<>();
  private volatile long orphanedBytes;
  private long bytesSinceCollection;
  private int pauseSeconds = 1;
  private int waitedSeconds;
  private boolean scheduled;

  Unmapper(long diskBytes) {
    worthwhileBytes = Math.min(MOST_WASTED_BYTES, diskBytes / MOST_WASTED_DIVISOR);
  }

  /** What deleted files still take. */
  long orphanedBytes() {
    return orphanedBytes;
  }

  synchronized void mapped(String name, MemorySegment segment) {
    deleted(name);
    long bytes = Math.max(LEAST_BYTES_PER_MAPPING, segment.byteSize());
    live.put(name, new Mapping(new WeakReference<>(segment.scope()), bytes));
  }

  synchronized void renamed(String from, String to) {
    deleted(to);
    Optional.ofNullable(live.remove(from)).ifPresent(mapping -> live.put(to, mapping));
  }

  synchronized void deleted(String name) {
    Mapping orphan = live.remove(name);
    if (orphan != null) {
      orphans.add(orphan);
      orphanedBytes = orphanedBytes + orphan.bytes();
      bytesSinceCollection += orphan.bytes();
      lookLater();
    }
  }

  private synchronized void lookLater() {
    if (!scheduled && orphanedBytes >= worthwhileBytes) {
      scheduled = true;
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(this::look);
    }
  }

  private void look() {
    if (isCollectionDue()) {
      System.gc();
    }
    synchronized (this) {
      forgetCollected();
      scheduled = false;
      lookLater();
    }
  }

  private synchronized boolean isCollectionDue() {
    forgetCollected();
    if (bytesSinceCollection >= worthwhileBytes) {
      pauseSeconds = 1;
    }
    if (orphanedBytes < worthwhileBytes || ++waitedSeconds < pauseSeconds) {
      return false;
    }
    pauseSeconds = Math.min(LONGEST_PAUSE_SECONDS, 2 * pauseSeconds);
    waitedSeconds = 0;
    bytesSinceCollection = 0;
    return true;
  }

  private synchronized void forgetCollected() {
    orphans.removeIf(orphan -> orphan.scope().refersTo(null));
    orphanedBytes = orphans.stream().mapToLong(Mapping::bytes).sum();
  }
}
