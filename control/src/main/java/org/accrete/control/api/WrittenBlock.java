package org.accrete.control.api;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A block whose rows are on disk, so that their memory may be used again.
 *
 * @param recording has the leader told of it, with the other blocks that this node has written
 */
public record WrittenBlock(Supplier<CompletableFuture<Void>> recording) {
  /** A block that the load had already. */
  public static WrittenBlock known() {
    return new WrittenBlock(() -> CompletableFuture.completedFuture(null));
  }

  /** Must be called for every block. The future completes once it counts as part of its load. */
  public CompletableFuture<Void> recorded() {
    return recording.get();
  }
}
