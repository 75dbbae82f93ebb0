package org.accrete.cluster.routes;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.accrete.control.api.Refusal;
import org.accrete.language.program.ProgramError;

/** Waiting, on a request's own thread, for the node's service. */
final class Futures {
  private Futures() {}

  static <T> T await(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw cause instanceof ProgramError error ? error : Refusal.of(cause);
    } catch (InterruptedException e) {
      throw stopping();
    }
  }

  static Refusal stopping() {
    Thread.currentThread().interrupt();
    return Refusal.unavailable("this node is stopping");
  }
}
