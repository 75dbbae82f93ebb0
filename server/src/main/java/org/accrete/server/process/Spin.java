package org.accrete.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** For how long a speed test's threads ran, and for how long they could not even ask to. */
record Spin(long ranNanos, long stoppedNanos) {
  static final Spin NONE = new Spin(0, 0);

  /** Of the calling thread, which has been spinning since it started. */
  static Spin ofThisThread(long ranNanos, long elapsedNanos) {
    long runnableNanos = runnableNanos();
    return new Spin(ranNanos, runnableNanos == 0 ? 0 : Math.max(0, elapsedNanos - runnableNanos));
  }

  Spin plus(Spin other) {
    return new Spin(ranNanos + other.ranNanos, stoppedNanos + other.stoppedNanos);
  }

  /**
   * A busy node's own threads lower the share that the test's threads get, and raise the process's
   * share. The geometric mean of the two hardly depends on how busy it is. Being stopped and
   * continued takes processor time too, so the process's share counts only as far as it could run.
   */
  double speed(long processNanos, double offeredNanos) {
    double ofProcess =
        Math.max((double) ranNanos, processNanos * (1 - stoppedNanos / offeredNanos));
    return Math.min(1, Math.sqrt(ranNanos * ofProcess) / offeredNanos);
  }

  /** For how long this thread has run or waited for a processor; 0 if the system does not say. */
  private static long runnableNanos() {
    try {
      String figures = Files.readString(Path.of("/proc/thread-self/schedstat"));
      return Stream.of(figures.split(" ", 3)).limit(2).mapToLong(Long::parseLong).sum();
    } catch (IOException _) {
      return 0;
    }
  }
}
