package org.accrete.verification.faults.local;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class MemoryMonitorTest {
  /** Far more than {@code true} holds, and less than the JVM that runs this test. */
  private static final long SMALL_BYTES = 16 << 20;

  @Test
  void aProcessThatIsBeingStartedIsNotChargedForItsParent() throws Exception {
    Path children = Path.of("/proc/thread-self").toRealPath().resolve("children");
    assumeTrue(Files.exists(children), "needs a kernel that lists a thread's children");
    // Other tests may have left processes behind.
    String earlier = Files.readString(children);
    AtomicBoolean done = new AtomicBoolean();
    FutureTask<Long> most = new FutureTask<>(() -> mostBytes(children, earlier, done));
    Thread.ofPlatform().daemon().start(most);
    try {
      for (int started = 0; started < 1000; started++) {
        new ProcessBuilder("true").start().waitFor();
      }
    } finally {
      done.set(true);
    }
    assertTrue(most.get() < SMALL_BYTES, most.get() + " bytes");
  }

  private static long mostBytes(Path children, String earlier, AtomicBoolean done)
      throws IOException {
    long most = 0;
    while (!done.get()) {
      for (String pid : Files.readString(children).split(" ", -1)) {
        if (!pid.isEmpty() && !earlier.contains(pid + " ")) {
          most = Math.max(most, MemoryMonitor.anonymousBytes(Long.parseLong(pid)));
        }
      }
    }
    return most;
  }
}
