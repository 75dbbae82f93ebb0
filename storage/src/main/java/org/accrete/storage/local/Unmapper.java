package org.accrete.storage.local;

import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private static final long WORTHWHILE_BYTES = 64 << 20;

  /** A mapping also takes one of the kernel's limited slots. */
  private static final long LEAST_BYTES_PER_MAPPING = 16 << 10;

  private static final int FIRST_DELAY_SECONDS = 3;
  private static final int LONGEST_DELAY_SECONDS = 120;

  private record Mapping(WeakReference<MemorySegment.Scope> scope, long bytes) {}

  private final Map<String, Mapping> live = new HashMap<>();
  private final List<Mapping> orphans = new ArrayList<>();
  private long orphanedBytes;
  private boolean scheduled;

  synchronized void mapped(String name, MemorySegment segment) {
    deleted(name);
    long bytes = Math.max(LEAST_BYTES_PER_MAPPING, segment.byteSize());
    live.put(name, new Mapping(new WeakReference<>(segment.scope()), bytes));
  }

  synchronized void deleted(String name) {
    Mapping orphan = live.remove(name);
    if (orphan != null) {
      orphans.add(orphan);
      orphanedBytes += orphan.bytes();
      if (!scheduled && orphanedBytes >= WORTHWHILE_BYTES) {
        scheduled = true;
        collectAfter(FIRST_DELAY_SECONDS);
      }
    }
  }

  private void collectAfter(int seconds) {
    CompletableFuture.delayedExecutor(seconds, TimeUnit.SECONDS)
        .execute(() -> {
          if (isWorthCollecting()) {
            System.gc();
            collectAfter(Math.min(LONGEST_DELAY_SECONDS, 2 * seconds));
          }
        });
  }

  private synchronized boolean isWorthCollecting() {
    orphans.removeIf(orphan -> orphan.scope().refersTo(null));
    orphanedBytes = orphans.stream().mapToLong(Mapping::bytes).sum();
    scheduled = orphanedBytes >= WORTHWHILE_BYTES;
    return scheduled;
  }
}
