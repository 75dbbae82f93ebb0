package org.accrete.core.env;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** What {@link CompletableFuture} lacks. */
public final class FutureLists {
  private FutureLists() {}

  /** As {@link CompletableFuture#join}, but an {@link Error} is thrown as it is. */
  public static <T> T resultOf(CompletableFuture<T> future) {
    if (future.state() == Future.State.FAILED && future.exceptionNow() instanceof Error error) {
      throw error;
    }
    return future.join();
  }

  /** The results in order, or a failure, once every future has ended. */
  public static <T> CompletableFuture<List<T>> allOf(List<CompletableFuture<T>> futures) {
    List<CompletableFuture<T>> all = List.copyOf(futures);
    return CompletableFuture.allOf(all.toArray(CompletableFuture[]::new))
        .thenApply(_ -> all.stream().map(CompletableFuture::join).toList());
  }
}
