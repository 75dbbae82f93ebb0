package org.accrete.server.routes;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.accrete.compiler.program.ProgramError;
import org.accrete.control.api.Refusal;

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
