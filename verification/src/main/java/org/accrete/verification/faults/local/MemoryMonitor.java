package org.accrete.verification.faults.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.accrete.verification.faults.history.Event.MemoryMeasured;
import org.accrete.verification.faults.history.Recorder;

/** Watches the nodes' processes, and records each new high of their anonymous memory. */
public final class MemoryMonitor implements AutoCloseable {
  private static final Duration BETWEEN_MEASUREMENTS = Duration.ofMillis(200);

  private final Recorder recorder;
  private final long allowed;
  private final Map<Long, Long> peaks = new HashMap<>();
  private final Thread watcher;

  /** The nodes are this process's children, and each is allowed so many bytes. */
  public MemoryMonitor(Recorder recorder, long allowed) {
    this.recorder = recorder;
    this.allowed = allowed;
    this.watcher = Thread.ofPlatform().daemon().start(this::watch);
  }

  @Override
  public void close() {
    watcher.interrupt();
  }

  private void watch() {
    try {
      while (true) {
        ProcessHandle.current().children().forEach(node -> measure(node.pid()));
        Thread.sleep(BETWEEN_MEASUREMENTS);
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private void measure(long pid) {
    long bytes = anonymousBytes(pid);
    if (bytes > peaks.getOrDefault(pid, 0L)) {
      peaks.put(pid, bytes);
      recorder.write(new MemoryMeasured(Recorder.now(), "process " + pid, bytes, allowed));
    }
  }

  static long anonymousBytes(long pid) {
    Path process = Path.of("/proc", Long.toString(pid));
    try {
      // Until it runs a program of its own, a child shares this process's memory.
      if (Files.mismatch(process.resolve("cmdline"), Path.of("/proc/self/cmdline")) < 0) {
        return 0;
      }
      return Files.readAllLines(process.resolve("status")).stream()
          .filter(line -> line.startsWith("RssAnon:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException _) {
      // It has just been killed.
      return 0;
    }
  }
}
