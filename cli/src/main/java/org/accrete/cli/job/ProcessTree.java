package org.accrete.cli.job;

import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A child process. Closing ends it and its descendants, by force if they do not go when asked. */
record ProcessTree(Process root) implements AutoCloseable {
  static final Duration TIME_TO_EXIT = Duration.ofSeconds(15);

  static ProcessTree start(ProcessBuilder builder) throws IOException {
    return new ProcessTree(builder.redirectInput(new File("/dev/null")).start());
  }

  @Override
  public void close() {
    if (!root.isAlive()) {
      return;
    }
    List<ProcessHandle> all =
        Stream.concat(Stream.of(root.toHandle()), root.descendants()).toList();
    all.forEach(ProcessHandle::destroy);
    CompletableFuture.allOf(
            all.stream().map(ProcessHandle::onExit).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, TIME_TO_EXIT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    all.forEach(ProcessHandle::destroyForcibly);
    root.onExit().join();
  }
}
