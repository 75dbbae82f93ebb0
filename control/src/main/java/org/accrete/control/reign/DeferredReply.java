package org.accrete.control.reign;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.Reply;

/** A request that the leader has begun on. It is asked for its reply at each step. */
public interface DeferredReply {
  /** The reply, or nothing yet. May throw a {@link Refusal}. */
  Optional<Reply> poll();

  static DeferredReply of(Reply reply) {
    return () -> Optional.of(reply);
  }

  /** Replies once the computation is done, and refuses if it fails. */
  static <T> DeferredReply after(CompletableFuture<T> computation, Function<T, Reply> reply) {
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
  default DeferredReply within(Journal journal, long millis, Supplier<Reply> otherwise) {
    long deadline = journal.millis() + millis;
    return () ->
        poll()
            .or(() ->
                journal.millis() >= deadline ? Optional.of(otherwise.get()) : Optional.empty());
  }
}
