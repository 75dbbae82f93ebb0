package org.accrete.server.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** The successor's side of {@link Replacement}: whether it has been told to drop its log. */
final class SuccessorReset {
  private long token = ThreadLocalRandom.current().nextLong();
  private CompletableFuture<Void> dropped = CompletableFuture.completedFuture(null);

  synchronized byte[] token() {
    return ByteBuffer.allocate(Long.BYTES).putLong(token).array();
  }

  /** Called before each vote, entry or snapshot is taken. Throws if the log is to be dropped. */
  synchronized void noteUse() throws IOException {
    token++;
    if (!dropped.isDone()) {
      throw new IOException("this node is dropping its old log");
    }
  }

  /** The future is for the thread that owns the log to complete. */
  synchronized CompletableFuture<Void> request(byte[] seen) throws IOException {
    if (!Arrays.equals(seen, token())) {
      throw new IOException("other coordinators are using its log");
    }
    noteUse();
    dropped = new CompletableFuture<>();
    return dropped;
  }

  synchronized Optional<CompletableFuture<Void>> requested() {
    return Optional.of(dropped).filter(future -> !future.isDone());
  }
}
