package org.accrete.control.leadership;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;

/** A request that the leader has begun on. It is asked for its reply at each step. */
public interface DeferredReply {
  /** The reply, or nothing yet. May throw a {@link Refusal}. */
  Optional<LeaderReply> poll();

  static DeferredReply of(LeaderReply reply) {
    return () -> Optional.of(reply);
  }

  /** Replies once the computation is done, and refuses if it fails. */
  static <T> DeferredReply after(CompletableFuture<T> computation, Function<T, LeaderReply> reply) {
    return () -> {
      if (computation.isCompletedExceptionally()) {
        throw Refusal.of(computation.exceptionNow());
      }
      return computation.isDone()
          ? Optional.of(reply.apply(computation.resultNow()))
          : Optional.empty();
    };
  }

  /** Waits no longer than this, and then gives the other reply. */
  default DeferredReply within(
      WorkingState workingState, long millis, Supplier<LeaderReply> otherwise) {
    long deadline = workingState.millis() + millis;
    return () ->
        poll()
            .or(() ->
                workingState.millis() >= deadline
                    ? Optional.of(otherwise.get())
                    : Optional.empty());
  }
}
