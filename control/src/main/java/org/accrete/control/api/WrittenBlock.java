package org.accrete.control.api;

import java.util.concurrent.CompletableFuture;

/**
 * A block whose rows are on disk, so that their memory may be used again.
 *
 * @param recorded completes once the block counts as part of its load
 */
public record WrittenBlock(CompletableFuture<Void> recorded) {
  /** A block that the load had already. */
  public static WrittenBlock known() {
    return new WrittenBlock(CompletableFuture.completedFuture(null));
  }
}
