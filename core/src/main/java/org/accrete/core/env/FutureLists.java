package org.accrete.core.env;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What {@link CompletableFuture} lacks. */
public final class FutureLists {
  private FutureLists() {}

  /** The results in order, or a failure, once every future has ended. */
  public static <T> CompletableFuture<List<T>> allOf(List<CompletableFuture<T>> futures) {
    List<CompletableFuture<T>> all = List.copyOf(futures);
    return CompletableFuture.allOf(all.toArray(CompletableFuture[]::new))
        .thenApply(_ -> all.stream().map(CompletableFuture::join).toList());
  }
}
